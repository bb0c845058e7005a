# E5c. The scrub of a large shard was many times slower than promised

**How it showed.** With 16 shards, of which one had nearly all the data, a flipped bit went unseen for over six minutes. The documents promised 30 s.

**Cause.** Each shard got one step in its turn, whatever its size.

**Fix.** Each shard gets steps in proportion to its size, so all are read through equally often. Up to four small shards share a step.

**Test.** `the_scrub_reads_half_a_megabyte_a_second_however_unevenly_the_shards_are_filled` in `crates/server/src/worker/tests/logs.rs`.

**Cost.** A small shard beside a large one is read, and has its spooled blocks filed by the scrub, once in a pass and no more often.

**An independent attempt to break it.** A review found no shard that can be passed over, also when shards come and go.
