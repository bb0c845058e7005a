# 35. Backups by tapping the shards

**Problem.** Copy one cut of a running cluster over the network, with no pause, and so that no commit waits for the copy.

**Options**, all only argued.

- *Copy the files.* They are pruned meanwhile, so every keeper would have to pin them for a process that may have died.
- *An extra follower of each log.* It reuses the refill. But a snapshot moves at the pace of its slowest reader, and a worker
  makes one at a time, so a slow backup would hold up a refill that commits do wait for. Every count of copies would need an
  exception too.
- *A tap*, chosen. The backup pulls a fuzzy snapshot with a cursor of its own, and is sent each version's effects as it is
  sealed. It touches neither the log nor the coordinator: the cut comes from the ordinary feed, so it is already durable.

For restoring, writing node directories and a coordinator's store offline would be faster and atomic, but must be done on
every machine, and is a second way to found a cluster. We write the keys as commands instead. That needs no server code, gives
a new cluster id and token key, and can change the number of shards. The price: clients must stay away until it ends,
which the cluster has enforced since [50](50-adoption-gaps.md). Since [72](72-backups-of-any-size.md) the keys go as effects.

**Measured** once each, on a quiet 32-core EPYC VM, with `tidemark up --workers 8` and `tidemark bench workloads/tidewater.toml
--sessions 600000 --rate 2000000 --seconds 6`. The backup took 5.1 s of the six, at the default rate, and wrote 804 MiB to the
disk that the cluster used.

| | Operations/s | Reply p50, p99, ms | Commit p50, p99, ms |
| --- | --- | --- | --- |
| No backup | 2.00M | 0.39, 1.4 | 37, 67 |
| With one | 2.00M | 0.44, 2.7 | 39, 70 |

So commits hardly notice, and the slowest replies do. On a very busy Xeon VM, 3.6M keys from 128 shards were restored into 100
in 22 s, 13 s of it processor time, on one thread. At that pace Tidewater's 36M keys would take some minutes.

**Tests.** `crates/cli/tests/backup.rs` takes backups under trades, and checks that each session is an exact prefix. With the
wait for a cut past the snapshots' ends removed, it failed. With versions *after* the cut let in, it passed, because few
arrive in that moment; so a unit test in `backup/files.rs` now guards that.

**Not done.** A rollback or a move restarts the whole backup. At a thousand machines, that should become only the shards
affected. The simulator does not take backups.
