# C691. A deleted user logs in at the next node

**Open.**
