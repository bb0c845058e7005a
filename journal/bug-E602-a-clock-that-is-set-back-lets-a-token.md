# E602. A clock that is set back lets a token lose more than a second

**Fixed.** An independent tester of sessions found it in 0.4.0.

- **How it showed.** The wall clock went back 3 s while commits were stalled. One rollback then took two answered operations that were 2.5 s apart.
- **Cause.** A token's replies age by the wall clock, so they missed the step, and the send rule let the session go on.
- **Fix.** A gateway or a native client notes each backward step with the stamp of that moment, and adds the step to the replies in any token whose stamp is no newer. All three readers of tokens now go through `Core::read_token`.
  Counting only a token from the future as old was rejected, since a step of 2 s after 2.5 s leaves the token in the past. So was judging by the token's time, which a step of hours makes ambiguous for hours.
- **Cost.** After a step, a token from before it may wait for its commit.
- **What it leaves.** A process that began after the step has not seen it. That token has moved between gateways, where the promise assumes that clocks agree.
- **Test.** `a_token_from_before_the_wall_clock_was_set_back_is_no_younger_than_it_is`. On real processes, the case of E602.
