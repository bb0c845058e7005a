# 782. Stops with no leader and old disks, checked on real processes

A short check of [741](741-a-stop-that-no-leader-sees.md) and [730](730-only-a-choice-ends-a-dispute.md), by a tester who wrote neither. Most scenes were played once. It found [D265](bug-D265-saved-reports-outrun-an-old-disk.md).

## A stop that no leader sees

One session commits 16 writes on six shards. No leader sees its next 16. The nodes are stopped in turn, and started again.

| Cluster | Fault | Result |
| --- | --- | --- |
| Three nodes, one copy, coordinator paused | A report file is missing; two are cut short; a node is killed; a node returns on an older disk | Each time, the token is told that 16 are kept, and the keys agree |
| The same | A rewind before the start | `BADTOKEN`, and only the first 16 are there |
| The same | None. After more commits, the spent files are put back | All 32 are kept, and so are the later commits |
| The same | Then every disk goes back to the first stop | The 32 are there, and the later token gets `BADTOKEN` |
| Three nodes, two copies, coordinator paused | A node returns on an older or an empty disk | 16 are kept, and the keys agree |
| The same | A node does not return | Nothing serves, and `status` says that the coordinator waits for that witness |
| Two nodes, one copy, etcd paused | A report file is missing | All 32 are kept, by the other node's copy |
| The same | A node is killed | 16 are kept, and the keys agree |
| The same | A node returns on an older disk | **D265** |

The first scenes with an old disk missed D265. Their coordinator was paused, so no node had another's reports.

After such a start, the old token's next `SESSION DO` of a write gets `INDOUBT`, though nothing was lost. That is the documented answer once a shard has been loaded.

## The rest

| Try | Result |
| --- | --- |
| Three and five nodes, written by the build from before these changes | They open, with their key |
| Four of five nodes go back to snapshots and commit, then the fifth joins | The cluster refuses. It still does after every node is killed and the fifth disk is emptied |
| `backup` to `s3://`, `S3://`, `file://` and `http://` | Refused. With one slash, `s3:/…` is taken for a local path |
| `import` of databases 0 and 5, then `INFO keyspace` on two nodes and after a node's loss | The counts are right |
| `up` again without `--password-file` | It still asks for the password |
| `/health` and `/ready` as one and then two of three nodes die | 503 and 200, then both 503 |

**Not tried:** mirrors, chains in flight, a restore, damaged logs, `rewind --without`, memory health, moves off full workers, and `up`'s users and TLS.
