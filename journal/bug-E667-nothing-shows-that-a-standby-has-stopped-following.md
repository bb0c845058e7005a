# E667. Nothing shows that a standby has stopped following

**Open.**
