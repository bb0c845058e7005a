# B101. The C library lists as lost what an action has done again

**Open.** The independent check of the client libraries found it on 3dcb6e1e.

**How it shows.** After an action has come through a rollback, `tidemark_get_rollback` still lists its commands as lost. They are committed.

Promises: `run` acknowledges the rollback, P69 and P4 (told exactly, until it is acknowledged). With no rollback that awaits acknowledgement, `tidemark_get_rollback` returns TIDEMARK_NOTHING.

Trigger: one rollback, which a command of an action is the first to hear of. A game that later asks whether there is a loss, as after any failed call, and redoes what is listed, then debits twice.

**Cause.** `crates/c/src/session.rs` keeps the rollback. Only `tidemark_acknowledge` clears it, and `tidemark_end_action` (line 144) acknowledges without that.

**Test.** `B101_c_lists_as_lost_what_an_action_has_redone.py` in `tests/bugs/cases`.
