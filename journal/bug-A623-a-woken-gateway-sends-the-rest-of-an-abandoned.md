# A623. It sends the rest of a long write

**Open.**
