# A127. A rollback opens a refused chain again, beside the rival that took its hold

An independent check of the fix for [A114](bug-A114-drain-leaves-chains-in-part.md) found it.

- **How it showed:** Ann's second debit failed, since somebody had just spent that balance, and she was paid back. Bob's chain for the same offer then paid. A rollback took the spending, and kept her first debit. Both chains went on, and one paid for nothing (P73).
- **Cause:** a closing released the holds at once. That is safe only where the steps have run, since no later write there survives without them. A chain that stopped has not run them all.
- **Fix:** a chain that stops after its first step keeps all its holds until its closing is committed.
- **Cost:** a write that conflicts with such a chain waits for that commit, and up to 200 ms more.
- **Why the model missed it:** it has only one chain, which is paid back if a key has been spoilt. It still has no rival chain.

**Tests.** `a_chain_that_was_paid_back_keeps_its_holds_until_the_closing_is_committed` in the worker, and `A127_a_rollback_reopens_a_refused_chain_beside_its_rival.py` in `tests/bugs/cases`.
