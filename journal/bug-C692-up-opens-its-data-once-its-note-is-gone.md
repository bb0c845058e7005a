# C692. `up` opens guarded data once `cluster.toml` is gone

**Open.**
