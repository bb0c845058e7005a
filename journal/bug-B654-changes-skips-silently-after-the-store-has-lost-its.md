# B654. `changes --after` skips changes once the store has lost its newest cuts

**Open.**
