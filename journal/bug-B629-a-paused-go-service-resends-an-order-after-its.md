# B629. So does a paused Go service, and the cookbook's `once`

**Open.**
