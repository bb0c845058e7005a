# E159. `LREM` and `SPOP` within the stated bounds are refused as too much work

The independent check of data types found it on 3dcb6e1e.

**How it shows.** LREM of two elements and SPOP of 400,000 are refused as too much work.

docs/commands.md, Too much work: one command can "Add, remove or copy elements" up to about 1,000,000. LREM "Logs every element between the change and the nearer end of the list".

Trigger: plain use of large values. The two elements are the first and the last of a list of 2,000,000.

**Cause.** `lrem` (crates/store/src/commands/lists.rs) rewrites everything between its first match and its last. `spop` (sets.rs) prices a member at 760 units, where the table allows 300.

**Fix.** `LREM` leaves the longest run of other elements in place. A very large `SPOP` draws from one stretch of its table ([470](470-charging-in-the-primitives.md)). `XAUTOCLAIM`, which missed its bound too, makes three searches fewer for each entry.

**Test.** `E159_commands_within_the_stated_bounds_are_too_much_work.py` in `tests/bugs/cases`. Also `commands_within_the_documented_bounds_are_not_too_much_work` and `seventy_thousand_entries_can_be_claimed_at_once`.
