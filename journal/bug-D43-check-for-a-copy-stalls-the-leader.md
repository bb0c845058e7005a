# D43. A35's check kept the leader of a large cluster from recovering

**Found by** the independent check of the fix for [A35](bug-A35-snapshot-while-some-shards-serve.md), which caused it, on real processes, in six runs of six on a busy machine.

**How it showed.** With 8,192 shards, three nodes of eight were stopped, the power was cut, and one node stayed down. No key could be written for the next minute.

**Cause.** The check walks every shard, and ran once for each shard that was loaded. A review then took so long that the leader took itself to have been paused, and so it never gave up on the missing node.

**Fix.** It runs once in each review. Its answer cannot change while that review goes through the shards.

**Test.** `a_review_looks_for_a_recorded_owner_once_however_many_shards_are_loaded` in `crates/server/src/coordinator/leader/tests.rs`. It failed before the fix. The independent check's case then served within 2 s.

**Cost.** None.

**An independent attempt.** A check reran the first case twice with 8,192 shards and once with 16,384, and each served within 3 s. Four random starts from a snapshot misled no token.
