# E4a. A large shard stops for its whole load when it moves

**How it showed.** While a node was drained, a shard of 20 million keys answered nothing for seconds, and its clients got `TRYAGAIN`. The cluster makes the same move by itself when a node comes back.

**Cause.** The new owner began to load only once the old one had released the shard.

**Fix.** Once the new owner's copy is current, the leader asks it to preload a committed position, and has the old owner leave only when that has ended. The load after the handover replays the blocks since then.
A shift's rehearsal could not be used as it is, since it occupies the shard's replica, which here must go on taking blocks. So the copy files what it has spooled, and a second replica reads its directory.
At first a compaction could cut the log between the preload and the handover, which meant a whole load after all. So the copy now puts off its prunes.
The request is a message and not part of the layout, so nothing that is stored has changed. A preload that fails three times, or makes no progress for a minute, is done without. So is one during which half the shard's size is written:
`a_drain_waits_for_a_long_refill_and_a_long_load`, whose disks read more slowly than its players write, showed that waiting then makes the stop longer.

**Test.** `a_shard_that_moves_serves_while_its_next_owner_loads_it`, which fails with `move with no preload` planted. Every move in the random runs now preloads.

**Cost.** A new message. A move takes a little longer in all. The shard still stops while the writes made during the preload are replayed. The new owner's disk keeps old files for as long as the preload takes. A shard whose writes outrun
its preload still stops for a whole load, and its new owner holds it twice until the preload ends.

**An independent attempt.** In 96 simulated drains, with and without load, either worker was killed, either machine lost power, the leader was killed, or the target was stopped, stalled or given a bad sector.
Every move ended, and nothing committed was lost. Only a loss of power caused a rollback. A nearly full target was only reviewed: its copy fails, which calls off the move and so lets it prune.
