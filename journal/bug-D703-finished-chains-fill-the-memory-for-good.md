# D703. Finished chains fill the memory for good

**Open.**
