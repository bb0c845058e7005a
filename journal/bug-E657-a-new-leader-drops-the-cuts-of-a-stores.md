# E657. A new leader drops the cuts of a store's outage, with no gap

**Fixed.** An independent tester who followed up leads found it on dc9f5496.

**How it showed.** The coordinator restarted while the store was away. No moment of that outage could be restored, and there was no gap.

**Cause.** The cuts that waited were only in the leader's memory.

**Fix.** A leader that is behind sends each cut to three archivers. They give the next leader those that the index lacks, and it appends them first. The first draft kept them in its queue when the old leader appended some too, and the writer's model showed the gap that this made.

**Cost.** They are kept only in memory, so a restart of those nodes too still leaves one cut for the outage. `restore --at` then warns.

**Test.** `the_seconds_of_an_outage_outlast_the_leader` in `crates/archive/src/writer/tests.rs`.
