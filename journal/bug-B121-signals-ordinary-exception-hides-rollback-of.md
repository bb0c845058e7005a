# B121. A signal's ordinary exception ends Python's run and hides its rollback

The independent check of the fixes to the libraries found it.

- **How it showed:** a rollback kept an action's debit and took its answered credit. During the replay a signal's handler raised `TimeoutError`. `wait_committed` then gave `True`, and no loss was told (P4, P69, P237).
- **Cause:** every library took the end of a replay for [a new decision](380-run-owns-its-session.md), and dropped its record of the lost commands. An interruption decides nothing.
- **Fix:** an action sends the same commands when it gets the same replies. So the record is dropped only if a command that ran anew was another, or got another reply. That holds in all six libraries.
  Python and TypeScript keep it even then after their standard errors for a timeout or an abort.
- **Not chosen:** keeping the record after any error. An action whose debit now fails would be told that it had lost its credit, and redoing that makes gold.
- **Not covered:** any other error that interrupts a replay after a changed reply. A library cannot tell that from a decision.

**Tests.** `test_an_action_that_stops_short_on_the_same_replies_leaves_its_loss_to_be_told` and the next in `clients/scenarios/actions.py`, and `B121_a_signals_ordinary_exception_hides_the_rollback_of_run.py` in `tests/bugs/cases`.
