# B100. After an aborted `Run`, C# answers later calls from its log

**Open.** The independent check of the client libraries found it on 3dcb6e1e.

**How it shows.** After a C# thread is aborted in `Run`, the session's next command can get an old reply, and not run. A wait then confirms it.

Promises: a C# thread may be aborted at any moment, P69 (a reply goes to the call that asked), P4, P1.

Trigger: a watchdog aborts a thread whose `Run` waits for its commit in an outage, and the outage ends in a rollback. The player then buys the same thing again. With no fault, an abort just after `tidemark_begin_action` leaves the action open too, and every later `Run` fails as busy.

**Cause.** `Tidemark.cs` has no `finally`, and the C library has no way to give up an action. `tidemark_end_action` acknowledges the rollback, and leaves the action open for a replay that never comes. Later commands are taken for that replay.

**Test.** `B100_csharp_aborted_run_answers_later_calls_from_its_log.py` in `tests/bugs/cases`.
