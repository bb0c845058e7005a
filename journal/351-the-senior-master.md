# One master answers for the whole cluster

**The problem.** A cluster client sends `KEYS`, `SCAN`, `DBSIZE` and the flushes to every master that it knows. Each answered for its own shards, so a move hid keys (B93, B94).
With [forwarding](350-forwarding.md) a client may also never hear of a new master.

| Who answers | Why not |
| --- | --- |
| Each, also for shards that lately left | It was so for scans. It misses a master that the client does not know |
| The lowest id | Clients that listed the slots while that node was away do not know it |
| The owner of the shard with the lowest epoch | Epochs count each shard's loads, so they do not compare |
| The one listed for longest | Chosen. The coordinator records the order, under a key of its own |

The first form of the change carried the whole order. With a thousand workers that took a cold start's largest turn to 12.0 MB, against a limit of 10. It now carries nothing,
and each view works the order out from its layout.

**Handing over.** The role moves only when the senior loses its last shard. A client may ask the next senior just before that, and the former one just after.
So for 5 s the former one still scans and flushes everything. It refuses `KEYS` and `DBSIZE`, since either answer would be wrong for some client.

GLIDE does not go back to the former senior, but to whoever has its slots, and it skips masters that it has finished. So a master's epoch changes when it becomes the senior.
If it took none of the former one's last shards, those that did also scan everything, for ten minutes.

**Costs.** A scan after a handover may give keys twice, which `SCAN` allows. A `DBSIZE` or `KEYS` whose calls straddle the handover may count twice.
A client that asks only one master gets everything or nothing, where it used to get a share.
