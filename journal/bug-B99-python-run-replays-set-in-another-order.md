# B99. Python's `run` replays a set in another order, and leaves the action half done

**Open.** The independent check of the client libraries found it on 3dcb6e1e.

**How it shows.** After a rollback, Python's `run` refuses an action that loops over `smembers`, and leaves it half done. Gold is lost.

Promises: "Kept commands give their earlier replies ... The rest run anew", only an action that sends other commands for the same replies is refused.

Trigger: an action debits a guild's bank, and pays each member that `action.smembers` gives. One rollback keeps its first payments and takes the rest. The action reads no clock and draws nothing: the same reply from the cluster always gives it the same order.

**Cause.** `_action.py`. The first run gets the set that was built from the reply, and a later run gets a `deepcopy` of a `deepcopy` of it. A copy of a set is built in another order, so members that collide change places, and the loop no longer matches the log. `sinter`, `sunion` and `sdiff` give sets too.

**Test.** `B99_python_run_replays_a_set_in_another_order_and_loses_gold.py` in `tests/bugs/cases`.
