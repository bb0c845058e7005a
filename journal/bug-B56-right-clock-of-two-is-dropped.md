# B56. Of two wall clocks, the right one was dropped, and a live token was refused

**Found by** the independent check of the fix for [B41](bug-B41-one-wall-clock-decides.md), on real processes, in five runs of five. That fix had caused it.

**How it showed.** One of three nodes was down, and another's wall clock was a minute ahead when the third made a token. The wrong clock then jumped two days. The token got `BADTOKEN` at both gateways until the first node came back. That breaks P32.

**Cause.** The token had been dated by the later clock. By the right one it had not been made yet, so that one was taken for wrong.

**Fix.** A clock is dropped only if it is also before the reading of the token's own writer (`idle_ms` in `crates/wire/src/token.rs`). The command now waits, as it does whenever two clocks disagree about a token.

**Test.** `a_wall_clock_that_dated_a_token_too_late_does_not_end_it_by_going_further_ahead` in `crates/wire/tests/encodings.rs`, which failed before the fix.

**Cost.** A token that has really expired waits too, if the earlier clock is between its two dates.

A token that the wrong machine's own gateway made in that time is still refused. Both of its dates are then too late, which is just what an expired token shows when the other clock has been set back.
