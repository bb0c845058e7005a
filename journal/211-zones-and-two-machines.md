# 211. Zones, copy groups, and two machines at once

**Problem.** At 496776a, three neighbouring nodes of nine took five or six shards of 128 with them for good. Two nodes that shared a shard stopped everybody for 3 s, and cost two rollbacks (D76).
A shard whose owner lived on stalled until it was evicted at 4 s, and its copies were not made again until 5 s. After eight nodes were added to eight, nodes kept 4 to 24 copies.

## Where copies go

Groups of nine are e20c5aa's. A test in `domains.rs` counts the pairs of 1,000 nodes that share a shard: 3,003 with three zones and 4,005 with none, of 499,500.
At random it would be about 24,000, and with fixed triples 1,000, but then two machines would load all of a lost one's shards. Those two are calculated.

| Question | Choice | Other options, argued only |
| --- | --- | --- |
| Who says a node's zone | The node, as it joins. The leader's config serves only to found the cluster | The leader's config alone would need a restart of the coordinators for each new node |
| Where it is stored | An entry of its own | A field of each node would change the stored layout, which earlier releases wrote |
| Evening out | One copy of each owner at a time, once two nodes differ by more than two and a sixteenth | Exact shares would move copies in a cluster that has just been founded |

## What e20c5aa lacked

Each has a story in `sim/tests/zones.rs`.

- **A commit could rest on one zone.** While a shard moves inside a zone it has four copies, and any two counted. If that zone was then lost, the shard stayed down. Now two copies in a zone count as one, while copies in three zones answer.
- **Zones of 3, 1 and 1 nodes.** A leader that heard under half the nodes took the fault for its own, for 10 s. It now goes on if all that it misses is in one zone. The witnesses are then three, one from each zone.
  The price is that two unrelated failures can stop such a cluster, where five witnesses would outlast them.
- e20c5aa also failed the live nodes of a zone that was mostly silent. That was left out, since two lost machines in a zone of three would then pause shards that had kept their copies.
  So a zone whose machines go more than about 250 ms apart costs more than one rollback.

## A killed worker and a retiring copy

Evening out made an old weakness common enough to show, in seed 6942 of `sim --on-crash recover`. The last commit was on two of four copies, of which one then began to retire, and the owner was killed.
Its successor has only uncommitted blocks, so it could not catch the other two up, and a healthy cluster rolled back. A successor now counts the retiring copy too. Only the random runs guard this.

## Two machines

Three changes, of which each is needed. A planted bug takes each out alone.

| Change | Without it |
| --- | --- |
| Every machine that has been silent for half a lease is failed with the first | A second rollback, unless a flush happens to wait for that machine |
| A shard with one copy left is failed in the same rollback | Commits stop until it is evicted, in a second rollback |
| A shard that is out of service for want of a copy gets one at once | It serves after more than 5 s |

**A wrong guess** was that this would leave the other shards alone. Within 100 ms of the rollback the leader began to even out the owners, and each move pauses a shard. It now waits until the lost node is back, or has been away for 5 s.

If the owner and one copy are lost while the third lags, what is committed is on no machine that runs. That shard waits for one of the two, and the rest serve.

## Measured

Twelve nodes as processes in three zones, with etcd, 96 shards and 10,000 checked operations a second. It was a debug build on a machine that others kept full, and each is one run.

| Fault | Rollbacks | Its shards answer after | Longest gap of the others |
| --- | --- | --- | --- |
| A zone of four is cut off | 1 | 0.79 s | 0.06 s |
| Two neighbours are killed | 1 | 0.80 s | 0.08 s |
| Two that share six shards are killed | 1 | 0.79 s | 0.06 s |

After eight nodes were added to eight, each kept 11 to 13 copies. A cluster that 496776a had made was started with three zones, and spread its 17 badly placed shards of 24 within 10 s.
With 48 nodes and relays, a zone of 16 and a pair each cost one rollback. Their shards answered after 0.9 s, and the others paused for 0.2 s at most.
