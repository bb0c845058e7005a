# D714. A log of renames takes most of a minute to load

**Open.**
