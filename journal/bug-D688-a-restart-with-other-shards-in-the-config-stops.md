# D688. `restart` stops a node for a config or a certificate on which it cannot start

**Open.**
