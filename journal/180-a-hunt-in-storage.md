# 180. A hunt in storage, repair and backup

This was written for e20c5aa. [Journal 207](207-merging-the-worker.md) says which parts of it are in the product.

Someone who had written none of the code looked for faults that the documents did not list. The method was to read the store, the log, the tail, backups, import and placement for
a limit on one side that the other side does not share, and then to try each suspicion on real processes. All runs were of a debug build, on a 32-vCPU machine with a load average of 40 to 300, so no time here means much.

## What broke

| Fault, worst first | How it showed | Now |
| --- | --- | --- |
| **One command lost a shard and its backups.** The log's reader took a list's element only if it was *shorter* than 64 MiB, since no command can carry more. But a string may be exactly that long, and `SORT … GET … STORE` makes it an element | Three commands, and a restart: `intact but its contents were rejected`, for ever. `backup` succeeded, and `restore --check` refused it. Every copy has the same bytes | The reader's bound is the string's. Files that were refused now load |
| **A restore reported success for data that was not there.** It was held up before its last order, and a second restore replaced it and finished. The order to open an open cluster was then agreed to | An existing test failed on the loaded machine, with `restored 2000 keys` for a cluster that held one | That order is refused |
| **A restore mixed libraries of functions,** with the cluster's own or an interrupted restore's, since `DBSIZE` does not count them and `FLUSHALL` does not delete them | Reading. A function that only the old library had kept that library's hash, beside the new code | A cluster with libraries is in use, and a second attempt deletes the first one's |
| **Overwrites alone filled a disk, for good.** Compaction waited for 2.5 times the data, whatever the room. Once the disk was full there was no room for a snapshot, and deletions are writes | 100 MB of data on ext4 disks of 330 and 250 MiB, in one shard and in 16. Both were read-only within 45 s, after a rollback | See below. Both stayed healthy for the 56 s of the run, with no error |
| **With one copy, a drain never ended** if the node that it chose had too little room, though another had plenty. `status` said only `about to move` | Still so after 52 s. Failing copies were not judged at all with one copy | The target is given up after 16 leases, and the drain ended in about 12 s. `status` quotes the disk's error |
| **A stalled disk took several times `max_memory`** | See below | Buffers are sized by the limit |
| `import` never verified a collection whose first thousand elements pass 128 MiB, and blamed the source's writers | A list, a hash and a stream of 1,000 values of 150 KB | A page that is refused is asked for in smaller ones |
| `import` asked the source for a thousand values at once, which Redis then holds as output | 600 MB of strings took 1.4 GB in the command. A source with a limit on its output hung up | It asks `MEMORY USAGE`, and reads 16 MiB at a time |
| `import` refused a string of 64 MiB, which Tidemark can hold | By hand | It appends |
| While a restore had closed the cluster, `status` hid a full disk that would stop the next attempt too | By hand | It says both |

## A disk that is short of room

| Option | Verdict |
| --- | --- |
| Document the sizing, and no more | Needed anyway, since no page had it. But the result of getting it wrong was a cluster that could not even delete |
| Keep a reserve on disk for snapshots | Argued only. It must be as large as the largest shard, on every disk |
| Start early and go fast when the room is short | Chosen. Copies already report their free space each second. It costs up to four bytes of snapshot for each byte of log, and only on such a disk |

**A wrong turn.** The first version started early whether or not the snapshot could fit. A shard of 80 MB on a disk with 23 MB free then filled it every few seconds, and writes
waited 2 s each time. An early snapshot now needs room for an upper bound on its size. One that is due by the usual rule is still tried, since the only lower bound that we have can be too high after deletions.

## Buffers beside the memory limit

Each shard may hold 32 MiB uncommitted, 32 MiB for a lagging copy, and 8 MiB at each copy's host. Nothing added those up. Counting them as data would have made `OOM` depend on a disk's
speed, and dividing the limit among the shards would have starved a hot one. So each worker has one pool of each kind, [sized by the limit](../docs/operations.md).

Three clients overwrote 1,000 values of 100 KB in 64 shards, with `--max-memory 256MiB`. These are the peak resident sizes of each node's workers, in MiB, from one run each.

| | Before | After |
| --- | --- | --- |
| Three nodes, two copies, the third disk frozen for 20 s | 878, 923, 1,500 | 319, 321, 386 |
| One node, two workers, `--max-loss-ms 5000`, the disk frozen for 4 s | 768 | 447 |

The test of this found an older hole. A worker added up its uncommitted bytes only after a turn with 0.2 ms of work in it, so a steady run of shorter turns was never held to the worker's bound.

## What found nothing

- **A soak against Redis.** Four clients ran random transactions on every type, with scripts, consumer groups, deadlines and four databases, on the durable port and on `redis-server`, and compared each reply.
  Two faults fell at a time: workers killed, some just as a snapshot began, or paused; the coordinator killed; drains; backups; and ext4 disks frozen, filled, emptied or overwritten in places. Then every key was compared, live and after `kill -9`.
  Each backup was restored to another shape while its workers were killed, and had to equal some prefix of each client. Five runs of 150 to 240 s, with one copy and with two, were clean.
  The last three had the fixes, a memory limit, and disks of 400 MiB.
- With the fixes, 6,600 fresh seeds of the simulator were clean. So were 6,700 in a build whose workers had `buffer_bytes` of 30,000, which random runs do not otherwise set.
- **One shard of 627 MiB,** with a stream, a hash and a list of three million elements each, under writes, with one copy and with two. Its owner was killed, also during a load and a move. A move's target was emptied, and the owner's files were deleted during a backup.
  No count was wrong, and none of it cost a rollback.
- A receipt of 60 MiB through kills and a restart; messages of 60 MiB; bitmaps of 64 MiB; the largest deadlines and scores.
- Restores under a drain, killed workers and coordinator, a second restore, and a disk that filled. Two backups at once, one to a full disk, and one of 2,048 shards.
- A full `/dev/shm`, which Tidemark does not use.
- Importing sparse and dense HyperLogLogs, infinite scores, empty streams, and entries that are pending but deleted.
- Reading found no fault in the tail, the patterns of the compact encoding, chains' records in backups, or what a mixed cluster may log.

## What is left

- **With one copy, a crash during a scrub's repair still loses the shard.** The damaged bytes then exist nowhere. Only redundancy on the disk would help, such as parity beside each file, which is a new format on the commit path. `--copies 2` is that redundancy.
- A disk that is already full cannot compact its way out, and a snapshot that is due but cannot fit is tried again and again.
- With no memory limit the buffers are bounded only for each shard. Placement takes no account of a node's memory or disk.
- A restore whose last order is agreed to by a coordinator that then dies, and which is itself held up until another restore has finished, would still report success.
- The soak's script is not in the repository.
- No upgrade, zone, slow machine or loss of power was tried on real processes in this hunt.
