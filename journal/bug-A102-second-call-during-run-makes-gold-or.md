# A102. A second call during `run` makes gold, or confirms a lost write, in Python, TypeScript and C++

The independent check of the client libraries found it on 3dcb6e1e.

**How it showed.** An action paused between two commands, another handler used its session, and one rollback came. `run` confirmed a credit whose debit was lost, or a wait confirmed the handler's lost write.

**Cause.** `run` held the session only during each command. So either side could acknowledge the other's loss.

**Fix.** `run` holds the session from start to end in Python, TypeScript, C++ and C#. The action's argument is good only until the action returns. In C, and so in C++ and C#, `acknowledge` and `token` are refused during an action. See [380](380-run-owns-its-session.md).

**Tests.** `A102_second_call_during_run_makes_gold_or_hides_a_loss.py` in `tests/bugs/cases`. In `clients/scenarios/actions.py`, `test_run_refuses_every_other_call_between_its_commands` and `test_an_action_cannot_acknowledge_its_own_loss`.

**Cost.** A Python or TypeScript action that calls the session itself, and not its argument, is refused.
