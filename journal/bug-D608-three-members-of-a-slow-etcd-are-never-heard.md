# D608. With three members, a slow etcd counts as down for good

**Open.**
