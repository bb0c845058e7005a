# B101. The C library lists as lost what an action has done again

The independent check of the client libraries found it on 3dcb6e1e.

**How it showed.** After an action had come through a rollback, `tidemark_get_rollback` still listed its committed debit.

**Cause.** C keeps the rollback that its caller was told of. `tidemark_end_action` acknowledged it without clearing that.

**Fix.** It clears it. The copy stays, since it is what keeps a loss that was never told from being acknowledged.

**Tests.** `B101_c_lists_as_lost_what_an_action_has_redone.py` in `tests/bugs/cases`. `test_a_loss_that_an_action_has_made_good_is_not_told` in `clients/scenarios/actions.py`.

**Cost.** None.
