# D708. Harmless writes to a busy key make its trades time out

**Open.**
