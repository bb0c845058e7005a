# B76. `EXEC` runs unguarded behind a redirected `WATCH`

The independent check of ports found it on 3dcb6e1e.

**How it shows.** At a worker's port, a transaction runs unguarded behind a WATCH that got MOVED.

Promise: "After a refused WATCH ... the commands that depend on it do not run": the next transaction gets EXECABORT. And P78.

Trigger: one pipeline of WATCH lock, MULTI, SET item, EXEC, sent to the item's worker, where the lock belongs to another worker. If both keys happen to lie on one worker, the same pipeline gets CROSSSLOT. A transaction that only publishes does it too. No fault.

**Cause.** `refuse_command` (gateway/src/conversation.rs) does not note a WATCH that got MOVED, since "what rests on a redirected WATCH has the same slot, and is redirected too". Nothing checks that it has.

**Fix.** `WATCH` is always [forwarded](350-forwarding.md), and no refusal of it is exempt from aborting the next transaction.

**Test.** `B76_exec_runs_behind_a_redirected_watch.py` in `tests/bugs/cases`. Also `a_worker_forwards_every_kind_of_command_for_a_client_that_has_not_asked`.
