# E725. In an outage, each pipelined chain takes another 0.75 s

**Open.**
