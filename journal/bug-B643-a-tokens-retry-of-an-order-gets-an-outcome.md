# B643. A token's `RETRY` of an order gets an outcome after its `DO` got `OOM`

**Open.**
