# 78. Every timeout, and what it measures

**Problem.** At 13c9553 a load was given 4 s, doubling to 256 s, before another node was tried. With two copies, a shard that needed longer went
from node to node for ever. The simulator never saw it, because its loads take a millisecond.

**Long jobs in the simulator.** Large data would make every run slow, so the disk is made slow instead. A load reads a KiB in a set time, and its
count of bytes grows as it goes. A snapshot goes 256 bytes at a time to a disk with a delay. `sim/tests/long_jobs.rs` has loads of over 300 s, refills
of over 8 s, and random faults on top of both. It runs in a few seconds. We ran the last once on 960 seeds, and all were clean.

**What counts as progress.** Each worker has one number, which changes while it reads files for a load, or while the copies of a shard that waits for
them read or are refilled. It is for the worker and not the shard, because loads and refills queue behind each other, and one that waits its turn is not
stuck. So a stuck load is noticed only once that worker's others have ended. The scrub is not counted, nor is a copy that keeps failing. A keeper answers
each repeated `Open` with its own count. Scaling the limit by the shard's size was only argued: it needs a guess at the disk's speed.

| Where | Limit | Waits for | Verdict |
| --- | --- | --- | --- |
| Coordinator | `LOAD_PATIENCE`, 4 s | A load, and then its copies | **Timed the job.** Now from the last progress. It still doubles, since a sort shows none, and an overtaken load is kept |
| | `REHEARSAL_PATIENCE`, 60 s | A rehearsal | **Timed the job.** Now from the last progress |
| | A failing copy, 16 leases | A copy to open or catch up | **Timed the job** of reading its files after a restart, and had it replaced. Reading is now a state of its own |
| | `evict_stalled_ms`, 4 s | A version to be persisted | **Timed a backlog.** Now from the last version persisted. One block is still one step |
| | `LEAVE_PATIENCE`, 2 s | The last commit before a move | Kept. It bounds refused requests, the refill is over by then, and the move is tried again |
| | `FLUSH_PATIENCE`, 250 ms | A flush before a rollback | Kept. It bounds everyone's pause, and safety does not rest on it |
| | 1, 3 and 15 leases; `REBUILD_AFTER`, 5 s | Word from a worker | Silence. Loads are on other threads, and a snapshot goes in steps |
| | `ROUND_PAUSE`, strikes, shunning | | Pauses between tries, which end nothing |
| | A standby's 450 ms; etcd's 150 ms to 5 s | One write to the store | Silence. The write's size does not grow with the data |
| Log | `SNAPSHOT_PATIENCE`, 1 s | An acknowledgement | Progress, but **too short**: one hiccup restarted a refill of any length. Now 10 s if no other copy wants the snapshot |
| | `FROZEN_AFTER`, 3 s | An acknowledgement | Progress. It only changes the status |
| | Backoff, probes, repeated `Open` | | Pauses. A repeat keeps its id, so a slow answer counts |
| | 32 MiB retained | A copy that lags | In bytes. Blocks flow during a refill, so its length does not matter |
| Worker | `STOP_PATIENCE`, 4 s | The last commits | **Timed the job.** Now from the last version persisted, and it does not run during a repair ([76](76-memory-is-a-copy.md)) |
| | `CLOSE_PATIENCE`, 500 ms; `STOP_LINGER` | Filing the spool | Kept. Nothing is lost if it runs out |
| | Half a lease; relays' limits; TCP's 2 s | An answer | Silence |
| Backup | `PATIENCE`, 20 s | A chunk, or a commit | Progress |
| | The same, before it begins | Every shard to serve | Kept. It fails with the reason, having done nothing, and a schedule should hear of that |
| | A tap's 2 s | The backup to take blocks | Progress |
| Restore | 10 s and 60 s | A view; one request or commit | Each step has a bounded size |
| Drain | `DRAIN_PATIENCE`, 30 s | One answer from a coordinator | Silence. The drain itself has no limit |
| `up` | `SETTLE_PATIENCE`, 3 s | Health, once every shard serves | It only delays `ready`, which has no limit |
| | 20 s and 3 s | Dead processes to free their locks | Kept. It may be short for hundreds of gigabytes, but it fails with the reason and harms nothing |
| Supervisor | A worker's 6 s to stop | | **Timed the job.** Now silence ([86](86-stops-hangs-and-strangers.md)) |
| | A hung worker, 17 leases | Its event loop | Silence. A worker with the only copy of a shard is spared |
| | A gateway's 2 s, a coordinator's 4 s | A stop | Kept. Neither has work that grows with the data |

**What the first fix showed.** With each read of a MiB held for a second, a shard of 280 MiB with two copies now started, on its first node, but
took 755 s. A keeper read its files only once the owner had loaded and asked. Now a worker reads the copies that it keeps as soon as it is admitted,
and the same start took 347 s.

**Left as it is.** A move to another node keeps the shard out of service for its whole load; only a shift loads ahead.
