# D722. A Go service with deadlines never leaves a gateway that is cut off

**Open.**
