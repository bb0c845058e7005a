# D606. One cut between two zones piles every shard on the third, and all writes get `OOM`

**Open.**
