# E658. `drain` lets a node go that the archive still needs

**Open.**
