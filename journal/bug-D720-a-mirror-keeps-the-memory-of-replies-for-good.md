# D720. A mirror keeps the memory of long replies for good, outside `max_memory`

**Open.**
