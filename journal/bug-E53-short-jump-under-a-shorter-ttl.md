# E53. After a clock jump of under 30 s, fresh tokens are called expired if the session TTL is shorter

**Open.**

**Found by** the tester of the fix for [B31](bug-B31-resume-believes-a-clock-that-jumped.md), on real processes. It is what that fix left.

**How it shows.** With `--session-ttl 8`, a native client's monotonic clock jumped 15 s ahead. For 11 s it refused every fresh token, 22 of the 56 in the run. A gateway does the same in the test below.
Nothing is lost or run twice. By reading, a longer TTL is only shortened, by up to 30 s.

**Cause.** `trusts_clock` in `crates/client/src/core/subscription.rs` notices a jump of its own clock only when it seems not to have been told the time for 30 s, whatever the TTL.

**Why it is open.** No fix was run. The time is told every 10 s, so a lower limit would still miss jumps of up to 10 s, and would take a late message for a jump.
A full fix has each confirmation carry the time, which changes the protocol. Other changes near the clock had just caused worse bugs than this, and there was no time to test one well.

**Test.** `a_short_jump_of_the_clock_expires_no_fresh_token_under_a_shorter_ttl` in `crates/server/tests/gateway/tokens.rs` is expected to fail.

**What to do.** Keep `--session-ttl` at least 30 s longer than any session is idle. The default is a day.
