# D166. After two dead machines were replaced under new ids, the next failover takes 15 s

**Fixed.** An independent check found it on real processes. The cause is from reading.

**How it shows.** Once two dead machines have been replaced under new ids, losing one of a healthy three stops commits for 15 s, and not for under one.

Promise: P62, "any one machine can be lost ... and every shard commits meanwhile".

Trigger: two ordinary machine losses at any earlier times, each mended by adding a node (monitoring.md: "or add another") and deleting the dead one from the config. `status` is healthy. Then a third machine is lost.

**Cause.** `Roster::look` (crates/coordinator/src/leader/roster.rs) counts every node on record that is not draining, the long dead too. Hearing 2 of 5, the leader takes itself for isolated, and gives everybody amnesty for 10 s. This is one more site of the cause of D134 and D135, with no drain. So is `is_all_but_a_zone` in that file.

**Fix.** A node that holds no copy, is no witness and has no link does not count (`nodes_at_work` in `members.rs`).

**Test.** The simulator's `nodes_that_died_long_ago_do_not_slow_a_failover`. Also `D166_dead_ids_on_record_make_the_next_failover_take_fifteen_seconds.py` in `tests/bugs/cases`.
