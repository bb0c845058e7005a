# E682. Pruning a versioned bucket lists every folder that it ever pruned

**Open.**
