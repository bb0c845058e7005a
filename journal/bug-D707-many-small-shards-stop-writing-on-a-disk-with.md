# D707. Many small shards stop writing for good, on a disk with room

**Open.**
