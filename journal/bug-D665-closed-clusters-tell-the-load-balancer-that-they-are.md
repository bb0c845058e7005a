# D665. `/ready` is 200 on closed clusters

**Open.**
