# E139. A second restore keeps the first backup's scripts

**Open.** The independent check of the operator's tools found it on 3dcb6e1e.

**How it shows.** A restore that takes over from an interrupted one leaves the first backup's loaded scripts in the cluster.

Promise: "A rerun, with any backup, first deletes what it wrote". P60, all or nothing.

Trigger: a restore is interrupted, and is run again with another backup.

**Cause.** `Target::claim` (crates/node/src/backup/target.rs) sends `FUNCTION FLUSH` and `FLUSHALL`, but no `SCRIPT FLUSH`.

**Test.** `E139_a_second_restore_keeps_the_first_backups_scripts.py` in `tests/bugs/cases`.
