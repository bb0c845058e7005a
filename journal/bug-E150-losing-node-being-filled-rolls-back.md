# E150. Losing a node that is being filled rolls back everybody

The independent check of mirrors found it on 3dcb6e1e.

**How it shows.** P88, P89: with mirrors, a lost machine costs a session at most its last requests on one of that machine's shards, and no operation of another machine is lost. That is to hold if its mirrors live and every shard keeps two copies.

Trigger: one machine is lost while shards are moving to it, as after it has been added or a drain has been undone. Nothing else fails. Twenty of the players use only shards that never leave the other three machines.

**Cause.** The leader puts a moved shard in service (placement/mod.rs, `review_loading`) before the shard has a stream. Its owner begins one only once it has heard that it serves (mirrors/feeder.rs, `needs_stream`), and the leader records it later still. A machine that dies in between has one shard in service with no offer, although that shard may never have run anything. An offer needs *every* shard to reach its version (finder/mod.rs, `is_met`), so that one shard voids the offers of all the machine's other shards, and everything that depends on any of them is rolled back.

**Fix.** A shard begins its stream as soon as it is in memory, and is not called loaded while its worker expects to find a mirror. The leader already holds such a request until it can record it, so the stream is stored in the same swap as `Serving`. A shard that is leaving also gets a new stream after a rollback. See [451](451-keeping-a-failure-local.md).

**Cost.** A worker's first shard may wait for a mirror's greeting: a round trip, or 50 ms for each node that does not answer.

**Test.** The model's flaw `serve before a stream is recorded`, and `a_machine_that_is_lost_as_a_shard_enters_service_on_it_costs_only_its_own_work` in `crates/verify/src/sim/tests/mirrors/locality.rs`. On real processes: `E150_losing_a_node_that_is_being_filled_rolls_back_every_other_machine.py` in `tests/bugs/cases`.
