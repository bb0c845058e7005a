# B121. A signal's ordinary exception ends Python's run and hides its rollback

**Open.** The independent check of the fixes to the libraries found it.

- Promise: P4, P69, P237, and run's docstring ("If this is abandoned after a rollback, the next call raises a RollbackError"). Sibling of B117.
- Trigger: one rollback keeps the debit and takes the answered credit. During the replay a SIGALRM handler raises TimeoutError. run raises that, wait_committed gives True, the purses hold (70, 0), and no loss is told. With KeyboardInterrupt it is told.
- Cause: clients/python/tidemark/_blocking.py:142 takes any Exception for the action's own end, and _action.py:83 clears the record. Journal 380 chose that for an action that "decided anew", but an interruption decided nothing. By reading, asyncio.timeout inside an action and an AbortSignal in TypeScript go the same way.
- Repeated 3 of 3 on c5ff1759; the control holds. The last release has it too.

**Test.** `B121_a_signals_ordinary_exception_hides_the_rollback_of_run.py` in `tests/bugs/cases`.
