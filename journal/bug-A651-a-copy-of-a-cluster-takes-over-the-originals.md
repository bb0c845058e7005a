# A651. A copy of a cluster takes over the original's archive

**Open.**
