# A649. On a store that ignores conditional writes, it overwrites the mark

**Open.**
