# 38. Three answers to a stalled disk

**Problem.** When a disk stops, the cluster can hold requests, evict its shards and roll back, or carry on from other copies.

**Method.** Five 2-core EPYC VMs, 40 shards, etcd. `tidemark bench workloads/tidewater.toml --sessions 300000 --rate 600000`, a tenth
of the main job, for 18 s more than the stall. One machine's disk was frozen with `fsfreeze`. The build was `029f0ec` with the change of
`65b1898`. One run each, with no wrong answer. Without a stall, reply p99 was about 15 ms and commit p99 about 65.

| Answer | Stall | Reply p99 | Commit p99 | Longest silence, other shards | Most uncommitted, one shard | Operations lost |
| --- | --- | --- | --- | --- | --- | --- |
| One copy, hold (`evict_stalled_ms = 0`) | 3 s | 1.9 s | 2.9 s | 2.2 s | 1.4 MB | 0 |
| | 30 s | 29 s | 30 s | 29 s | 1.4 MB | 0 |
| One copy, evict at 1 s | 3 s | 0.36 s | 65 ms | 0.4 s | 1.8 MB | 1.32M |
| | 30 s | 22 s | 256 ms | 0.3 s | 1.5 MB | 1.23M |
| One copy, evict at 4 s (the default) | 30 s | 23 s | 63 ms | 3.4 s | 1.4 MB | 0.60M |
| Two copies | 3 s | 16 ms | 72 ms | 0.3 s | 0.2 MB | 0 |
| | 30 s | 33 ms | 582 ms | 1.0 s | 1.4 MB | 0 |

Memory stayed far under its bound of 32 MiB a shard, and was the same after 30 s as after 3. The bound on age stops work first.
[Entry 59](59-compaction-and-the-commit-tail.md) has the same on a later build, and a job that reaches the bound on bytes.
Commit times leave out operations that were lost. The 582 ms is mostly one stall of a second that began before the freeze, and that we
did not explain. During the freeze, 24 of 30 seconds had a commit p99 under 90 ms, and the worst after that stall had 410. With one disk gone there is no spare
copy to hide a lost packet. The full job on 16 machines is in [docs/scaling.md](266b-runs-on-many-machines.md).

**What surprised us.**

- *Eviction buys little with one copy.* The evicted shards have nowhere to go. The others answer, but within ten seconds every
  session of this workload was waiting for a missing shard, and the rate was zero until the thaw, just as with holding.
- *One disk cost two rollbacks,* in all three runs that evicted. Its two workers passed the limit at different moments, and the first
  rollback could restart the other's clock. That doubled the loss at 1 s. Now shards that are halfway to the limit go with the first
  (`9b258b6`). The simulator checks it, but the table is from before.

**The default stays:** two copies wherever there are three machines, and hold for 4 s before evicting. Two copies are the only
answer that players do not notice. With one, holding rides out a short stall and loses nothing, where evicting at 1 s lost over a million
operations to save two seconds. Evicting in the end is still right: it frees sessions that do not need those shards, and with two
copies it is the only way out for an owner that cannot reach its keepers. If every session needs every shard and there is one
copy, set it to 0. Four seconds is a judgement; we have no data on how long real disks stall.
