# B117. Cancelling `run` after a rollback hides the loss

The independent check of clients found it.

**How it showed.** A rollback took a trade's credit, and `run` was cancelled during the replay. No `RollbackError` came, and `wait_committed` gave True.

**Cause.** `run` acknowledged for the application, and only its own log remembered the loss. An interrupt, a dropped Rust future and an action that did not repeat itself hid it too.

**Fix.** The session keeps the lost commands, and strikes each off as it runs again. If `run` stops short, the next call raises the rest as a rollback. See [380](380-run-owns-its-session.md).

**Tests.** `B117_a_cancelled_run_hides_its_rollback.py` in `tests/bugs/cases`. In `clients/scenarios/actions.py`, the scenarios that cancel `run` at each step of its replay. `clients/python/tests/test_actions.py` interrupts it around each request.

**Cost.** That next call first waits for the commit of what was done again.
