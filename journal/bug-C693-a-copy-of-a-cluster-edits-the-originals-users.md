# C693. A copy of a cluster edits the original's users

**Open.**
