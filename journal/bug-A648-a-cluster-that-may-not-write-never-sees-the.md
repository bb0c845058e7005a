# A648. It never looks, if it may not write

**Open.**
