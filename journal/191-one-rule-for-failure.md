# 191. One rule for failure

This was entry 110 of e20c5aa, and describes that tree.

**Problem.** Failure detection had grown one fix at a time. A worker had a link to the leader, a *lifeline* thread, a *detour* through the standbys, a *scout* to tell a bad
relay from a bad leader, and a *trial* for a relay that came back. The leader weighed what it still heard in five tiers, and gave up after 1, 3 or 15 leases. A worker that hung
with its lifeline alive held up every commit for 10 s. This entry was written after 8ec3688, from its diff and new measurements. Options that it may have tried are not recorded.

**What replaced it.** A kill now [loses nothing](100-a-worker-that-dies.md), so a supervisor can answer for its own processes, and the leader need judge only silence.

- One rule: a worker is lost when neither it nor its supervisor has spoken for it for nine eighths of a lease.
- One way to reach a coordinator: everything is said on two paths, and the receiver drops the repeat. A path that brings no echo dials a spare. That does the work of the
  detour, the scout, the trial and the choice of relay.
- The store tells the watchdog how much work a command has charged. So a loop that spins can be told from a long command, which [101](101-what-counts-as-stuck.md) could not do.

| At 8ec3688, without tests | Before | After |
| --- | --- | --- |
| Mechanisms | Lease, lifeline, detour, relay, scout, trial, five tiers | Lease, heartbeat, path, relay, one rule |
| `Duration` constants in the servers | 31 removed | 17 added, of which 12 had only moved |
| Lines for links, relays and the roster | 1,637 | 1,668 |

**It is simpler, but not shorter.** Seven files with 919 lines went, and two others shrank, but the new crate makes up for them. Its parts are state machines that the worker, the supervisor, the relay and
`bench-cut` all share. The watchdog grew too, and the whole commit added about 370 lines to the servers, unit tests included.

**What it costs.** Every report reaches the leader twice. `tidemark bench-cut --shards 8192 --seconds 8` has 1,024 workers with real uplinks, heartbeats and relays.
This is one run of 554cbe7 on a 32-vCPU EPYC. The older figures are from [real machines](266b-runs-on-many-machines.md) under another load, so they are only a rough comparison.

| The leader of 1,024 workers | Before | Now |
| --- | --- | --- |
| MB/s in, and out | 6.7, 0.5 | 14.8, 1.0 |
| Packets a second in, and out | 4,100, 1,800 | 5,450, 3,550 |
| Cores | 0.28, its event loop | 0.71, the whole process |

No lease lapsed, and a cut followed its last report within 27 ms. That is an eighth of a gigabit link, but there is not room for twice as many workers on one core.

**A hung worker.** Under the main job at 6M/s, commit p99 in the worst tenth of a second was 651, 692 and 709 ms with an event loop held by `ptrace`, and 602, 651 and 688 ms
with a paused process. The target was 900. There was no rollback.

## Between suspicion and rollback

A destroyed machine cost 37% of sessions some operations, and its shards were away for 1.3 to 1.6 s. Nobody can be told of a rollback before the lease ends, but the leader knows
after 270 ms that one is likely. Since 02a28b9 it says so: shards whose commits have stalled hold requests back, and a copy preloads each of the suspect's shards.

On 16 machines at 3M/s, 18% of sessions then lost operations, but the longest replies still took 1.4 and 1.9 s. **The wrong guess** was that a copy which the owner last called
a holder has the last commit. That word is up to 200 ms old, and two of eight shards were preloaded on a copy that lacked one block.

| Option | Verdict |
| --- | --- |
| Preload on both copies | Argued only. It doubles the loads on small machines, just when they must be quick |
| Ask the copies where their logs end | Argued only. It needs a new message, and a failed preload says the same as quickly |
| Report a failed preload, and ask the other copy | Chosen, in f8ab56b |

Its story in the simulator found a second cause. A copy that failed a load forgot its index, and read all of its files again before it could take the one missing block. The shard
cannot serve without that second copy. Now only the next *load* reads them again.

**etcd's elections** froze all replies for a second, since only a write renews leases. The guide now sets etcd's election timeout to 100 ms. A request that is unanswered for 60 ms also goes to the
next member, and a standby does not count a slow read against the leader. On the same 16 machines, no reply waited when etcd's leader was cut off.
