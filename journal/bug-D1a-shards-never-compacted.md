# D1a. Some shards were never compacted

**How it showed.** Of six equally busy shards, three took turns and three grew without end. And small busy shards kept a large one from ever being compacted.

**Cause.** The worker took the first shard that had too many effects, or else the one whose files were the most times its data. A tiny shard always wins that.

**Fix.** A shard falls due when its own files pass the trigger, or it has too many effects, and shards go in the order in which they fell due. Among equal shards
that is still the longest log. Taking the most bytes to gain was the other choice, but it would write a large idle shard again and again to free little.

**Tests.** In `crates/server/src/worker/tests/logs.rs`: `shards_that_are_always_due_for_their_effects_take_turns_at_compaction` and
`small_busy_shards_do_not_keep_a_large_one_from_being_compacted`.

**Cost.** None.

**An independent attempt to break it.** A review of the order in which shards fall due found no way for one to be passed over for ever. The script for small
shards holds. The other's machine was too busy to tell, but its six shards took equal turns.
