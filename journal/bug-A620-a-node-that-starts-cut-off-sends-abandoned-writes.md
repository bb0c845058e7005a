# A620. A node starts while it is cut off

**Open.**
