# D663. `promote` waits for ever on a follower that has lost the store

**Open.**
