# E719. A long `CHAIN ONCE` with a long name never begins

**Open.** An independent tester of trades found it in 0.4.0. No fix has been tried yet.

- **How it shows.** An order with a name of 1 MB and 10 MB of steps always gets `INDOUBT`.
- **Cause.** Parsing spends the turn's allowance of long work, so reading the name is deferred in every turn.
- **Likely fix.** Decide once for each request whether it may be long.
- **Work-round.** Use a short name.
- **Test.** The case `E719_a_long_chain_with_a_long_name_never_begins.py`, which is expected to fail.
