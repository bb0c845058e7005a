# E709. Some deletions and expiries wait for a chain

**Open.**
