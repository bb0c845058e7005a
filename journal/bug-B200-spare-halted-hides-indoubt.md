# B200. redis-py calls a watched transaction that ran "not executed"

It came with [halts that end](711-a-halt-ends-by-itself.md), and is in no release. [An independent check](781-ports-and-chains-checked.md) found it.

- **Promise:** `HALTED` means that a command was not executed. One that may have run gets `INDOUBT`.
- **Trigger:** default redis-py sends `WATCH` and then a transaction on the session port, and its commit is late.
- **How it shows:** `execute()` raises `HALTED not executed`, although the transaction commits. A program that then tries again runs it twice.
- **Cause:** after an `EXEC`'s error, redis-py and valkey-py send `UNWATCH` from a `finally`. That read the spare `HALTED`, which was raised in place of the `INDOUBT`. An `OOM` was hidden in the same way.

**Fix.** A halt does not end while the connection's last command is a watched `EXEC`. It ends behind that `UNWATCH`, or behind whatever else comes next.
The invalid line also said "not executed", and is raised for a whole pipeline whose start may have run. It now says that.

**Tests.** `B200_a_watched_transaction_that_ran_is_called_not_executed.py` in `tests/bugs/cases`, and `it_waits_for_the_unwatch_that_follows_a_watched_transactions_error` in the gateway's `dismissal.rs`.
