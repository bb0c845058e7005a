# D705. Chains stay half done while shards move

**Open.**
