# E702. No file of users that Valkey has saved can be read

**Open.**
