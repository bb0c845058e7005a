# 974. The archive on S3, under kills

**Question.** The fault runner archives to a directory, and the tests with a real S3 server kill no node. Does it hold with both?

One run by hand, of two minutes. Four nodes had a supervisor and a data directory each, with etcd, two copies, 16 shards and minio. It was all on one busy machine, with the files in memory.
Sixteen clients of the durable port moved coins by chains, and counted. A standby of five shards followed.

The 22 faults were `kill -9` of a node (2), of the leader's (4), of a node whose directory was then wiped (4), of all nodes (2), of all archivers (3), of minio (5), and of minio with a node (2). The run ended with a switchover under load.

| Check | Result |
| --- | --- |
| Gaps in its 126 cuts | None |
| The standby, against 13,368 answered increments | It had them all, and the coins summed to zero |
| Six random moments, restored into clusters of random shapes | Each counter lay between what was answered a second before and just after, and the coins summed to zero |
| The secret key in any log | No |

The follower ended once, when minio died partway through a cut, as [entry 980](980-reading-the-archive.md#what-is-left) says that it does. It was run again. Nothing was tried on separate machines, or on Amazon's S3.
