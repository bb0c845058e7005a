# D664. A replaced cluster keeps its blocked clients and subscribers for ever

**Open.**
