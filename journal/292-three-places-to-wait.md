# Three places to wait for a mirror

[221](221-what-mirrors-cost-and-their-rivals.md) timed the two rivals of a session that waits, but not under faults or with a delay. Its waiting reply was also far slower than it need be.

`a43c219f` has both again. The reply now waits in the client, so that it shuts no link's window. Of "nobody waits" it has only a bound on the cost, with none of the rules that would make it safe.
All the runs here have only the first change of [290](290-shortening-the-wait-for-a-mirror.md), unless they say otherwise.

| | The session waits | The reply waits | Nobody waits | No mirrors |
| --- | --- | --- | --- | --- |
| The main job at 6M/s: reply p50, µs | 339; 311 with every change | 463 | 243 | |
| Its p99, µs | 1,631; 1,135 | 1,791 | 983 | |
| Its packets a second | 617,000; 664,000 | 688,000 | 602,000 | |
| A millisecond between zones: reply p50, ms | 1.71; 1.57 if the mirror tells the client | 2.56 | 1.42 | 1.44 |
| Packets a second there | 62,000 | 65,000 | 52,000 | 34,000 |
| Sessions rolled back by three kills and a cut | 0 | 0 | 0 | |
| By a kill, with 1% of packets lost | 0 in 19 trials of 20, and else 412 | | 0 in 7 of 8, and else 45, with 5 wrong answers | |

- The main job ran once for each, for 4 s on a quiet machine.
- The rest had 10,000 sessions and 20,000 checked operations a second, on a heavily loaded machine. Faults were on nine nodes, and the delay on six.
- This kernel cannot delay packets, so each process held what came from another zone for half a millisecond. Every p99 there was between 5 and 7 ms, which is the machine's load.
- The wrong answers show a reply that outran its mirror. The sound design would have rolled back everybody in that trial.
- We did not find out why one trial cost 412 sessions one request each. Every shard had paused for 1.4 s in it.
- A whole trade was not timed.

With every change, 20 more kills with 1% of packets lost rolled back no session. Nor did two kills and a cut under tokens at the cluster ports. While one node after another paused for 0.3 s, their commit p99 was 35 ms.

## The choice

The session still waits. A waiting reply costs every operation a round trip, which nearly doubles the median between zones.

The sound "nobody waits" was designed and not built. We decided that on the first runs of 290, which made the gap look smaller than it is. These reasons were argued, and not measured:

- Every report would carry the highest unmirrored part that it depends on, for each shard. That grows with workers times shards.
- A machine that is cut off from its mirror, but not from its clients, always outruns it. The contract promises the others' sessions no loss even then.

It remains the only design here that was timed under 1 ms.
