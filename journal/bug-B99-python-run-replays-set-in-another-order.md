# B99. Python's `run` replays a set in another order, and leaves the action half done

The independent check of the client libraries found it on 3dcb6e1e.

**How it showed.** After a rollback, an action that looped over `smembers` sent its commands in another order, was refused, and stayed half done.

**Cause.** The log held a `deepcopy` of the set, which may iterate in another order. In Rust, each `HashMap` or `HashSet` made from a reply had new random keys.

**Fix.** Python logs the raw reply, and converts it again for each replay. Rust's tables share one set of random keys for the process.

**Tests.** `B99_python_run_replays_a_set_in_another_order_and_loses_gold.py` in `tests/bugs/cases`. `equal_replies_give_tables_that_an_action_can_loop_over_again` in `crates/client/tests/sessions.rs`.

**Cost.** None.
