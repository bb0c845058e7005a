# B15. A command that was shed after only its first bytes was taken for a data command

**How it showed.** It came with the fix for [B5b](bug-B5b-outage-stops-reading.md), and a review found it. When a thread holds too much input, all of one connection's is shed, and that may end
in the middle of a command. Half a `MULTI` was refused as data, so the transaction's commands then ran one by one. Half an `EXEC` left the connection in its transaction.
Half a `SESSION DO` got `TRYAGAIN`, though an earlier attempt might have run.

**Cause.** The kind of a shed command was judged from the arguments that had arrived, even if there were none.

**Fix.** A command is shed before it is whole only once it holds 64 KiB. A shorter one stays, within its connection's uncounted allowance.

**Test.** `a_short_command_that_has_arrived_in_part_is_not_taken_for_another_kind` in `crates/server/tests/gateway/intake.rs`. Without the fix, its `DEBIT` reaches the worker alone.

**Cost.** None.

**An independent attempt to break it** was by reading, and found nothing. A command that is under 64 KiB is now shed only when it is whole.
