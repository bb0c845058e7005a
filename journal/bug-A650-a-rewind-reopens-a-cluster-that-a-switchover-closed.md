# A650. A rewind reopens a cluster that a switchover closed

**Open.**
