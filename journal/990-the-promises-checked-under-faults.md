# 990. The promises, checked under faults by someone who did not write the code

Clients of every port were recorded while nodes failed under load, and each record was judged against the brief and the manual. The checker is the one behind **L** in [the promises](../docs/promises.md), and is not in this repository.
It was mended for today's contract, and given 18 new promises. It rejects all 198 of its doctored histories, and each rule rejects at least one.

**No run lost a confirmed write, or broke a session's prefix or a chain,** but for one of our own mistakes, which is described below. The machine was overloaded throughout, with a load average of 120 to 600 on 32 cores, so these runs say little about times.

## The runs

A run is one shape of cluster for one to four minutes. Most had two copies, etcd and mirrors. Each ended with a power cut of every machine.

| Commit | Runs | Recorded operations | Faults | Answers that `bench` checked | `CHAIN ONCE`s, and those resent | Moments restored |
| --- | --- | --- | --- | --- | --- | --- |
| 7e871b64 | 35 | 6.8M | 1,289 | 89M | 43,246; 13,468 | 27 |
| 688cea5e | 22 | 3.6M | 597 | 38M | 34,221; 10,751 | 32 |
| d05ccb96 | 15 | 2.9M | 404 | 58M | 28,157; 8,244 | 0 |
| 799a1746 | 11 | 2.5M | 490 | 20M | 23,262; 7,060 | 24 |
| f21aa697, the last | 8 | 1.0M | 285 | 7M | 9,970; 2,896 | 16 |

Three more runs are left out: in two our recorder misread the time of a cut, and in one etcd was too slow for the cluster to be healthy. Twelve scripted cases also ran on 688cea5e. The build of the last commit came late, so only its row speaks for the last two fixes, of B520 with a token and of B541. There, only the time of a durable write failed.

## The new rules

| For | What is required |
| --- | --- |
| `CHAIN ONCE` | It is resent through any port of any node, with or without a token, at once or seconds late. It is whole, runs once, and always gets the same outcome. Other steps get `CONFLICT`. Its key exists if it has a step, also after a restore |
| Held replies | A lost machine takes only what it answered in its last 150 ms. One that only its clients can reach stops answering within 150 ms. Tokens are answered promptly while every disk is frozen, or a mirror is away |
| Failover | A lost machine's shards answer within a second of its lease. All the older rules hold amid followers, with `lease_ms = 100`, and when the leader's machine is lost |
| Two hops | All the older rules hold while they are on |
| The archive | Seven random moments and the newest each restore to prefixes and whole chains, with nothing sent later. There is no gap. `changes` gives each surviving change once, adds up to each restore, and gives the same to a reader that is killed and resumed. A promoted standby equals the restore |

Before the last row, 567 faults came amid followers, and 133 took the leader's machine. The longest failover was 1.1 s, or 0.44 s with the short lease.

## What did not hold

| Promise | Seen | Why |
| --- | --- | --- |
| P12 | One scripted case | Known: [E3](bug-E3-one-stalled-disk.md) |
| P43 | Both runs with full disks | Known: [E59](bug-E59-expired-key-on-a-full-disk.md) |
| P38, P85 | One read got `CLUSTERDOWN` from a worker that had committed a write 1.3 s earlier, amid a burst of short cuts and pauses, on 799a1746 | **New: [E500](bug-E500-short-pauses-add-up-to-clusterdown.md).** By reading, the gateway counts from when its view was last confirmed, and the contract from when it last heard the cluster. The read did not run |
| P79 | One popped job was lost. Its `BLPOP` got `INDOUBT` while every disk was frozen, and the gateway lost power within 2 s | [A stated limit](../docs/clients.md#blocking-commands) |
| P19, P79 | Once, a later pop got an older job. A pop on that queue had just got `INDOUBT` | We take it for that pop's element, pushed back as the manual says. We left both rules strict |
| A durable write takes tens of milliseconds | The median was 0.1 to 0.43 s in a third of the runs | The loaded machine. No quiet run confirms that |
| P38: no timeout without a fault | Every run for two hops, one with relays, and one with 128 shards | The same. Those have the heaviest load, and we did not trace the timeouts |
| P20, P34, P62 | Two early runs | Our etcd was starved by the clients, and took 0.6 to 1.8 s a write. It was then scheduled apart |
| A token's reply within 100 ms; `bench` ends | One run: 101 ms, and `bench` had spent the run loading | The loaded machine. The shape now loads less, and first |

## Rules and loads that were changed

For the contract's changes:

- A chain is one command, and is queued only after `SESSION BEGIN`. Its steps are simple ones, so it appends only to lists, and pads with `SET`.
- A wait with no token must get `ERR` on a fast port, and must succeed on a durable one, but never behind a token's write. That replaces the rules for what such a wait covers. It may get `TRYAGAIN` 5 s into a stop, or after its timeout in a fault, as the old rules also allowed. It no longer shows that a worker is in touch.
- A spare `HALTED` and invalid RESP are allowed only after a halt before `SESSION BEGIN`, and nothing may run behind them.
- With a memory limit, recovery means `healthy_but_for_memory`. A wait that is given in leases counts at least 600 ms for each. A worker that is cut off must stop within the shape's own lease.

For our own mistakes, each after a failure:

- **The memory rule counted receipts twice,** since `memory_bytes` includes them. It saw 30 MiB where a node held 18. The new rule allows more than the old.
- **With wrong clocks, 50 steps of `CHAIN ONCE`s ran twice.** Their keys lived an hour or two, and clocks jumped by two days, so the contract allows it. Keys now live for over eleven days, and the next run held.
- **With one copy, the archive had a gap whenever the only disk was swapped for a while.** The contract allows that, and it was reported each time. Shapes with an archive now keep their only disks, and fill none, so that any gap fails.
- A clean stop is not blamed for a `CHAIN ONCE` that a later attempt ran. One that follows an error after `SESSION BEGIN` may get `HALTED`.

Someone else read these changes, and the mended scripts of [991](991-the-scripts-an-upgrade-and-a-fresh-clone.md), and found none unsound. The long-lived keys leave expiry untested, and the kept disks leave gaps untested. The excuse for `HALTED` accepts an error anywhere in the same send, and should need an earlier one.

## Not reached

- **Two hops met only 10 faults,** in two of six runs, and none on the last two commits. A late log makes workers grant gaps of 64 ms, so 150 clients never sent the 4,000 packets a second that begin two hops. It took 400 clients, and scripts that kept the workers busy.
- `switchover`, S3, a rule for what follows a gap, floods of 200,000 requests, TLS, the client libraries, and more than six machines.
- A `CHAIN ONCE` whose key expires, which is B520's case.

## In the project's own check

`outside/run.py features` now resends `CHAIN ONCE` until it has two outcomes, which must agree, and has a rule that restores six moments of an archive between faults. That rule and the one at the memory limit passed on 7e871b64. The job's other rules were not run with the change.
