# Two zones for a commit, unless the leader retires the other

[A90](bug-A90-write-confirmed-by-one-zone-alone.md) showed a write that two copies of one zone had confirmed. The writer counted zones only while its streams reached more than two, and the check of a mirror's offer never did.
Four more places counted copies for themselves. These options were argued, and none was timed.

| Option | Outcome |
| --- | --- |
| Only move copies back to a sick zone | Cures the script. But every shard is in two zones while the third is lost or drained, and one of those could still confirm alone |
| The writer needs two zones while it can reach two | A cut is just when it cannot, and then the zone that is cut off confirms alone |
| Always two zones | If the second zone has one machine, and the third is gone, losing that machine stops the shard for good |
| Two zones, until the leader retires the last copy outside the first | Built first, and broken within the hour. The rule that calls off a retirement undid it while the node was still down (E168), and a failed disk on a live node was never retired (D169) |
| **Two zones, unless the view lists the shard as in one** | Chosen |

The leader lists a shard once its copies in other zones are all lost or condemned, and no machine there will take another. It ends that only once such a copy holds all that is committed, so commits never wait for a refill.
The list is recorded, so no worker decides this from its own view of the network.
A cluster of fewer than three zones promises nothing for the loss of one, and still counts machines.
