# D704. On many shards, chains stall every client

**Open.**
