# 327. Trying to break the parallel load, the permit and the fence

**The problem.** A [large load](306-loading-in-parts.md) uses threads that the simulator never starts. That and a few other late changes had no independent check.
**This one found no lost data and no wrong answer,** so no code changed. Everything ran on ca4df881, as real processes on a crowded machine, with the files in memory.

## Loads

One shard with one copy took random commands in four databases. They covered every type, key and field deadlines, streams' groups, `RENAME`, `COPY`, `SMOVE`, `LMOVE`, the `STORE` commands, scripts, transactions, and a flush midway.
After a commit every process was killed. We compared each value and key's deadline, four fields' deadlines in each hash, `XINFO STREAM FULL`, `DBSIZE`, scripts and functions. The next round wrote to the store that had been loaded.

| Check | Result |
| --- | --- |
| 66 restarts, with up to 128 MB of files and about 12,000 keys | No difference |
| Of those, with two to eight loading threads seen in `/proc` | 54 |
| 200 tokens' writes and chains, retried after each of 52 restarts | Each gave its first reply |

**Not covered.** Every load with threads had a snapshot on disk. Killing straight after 12 MB of writes was too late to prevent one. With the snapshot deleted the log had a gap, and the shard rightly refused to load.

## Lone writes and chains

Three nodes with two copies served two clients of `INCR` and one of chains with two `ZINCRBY` steps. Each waited for its commits, with short pauses, which is when a [permit](315-a-lone-write.md) is given. We did not count the permits used.
Two runs of 150 s, one for each `--on-crash`, killed 65 workers and 22 coordinators, paused at least 11 workers, and had 21 blackouts.
In 48,475 confirmed writes no counter went back or passed the number sent, and the chains' three totals agreed at the end.

Two earlier tries were void by the script's own mistakes. One sent `CHAIN` without a token, and one took `up` for a worker and killed it.

## By reading only

| Suspicion | Why it does not hold |
| --- | --- |
| A permit outlives a rollback or its leader | It can, but it only raises the worker's highest version by one, as a timer may |
| [E76](bug-E76-doubted-chain-is-given-up.md)'s retry runs a chain twice | Only completion releases the receipt, and a retry's receipt is pinned |
| E75's reprieve has no bound | Its bytes are refilled only after the disks are idle and nothing has been deferred for `max_loss` |
| A `ZINCRBY` with no trial fails on its arguments | Every whole number is a finite score. Both ends of the range were also among the amounts sent |
| `pass_fence` takes a shard out of service with no rollback | It reassigns only a loading shard. One that serves is first released, with everything committed |
| Something needs epochs to be consecutive | A search found nothing else that adds to an epoch |
| A write commits before a disk's trial ends | It can. If the other disks return just then, etcd names a position that they lack, so that shard does not load |

**One cost of `pass_fence`.** If most witnesses and the store go back to a snapshot by mistake, a newer disk with later epochs used to keep its logs. It is now refilled from the old history.
That lies within a stated limit of the contract, and a newer disk with the same epochs never had that protection.
