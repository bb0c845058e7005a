# 910. Commits wait for a late etcd, and leases do not

**Problem.** [A380](bug-A380-a-write-that-passed-a-late-etcd.md). Since [851](851-a-late-store-is-left-at-once.md), a write could be confirmed half a lease after etcd had stopped answering, and nothing would later show that snapshots lacked it.

**No design has everything.** Snapshots that are taken as etcd goes late, beside that etcd, have the same bytes as a power cut at that moment. So a cluster must wait for etcd, or wait for an operator after every blackout, or accept the loss.

| Option | Verdict |
| --- | --- |
| Leave the store later at the default lease, and as before at a short one | Not built. A short lease would silently give up the check. Standbys would also claim while the leader waits, which was [D179](bug-D179-an-etcd-that-is-slow-at-times-stops-commits.md) |
| Let rollbacks pass, and hold only commits | Not built. A rollback's cut confirms writes too |
| Announce at once, and have clients hold only their confirmations | Not built. It alone would keep failovers quick, but a dozen places in clients and gateways tell a caller of a commit |
| **Leave the store as before, and withhold announcements** | Chosen |

The leader still makes a late swap in memory, so leases and heartbeats go on and nobody claims. But it announces nothing that etcd lacks, until etcd is *waived*: it has been away for ten seconds, or is too slow by D179's rule.
That is when 379a4245 did without it, and `status` has by then been saying so for seconds. A new leader announces the witnesses' record, so a standby passes etcd only if the leader's heartbeats said that it was waived.
A leader that alone is cut off from etcd gives way after 1.5 s, and not 8. A stopping leader tries for 3 s to write etcd once more, counted from the stop.

**What it costs.** While etcd elects a leader, for one to two seconds, nothing commits and no shard fails over. So a zone that has etcd's leader misses the failover targets at the defaults. `pass_late_etcd` gives 851's behaviour and its limit.

**What is left** is the contract's older limit: the cluster ends while it openly does without etcd, and most witnesses then start from snapshots.

**Tests changed.** Four stories of `takeovers.rs` guard passing a late store. They keep their demands, and now set that option. Four new ones guard the default, and one seed in 19 of the sweeps has the option.
