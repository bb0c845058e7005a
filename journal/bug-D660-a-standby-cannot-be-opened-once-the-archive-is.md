# D660. A complete standby cannot be opened once the archive is gone

**Open.**
