# D6. One stalled shard fills the tail, and every successor is killed for memory

**How it showed.** While one shard could not commit, its worker's tail grew with every write of the other shards, until the worker was killed for its memory. Each successor read the whole tail and was killed too.

**Cause.** The tail is a queue, which reaches back to the oldest uncommitted record. And a `SIGKILL` never counted toward an empty tail.

**Fix.** Once the queue holds 16 MiB more than twice what is uncommitted, the uncommitted records are written again at its end, and one store drops everything before them. A death at any step finds the old queue or the new one.
A successor that is killed before its loop has turned counts as having failed, if the tail is over 16 MiB. Counting it for a small tail too would let three quick kills cost a rollback.

**Tests.** `a_shard_that_cannot_commit_keeps_no_other_shards_committed_writes_in_the_tail`. The simulator's random runs compact their small tails all the time, and catch `compact a tail to nothing`.
`successors_that_are_killed_while_they_read_a_large_tail_end_with_an_empty_one` tests the supervisor.

**Cost.** During such a stall the event loop reads the tail once for each 16 MiB or more that is written. There is none otherwise.

**An independent attempt.** Workers were killed at many steps in 61 simulated runs that compacted 71 times, and ten times with real processes after 18 to 70 MB had been written during a stall. Nothing was lost or rolled back.
No kill was aimed inside a compaction, but a review found that it writes only past what is published. The random test only gained a path that it must reach, so it is stricter.
