# D661. A switchover that cannot write the archive closes both clusters, and cannot be undone

**Open.**
