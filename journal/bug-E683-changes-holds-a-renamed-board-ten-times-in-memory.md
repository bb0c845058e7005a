# E683. `changes` holds a renamed board ten times in memory

**Open.**
