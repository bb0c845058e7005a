# E35. Closing thousands of links was long work that was not announced

**How it showed.** 14,000 native clients asked for a confirmation while the leader was paused, and then all hung up. The worker took one turn of 70 ms after another, and [announced](bug-E17-spinning-worker.md) none.
It was not killed. But that time grows with the links and with the beats that are unanswered, so a larger crowd could have had it killed.

**Cause.** Each link that closes is searched for among all the waiting questions.

**Fix.** The search is announced, so such a turn has its 3 s again. It costs nothing.

**Test.** `closing_thousands_of_links_that_await_a_confirmation_is_announced` in `crates/server/src/worker/tests/long_turns.rs` failed before the fix.

**An independent attempt,** by reading and by running its test again, found nothing. The search is announced before it is made, and it is still quadratic.
