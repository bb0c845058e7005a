# D662. One 409 at the mark leaves both closed

**Open.**
