# C36. A user with `-chain` can still queue a chain

It came with [the one-command chain](700-a-chain-is-one-command.md), and is in no release. [An independent check](781-ports-and-chains-checked.md) found it.

- **Promise:** the rule `-chain` forbids chains.
- **Trigger:** that user sends `SESSION BEGIN` and `MULTI CHAIN`.
- **How it shows:** the chain runs. Each of its steps was still checked.
- **Cause:** only the forms that are one command were checked against that rule.

**Fix.** `MULTI CHAIN` is checked against it too.

**Test.** `C36_a_user_who_may_not_chain_queues_one.py` in `tests/bugs/cases`.
