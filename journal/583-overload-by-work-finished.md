# 583. Telling overload from sickness by the work finished

**Problem ([D106](bug-D106-full-links-look-sick.md)).** A full link and a faulty one both make heartbeats late.

| A late machine is sick unless | |
| --- | --- |
| Its shards still commit | Argued. So do those of a machine that adds 140 ms to every commit of the cluster, and the contract says that it is emptied |
| It finishes as much as the median machine | Argued. Under a steady load that it can still carry, so does a sick one |
| It runs more operations than others | Argued. A few thousand small ones a second fill no link, and a skewed load would excuse many machines |
| Its lateness came with a shard, and the last owner's ended | Argued, and once built. It would pass the bug's story, but excuses a fault that begins as another ends, and the first alarm still comes |
| It finishes half as many bytes again as it did while prompt, twice the median machine's, and 256 KiB/s | Built. No fault raises the work that a machine finishes |

Only requests that ran count, since a stall makes clients send the others again. Work is averaged over four leases, so that catching up after a pause is no rise.
The excuse outlasts the load by 24 leases, because a heartbeat remembers its lapses for 16.

**Measured.** Six nodes as processes, with links of 20 Mbit/s, and one shard written flat out for 20 s. Before, its owner was called sick, and 16 MB were written. After, nobody was, and 20 MB were. Each is one run.

**Cost.** A fault that begins within four leases of such a rise is not named while the machine keeps up that work. Its silences and stalls still count. A new leader has seen no machine prompt, and so excuses none that is late already.

**Why the bug stays open.** A link that fills slowly becomes late at the same work that it has just done promptly. So does one that has gone bad, and nothing that the leader hears tells them apart.
Holding back the machine's traffic for a moment would, since only a full link then recovers. That was not built.
