# B115. After a second restore, a loaded function misses a node whose clock is ahead

**Open.** The independent check of the operator's tools found it on 3dcb6e1e.

**How it shows.** After an interrupted restore has been run again, a confirmed `FUNCTION LOAD` does not reach the shards of a node whose clock was ahead.

Promise: P77, a load "is answered only once committed", and shards differ only after an error. P35, P1 holds whatever the clocks say.

Trigger: a restore of a backup with no functions is interrupted and run again, while a node's clock is ahead of that of shard 0's node. A library is loaded before shard 0's clock has caught up.

**Cause.** `Target::claim` (crates/node/src/backup/target.rs) sends `FUNCTION FLUSH` to each shard by itself, so each dates its empty catalog by its own clock. `FUNCTION ADOPT` (crates/store/src/commands/scripts/functions.rs) then passes over shard 0's older date, and says `OK`.

**Test.** `B115_functions_loaded_after_a_second_restore_miss_a_node_whose_clock_is_ahead.py` in `tests/bugs/cases`.
