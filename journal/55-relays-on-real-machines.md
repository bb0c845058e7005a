# 55. Relays on real machines, and a rejoin that took two seconds

[docs/scaling.md](266b-runs-on-many-machines.md) has the runs at 1,024 workers. The leader's packets fell from 76,000 a second to about 6,000, and no run had a takeover or a
rollback without a fault. This is what went wrong on the way.

**Detours through the stalled relay.** We rehearsed on 32 machines with eight workers each, at `71923d0`. At 120,000 operations a second, commit p99 was 274 ms,
from one stall in 15 s, and 95–112 ms in the other seconds. Under faults, with three rollbacks, no promise was broken. But when one path to a relay was cut, a
report came 287 ms late, where a detour should have taken 60. We infer that at a cold start, when some relays refuse, a worker's three links all slide onto
the same one. They now avoid each other's. At 1,024 workers a report behind a stalled path then came after 125–140 ms, which is the detour's patience.

**A slow rejoin.** At `4589de7`, a machine was destroyed, and while its shards were being moved one write to the store took 331 ms. The cluster then did a tenth of its
work for 2.7 s, and workers' first reports trickled in over 2.3 s. We had seen that figure before: it is 1,024 whole views at 80 MB/s. So we infer that the
leader was unheard for long enough that every link was replaced, and since the layout had changed, no outline fitted.

| Option | |
| --- | --- |
| More patience before a link is replaced | Argued. A lost relay then lapses its workers' leases |
| Keep recent changes, to bring a worker up to date | Argued. A new leader has none |
| Send a relay one copy of the view for all who ask, and count it once | Built. 5 MB in all, and not 170 |

With the leader paused for 350 ms at that same point, commit p99 then peaked at 0.94 s, where it had been 3.0. The machines and the load were not the same. Frames
are now shared by reference, where the first version hashed each worker's copy to find repeats.

**Ragged cuts were rationed for a cost that had gone.** By arithmetic, one could hold back the next for 400 ms, which doubles a short stall. The ration now counts
connections and not workers, and a level cut need not wait for it. This may be the unexplained stall at 1.28M a second, in which reports were only 100–160 ms late
and commits 800. It was not measured alone.

**What is left is the network.** Each server sent a datagram to four others every 20 ms, and synced a byte every 100. In a minute on 128 machines no sync took
100 ms, but datagrams were held for 150–540 ms twelve times, in four bursts, and commits were late at each. The probes covered 3% of the paths, so a stall that they
usually see must take many of one machine's paths at once. A shard then cannot reach either of its other copies, and no route for its reports would help.
We did not try to hide that with a shorter wait before detours.
