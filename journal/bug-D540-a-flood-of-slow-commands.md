# D540. A flood on a slow cluster gets little but errors

**Open,** and narrowed. It is the likely cause of the slow recovery that [entry 810](810-a-flooded-gateway.md#a-pause-in-a-flood) could not explain.

**How it shows.** Clients pipeline without limit, and the cluster runs few of their commands each second, as with long scripts or a starved machine. Once some have timed out, nearly all do, for as long as the flood lasts.

**Cause.** A connection that has lately timed out does not get its time again with its share. Its commands are overdue, so they get a quarter of a timeout, 0.75 s.
The window held 16,384 commands. Under 22,000 a second it takes longer than that to run, so each share timed out because the last had.

**Narrowed.** The window now follows the rate, down to 4,096. The table has results a second in the gateway's test rig, at the end of runs of 20 or 24 s. The fault came after 5 s.

| Connections | The worker's rate | Fault | Window of 16,384 | Down to 4,096 (kept) | And timeouts do not count as finished | The same, down to 1,024 |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000 | 20,000 | Gateway paused for 1.6 s | 0 | 18,000 | 18,000 | Not run |
| 1,000 | 15,000 | Worker stalled for 4 s | 0 | 14,000 | 14,000 | 14,000 |
| 200 | 10,000 | The same | 0 | 0 | 9,000 | 9,000 |
| 100 or 200 | 3,000 | None | 0 | 0 | Not run | 2,000 |

At 50,000 a second the old window recovered within 2 s. In the second row the rate is back 2 s after the stall, but 4% of commands still fail from the sixth second to the ninth.
The test first asked for no errors then, and failed. It asks for under a tenth, and its first demand is a test of its own, which is expected to fail.

**Why the last two were not kept.** Both also shrink the window or the shares while one shard hangs, and so slow the connections that do not use it. And while nothing finishes, one window is let in each half second.
At 1,024, the last of 10,000 connections would hear nothing for 5 s, and a stock client would send its pipeline again. That was argued, and not run.
A window for each shard would tell a slow cluster from a hung shard.

**What the change costs.** Above 44,000 commands a second, nothing, once a flood has run 65,000. While a shard hangs and the rate has fallen below that, the window is down to a quarter of what it was.

**Work-round.** Keep pipelines of slow commands short, or raise `op_timeout_ms`. The gateway recovers when the flood ends.

**Tests.** In `crates/gateway/tests/gateway/flood.rs`, `a_flood_on_a_slow_cluster_recovers_from_an_outage` guards the change, and `a_flood_on_a_slow_cluster_fails_nothing_once_it_has_recovered` and `a_flood_on_a_very_slow_cluster_is_only_slowed` are expected to fail.
