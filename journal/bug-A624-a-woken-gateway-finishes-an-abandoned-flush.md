# A624. It finishes a `FLUSHALL`

**Open.**
