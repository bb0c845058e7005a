# B631. So does a restore from a machine whose clock is behind

**Open.**
