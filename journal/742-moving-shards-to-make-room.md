# 742. Moving shards to make room

**Problem.** Shards were placed by count. One worker could [refuse writes](740-a-full-worker.md) while the others were nearly empty.

**The rule** is in `placement/room.rs`. A worker above 7/8 of its limit gives up its largest shard that fits elsewhere, one at a time. It uses the two kinds of move that there were: to another worker of its node, or to another node.

| Option | Verdict, by argument |
| --- | --- |
| Move only once the worker is full | Writes would be refused for as long as the move takes |
| Even out memory at all times | Each move pauses a shard and copies it, for no gain while there is room |
| Relieve full workers, and leave the evening out by count as it was | That would send a shard straight back |
| Let no move take its target past 3/4 | The first design. Three nodes at 84%, of which one fails and returns, would stay at 126%, 84% and 42% |
| **A move leaves its target under 3/4, or 1/16 below where its source was** | Chosen, for evening out too. Relief also keeps 1/16 of the target free |

Drains, and moves away from sick machines and bad disks, ignore memory as before, since they must go ahead. Relief may follow them.

**Tests.** `leader/tests/room.rs` has the numbers, and 60 random sets of sizes that must come to rest. `sim/tests/full_workers.rs` makes both kinds of move under load.

**Cost.** With a limit, the leader goes through the shards once a second.

**Not done.** Two shards are never swapped, and no shard is moved to make room for another. A worker with no limit is given none, since nothing says how much it can hold.
