# E160. A long command on a surviving machine is rolled back with a lost one

An independent check found it on real processes. The cause is from reading.

**How it shows.** P88, P89: when a machine is lost, the other machines' operations are not, and a session that never used it is told of no rollback.

Three machines, default settings. Machine X is killed. Half a second later a session runs one legal write of about 0.4 s (a script) on machine B. It is answered, and then rolled back, with whatever else B answered in that turn. X's mirror lives and makes its offer.

**Cause.** The leader waits a fixed 250 ms for the survivors' flush (coordinator/src/leader/rollback.rs, FLUSH_TIMEOUT), though one request may take half a second. A survivor that is late is rolled back with the dead, and its held shards are failed and loaded again.

**Fix.** The leader waits up to 2 s while the flush lacks only time: the failed shards have mirrors, the others' workers are connected, and every shard has enough copies on such workers. A mirror whose loop is in a long turn still counts as alive. See [451](451-keeping-a-failure-local.md).

**Cost.** If a survivor is wedged as another machine is lost, every shard stands still for 2 s, where it was 250 ms.

**Test.** `a_survivor_that_is_in_a_long_turn_is_waited_for` in `crates/verify/src/sim/tests/mirrors/locality.rs`. On real processes: `E160_a_long_command_on_a_survivor_is_rolled_back_with_a_lost_machine.py` in `tests/bugs/cases`.
