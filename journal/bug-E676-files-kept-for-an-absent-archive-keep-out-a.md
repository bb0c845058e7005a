# E676. Files that are kept for an absent archive keep out a large write

**Open.**
