# B102. `run` says "not sent" of a debit that is committed

The independent check of the client libraries found it on 3dcb6e1e.

**How it showed.** A debit ended in a final doubt and was committed. `run` raised *ended*, which means "not sent".

**Cause.** The error of the wait for commit replaced the action's. That error is true only of the wait.

**Fix.** In every library, if any command of the action may stand and the wait fails, `run` ends in a final doubt. If the action left a command unresolved, the doubt is not final.

**Tests.** `B102_run_says_not_sent_of_a_debit_in_final_doubt.py` in `tests/bugs/cases`. `test_a_run_that_cannot_learn_what_it_kept_ends_in_a_final_doubt` in `clients/scenarios/actions.py`.

**Cost.** None.
