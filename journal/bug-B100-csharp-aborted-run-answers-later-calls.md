# B100. After an aborted `Run`, C# answers later calls from its log

The independent check of the client libraries found it on 3dcb6e1e.

**How it showed.** After a thread was aborted in `Run` across a rollback, the session's next `DEBIT` got the logged reply and did not run.

**Cause.** C could not give up an action, so it stayed open for its replay.

**Fix.** `tidemark_abandon_action`, which C# calls in `finally` and C++ in a destructor. It works even during a call. Ending an action has its twin for the queue, `tidemark_start_end_action`, and freeing that queue abandons the action.

**Tests.** `B100_csharp_aborted_run_answers_later_calls_from_its_log.py` in `tests/bugs/cases`. The scenarios of a cancelled `run` in `clients/scenarios/actions.py`.

**Cost.** None.
