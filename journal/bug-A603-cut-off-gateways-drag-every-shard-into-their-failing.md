# A603. A half-failed zone's gateways drag every shard into it, and its loss takes them all

**Open.**
