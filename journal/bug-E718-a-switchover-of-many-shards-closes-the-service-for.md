# E718. A switchover of thousands of shards closes the service for minutes

**Open.**
