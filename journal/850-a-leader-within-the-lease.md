# 850. A new leader within the lease

**Problem.** With `lease_ms = 100`, losing the leader's machine stopped every shard for 0.4 to 0.5 s. A standby waited until the store had had no write for 450 ms, and only a leader renews leases.
If etcd's leader went too, the claim also waited for etcd's election ([851](851-a-late-store-is-left-at-once.md)).

| Option | Verdict |
| --- | --- |
| Shrink the store's timeout with the lease | Argued. The leader would write to etcd 100 times a second, each standby would read it as often, and any slow write would look like a death |
| Workers get their leases from the witnesses | Argued. It needs no election, but nine times the messages, and a new rule for the fence |
| A standby grants leases for a silent leader | Argued. That leader would fence without counting them, so the standby must first depose it, which is an election |
| Workers tell the standbys when a grant is late | Argued. Thousands would speak at each stall of the leader, and words that waited out a partition would depose its successor |
| **The leader's heartbeats, and the witnesses as a check** | Chosen |

The leader tells the standbys twelve times a lease that it lives. After 0.3 to 0.5 of a lease without that, by rank, a standby asks the witnesses for their reports, which bind nobody.
Each says when it asked for the last lease that it was granted. If one is from well after the last heartbeat, a leader is at work, and the claim is called off. `timing.rs` has every timeout, derived from the lease that the heartbeat names, since a standby's config may have a shorter one.
A standby that has heard no leader, as at a start, still goes by the store.

**The fence is unchanged.** [305](305-one-wait-for-a-lost-leader.md) had only argued its rule. `models/takeover.py` now searches it with a claim at any moment and no store: 109,461 states hold, and each of five flaws is caught.

**The returning coordinator.** Once, one deposed a sound leader, and logged that the store had been emptied. A zone of two nodes that is cut off for ten seconds agrees that there is no leader, so its coordinator takes a store in memory.
If the cut heals between two of its reviews, it claims with that. The story `a_coordinator_that_returns_leaves_a_sound_leader_alone` shows this once the witnesses' check is taken out, so that check now applies to every claim of a cluster that can do without its store.
At first the check judged a grant by the time since the last heartbeat even while those still came, so a claim that went by the store overlooked it. A story of disputes showed that.
The log line now comes only after a real store has taken the write. We did not have the logs of the first sighting, so it may have had another cause.

**Measured** with the study's `failover.py` on five shared cores: six nodes in three zones, 24 shards of 0.5 MB, 200,000 operations a second. Each cell is the longest wait in ms, of one run.

| Lease, fault | Lost shards | Others' reads | Others' commits | The same three before |
| --- | --- | --- | --- | --- |
| 100, a machine | 221 | 26 | 68 | 177, 22, 53 |
| 100, the leader's is killed | 186 | 65 | 89 | 615, 409, 513 |
| 100, it is cut off | 131 | 27 | 109 | 687, 486, 616 |
| 100, its zone, with etcd's leader | 256 | 115 | 158 | 1180, 1089, 1184 |
| 600, a machine | 787 | 24 | 70 | |
| 600, the leader's is killed | 763 | 80 | 259 | |
| 600, it is cut off | 703 | 31 | 254 | |
| 600, its zone, with etcd's leader | 717 | 81 | 260 | |

At 600 ms the rollback began after 0.59 to 0.69 s. With followers, shards of 42 MB and 400,000 operations a second, the short lease gave [the manual's table](../docs/scaling.md#a-short-lease). Two of its five faults missed 200 ms: their rollbacks began at 0.12 and 0.13 s, and the rest came after.
When that zone returned, others' reads waited up to 358 ms and commits 500, which we did not explain. The same run at 600 ms gave 757 to 989 ms, but other work had by then taken so much of the cores that replies took seconds before any fault.
At three times the peak, by the native client and by plain commands, the short lease caused no rollback, restart, change of leader or sick machine (`overload.py`). The worst silence of a live machine in the table's run was 28 ms, and the worst renewal 154 ms, so some leases did lapse briefly.

**Relays.** A zone takes a third of the relays with it. A worker noticed that of its link to a standby only 700 ms after it had left the leader, so in a large cluster the claim could lack its witnesses for a second, at any lease.
Now, once a renewal is late, each link through a relay must bring an echo within a quarter of a lease. In the simulator no renewal then takes over 200 ms at the short lease, or lapses at the default, and without the check some do.
A link that is always that slow is checked only once.

**Cost.** A leader that stalls for a third of a lease is replaced, where it had 450 ms. That costs no rollback, but every worker joins again, and what the leader knew of sick machines is lost.
So a standby allows 50 µs more for each worker, and one that has lately lost the lead of a large cluster allows a lease and a half more, and then three times that.

**Tests changed.** The simulator's storms draw a lease of 100 ms in place of 200. The fault runner has `--lease-ms`, and CI has one run with 100. The story of a slow relay now asks that the check of relays moves the worker, and runs again as it was with that check taken out. [851](851-a-late-store-is-left-at-once.md) lists the stories that changed.

**Left, in order of worth.**

1. Mend [D340](bug-D340-full-link-under-a-short-lease.md), and then run a short lease on many machines. Renewals and heartbeats are six times as many, and nothing here was run with relays on real processes.
2. The fault runner starts its clusters with `up`, which never does without etcd. So on real processes only `failover.py` and the bugs' cases reach 851.
3. A standby that has heard no leader still takes ten seconds to do without etcd. The witnesses' check could replace `leaderless.rs` and that wait.
4. A cluster keeps the longest lease that it has had, so an existing one cannot try a shorter one.
5. The other timeouts of the coordinator are still beside their uses.
