# D706. One crash on a small disk ends all writes for good

**Open.**
