# C690. With users and no password, a stranger may `FLUSHALL`

**Open.**
