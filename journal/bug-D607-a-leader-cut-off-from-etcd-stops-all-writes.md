# D607. A leader that alone cannot reach etcd stops all writes for ten seconds

**Open.**
