# B37. `acknowledge` on a resumed session denied a rollback that its client had not heard of

**Found by** reading.

**How it showed.** In a test, a Rust session was told of a rollback, and was handed to a client whose view lagged. `acknowledge` there failed as *invalid*, and said that the session had not been rolled back to that world-line.
The loss was not accepted, so nothing ran past it.

**Cause.** If the session had not been told of the loss itself, `acknowledge` judged it by the view as it stood. A gateway confirms its view first.

**Fix.** If the view has not fenced that world-line, the call waits for a confirmation, and then judges by the driver that got it. If its time runs out first, it is *unavailable*. It now heeds `within`, which used to pass on to the next call.
C, C++ and C# acknowledge only a loss that their own session was told of, so they never wait here.

**Test.** `a_rollback_that_an_earlier_holder_was_told_of_is_not_denied_by_a_lagging_view` in `crates/client/tests/sessions.rs`. It failed before the fix. It also checks that naming a later world-line accepts nothing.

**Cost.** Such a call takes a round trip to the leader, and waits in an outage. A repeat, or a loss that the session was told of, does not.

**An independent attempt.** On real processes, acc411f denied the rollback in eight runs of nine, and this build in none of five.
