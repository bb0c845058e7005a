# D713. Renames during a backup stall their worker

**Open.**
