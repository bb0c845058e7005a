# A615. `accept no-etcd` overwrites etcd's note of later commits

**Open.**
