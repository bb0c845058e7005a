# C697. A user who may read an order's key, and guesses its steps, can learn their replies

**Open,** and narrowed. An independent tester of passwords, users and TLS found it.

**How it showed.** A user with only `%R~order:*` read both players' new balances in an order's key.

**Cause.** The outcome held the steps' replies in the clear.

**Narrowed.** [A result's replies are encrypted under its steps](1051-sealed-outcomes.md). Outcomes of 0.4.0 still answer their repeats. Someone who guesses the steps exactly, with their keys and amounts, can still decrypt them.

**The fix that is left** is a type of value that no command reads. **Work-round.** Let nobody read orders' keys who may not read their steps' keys.

**Cost.** About 45 more bytes for a trade's outcome, and two more hashes. **Test.** `an_outcome_shows_neither_a_balance_nor_its_length`, and `a_stored_outcome_keeps_its_form_and_a_damaged_one_is_a_conflict`, which has both forms. `an_outcome_keeps_its_replies_from_a_reader_who_guesses_its_steps` is expected to fail.
