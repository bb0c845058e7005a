# D712. With followers, one fatal command kills workers on several nodes

**Open.**
