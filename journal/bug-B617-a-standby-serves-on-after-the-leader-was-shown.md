# B617. Without etcd, a standby coordinator serves the old history after the leader was shown later commits

**Open.**
