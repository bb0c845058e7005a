# A622. A woken gateway sends queued writes while it looks for the hang-up

**Open.**
