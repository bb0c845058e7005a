# B639. After a drain, GLIDE runs a batch on one key out of order

**Open.**
