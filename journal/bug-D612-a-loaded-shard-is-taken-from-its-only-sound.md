# D612. A shard that is in memory is taken from its only sound copy, for 14 s

**Open.**
