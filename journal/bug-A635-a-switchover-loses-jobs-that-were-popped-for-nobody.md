# A635. A switchover loses them

**Open.**
