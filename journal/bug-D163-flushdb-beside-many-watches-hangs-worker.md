# D163. `FLUSHDB`s beside many watches hang a worker

The independent check of data types found it on 3dcb6e1e.

**How it shows.** One transaction of FLUSHDBs holds a worker for a minute if many keys are watched, so the worker is killed or the cluster rolls back.

Promise: P48, "Nothing that a client sends costs a rollback or harms another client", and P21. docs/commands.md: "a command or transaction may do only a few hundred milliseconds of work".

Trigger: one client watches 40,000 keys of a numbered database, within the stated limit. Another sends MULTI, 20,000 FLUSHDBs, EXEC.

**Cause.** `Keyspace::restore_all` (crates/store/src/keyspace.rs) collects, sorts and looks up every watched or awaited key for each `Effect::Clear`, and again for each undo of one. `clear` (crates/store/src/commands/keys.rs) charges a fixed 8,192 units. A watch on an absent key is not ended by a flush, so each FLUSHDB takes a millisecond or more, and is paid for as 8 microseconds.

**Fix.** A flush of an empty database passes no observers. Any other pays for those that it passes.

**Test.** `D163_flushdb_beside_many_watches_hangs_a_worker.py` in `tests/bugs/cases`. The test over the whole command table, `crates/store/tests/charges`, guards the other commands.
