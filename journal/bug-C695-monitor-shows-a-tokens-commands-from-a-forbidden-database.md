# C695. `MONITOR` shows a token's commands from such a database

**Open.**
