# A687. 0.3.0 opens upgraded disks, hides elements of lists, and then deletes them

**Open.**
