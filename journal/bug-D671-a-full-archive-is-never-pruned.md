# D671. A full archive is never pruned

**Open.**
