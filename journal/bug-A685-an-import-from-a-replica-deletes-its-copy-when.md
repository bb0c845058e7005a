# A685. An import from a replica deletes its only copy when the master restarts

**Open.**
