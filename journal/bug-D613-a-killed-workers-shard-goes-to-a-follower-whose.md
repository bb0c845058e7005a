# D613. A killed worker's shard goes to a follower whose disk hangs

**Open.**
