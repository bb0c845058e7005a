# E666. An interrupted `promote` cannot be run again

**Open.**
