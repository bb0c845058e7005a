# B7. A token can lose three seconds, where one is promised

**How it showed.** A client that sent a command on every millisecond was never held back while a disk was frozen, and lost all three
seconds of its writes in the rollback.

**Cause.** A reply's age grew by whole milliseconds of the monotonic clock while a command ran, and of the wall clock between commands.
The two tick at different instants, so a steady client could miss every tick of both.

**Fix.** Reading a token notes the offset between the two clocks, and the next token is dated by that offset (`Basis` in `wire/token.rs`). So a token's
date less a reply's age, which is the reply's wall time, stays exactly as it was. If the clocks have come apart by more than 2 ms, as when the wall clock is set,
the wall clock dates the token. Native sessions that are resumed and handed on do the same.

**Test.** `a_reply_ages_truly_whichever_clock_ticks_while_each_command_runs` (`wire/tests/encodings.rs`).

**Cost.** Eight bytes for each command under way. The token's layout did not have to change for this.

**An independent attempt to break it.** A review of the arithmetic, with the wall clock ahead of the token, behind it and set, found nothing.
