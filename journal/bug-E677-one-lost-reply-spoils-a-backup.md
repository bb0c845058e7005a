# E677. One lost reply spoils a backup and its URL

**Open.**
