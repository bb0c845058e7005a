# E53. After a clock jump of under 30 s, fresh tokens were called expired if the session TTL was shorter

**Found by** the independent check of the fix for [B31](bug-B31-resume-believes-a-clock-that-jumped.md), on real processes. It is what that fix left.

**How it showed.** With `--session-ttl 8`, a native client's monotonic clock jumped 15 s ahead. For 11 s it refused every fresh token, 22 of the 56 in the run. A gateway did the same.
After a jump of under 5 s it did not recover, since its copy of the clock was set back by only 10 ms every ten seconds. Nothing was lost or run twice.

**Cause.** A client noticed a jump of its own clock only when it seemed not to have been told the time for 30 s, whatever the TTL.

**Fix.** A live feed is confirmed many times a second, so a jump of over 0.4 s looks like a silence of that length (`crates/client/src/core/silences.rs`).

- A token is called expired only if it still is without the silences of the last 2 s of live feed, and without the lead that the client's copy had when it was last told the time. Otherwise the command waits. It does not run.
- After a silence the client asks for the time, by subscribing again on the same link. The worker answers at its next grant.
- That worker's clock may have jumped too, or the leader's. So after a gap of over 0.4 s between a worker's beats, by either clock, the leader tells it the time with its next grant. A jump then has the clock replaced at once, where that took up to 10 s.
- A copy that stays over 0.2 s ahead for 5 s is set back by the least lead that was seen. [B24](bug-B24-gateway-stays-ahead-of-the-clock.md) did that only beyond 5 s. A smaller lead counts only if the feed is live, since a worker that is out of touch may be behind.

**What failed.** The first version only allowed for each silence, for 30 s, and asked nobody. In the simulator, with `--on-crash rollback`, seed 1000288 then had a token get `TRYAGAIN` long after the last fault.

**Tests.** `a_short_jump_of_the_clock_expires_no_fresh_token_under_a_shorter_ttl` and the two after it, in `crates/server/tests/gateway/tokens.rs`, failed before the fix. The next two guard against a late refusal and a copy that is wrongly set back.
The leader's part has `a_worker_is_told_the_time_with_its_next_grant_if_either_clock_may_have_jumped`, and the worker's has `one_that_subscribes_again_is_told_the_time_once_at_the_next_grant`.

On real processes, 80 fresh tokens and an expired one were tried over the 40 s after a jump, in one run each. The expired one was always refused.

| What jumped | Jump | TTL | Fresh tokens called expired, before | After | Told to try again |
| --- | --- | --- | --- | --- | --- |
| A C client | 15 s | 8 s | 40 | 0 | 14 |
| A C client | 4.5 s | 4 s | not run | 0 | 22 |
| A gateway, whose worker restarted | 15 s | 8 s | 20 | 0 | 14 |
| A gateway, whose worker restarted | 4.5 s | 4 s | 80 | 0 | 14 |
| A whole machine | 15 s | 8 s | 20 | 0 | 0 |
| The leader's machine | 15 s | 8 s | not run | 0 | 0 |

**Cost.** A token that expired during a silence waits for its refusal while that lasts, and for 2 s more. After six pauses and restarts of 7 to 12 s, that took 2.2 s at most.
Each silence costs a client two small messages. No format has changed, and an older worker ignores the question.

**What is left.** Two other runs each refused the one token that was made at the moment of the jump, and none of the 79 after it. In one, a whole machine jumped 4.5 s under a TTL of 4 s, and the leader believed it, as [B30](bug-B30-jumped-clock-is-believed-after-restarts.md) says.
In the other, a machine's wall clock jumped 25 s along with its monotonic one. The clock was replaced, and wall clocks then judged that token, which was [B41](bug-B41-one-wall-clock-decides.md).

**An independent attempt.** A check tried 3,254 tokens under pauses and kills, and none was judged wrongly.
