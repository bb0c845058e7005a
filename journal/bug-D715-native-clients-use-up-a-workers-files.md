# D715. Native clients use up a worker's files

**Open.**
