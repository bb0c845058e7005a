# B601. A token's stale read on a suspended machine is called committed

**Open.**
