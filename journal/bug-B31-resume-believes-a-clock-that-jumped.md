# B31. A native client whose clock had jumped called fresh tokens expired

**Found by** an independent check of the native clients, on real processes. The entry of [B22](bug-B22-jumping-clock-kills-tokens.md) had admitted it as a limit.

**How it showed.** A game server's monotonic clock jumped two days ahead. For 9 s it refused every token that another server had just made, as idle for longer than the session TTL. Nothing was lost or run twice.

**Cause.** A gateway calls a token expired only while it trusts its copy of the cluster's clock. The native client had its view confirmed, and then believed the clock in any case.

**Fix.** It asks for confirmations until the token is good or the clock is trusted (`judge_token` in `crates/client/src/api/session.rs`). If the call's time runs out first, it is *unavailable*, and the session can try again.

**Test.** `a_token_is_not_called_expired_by_a_clock_that_has_just_jumped` in `crates/client/tests/sessions.rs`. It failed before the fix. The independent check's case now refuses none of its 30 tokens.
That case uses the C function, which since [E46](bug-E46-resume-blocks.md) leaves such a token to the session's first call. So only the test shows this fix.

**Cost.** As at a gateway, a token that really has expired may wait 20 s for its refusal after a jump, or for as long as the client is not told the time. Each such call keeps one confirmation under way.

**An independent attempt.** After a jump of two days, an independent check had none of 56 fresh tokens refused, though calls waited for up to 18.5 s. With a time to live of 8 s and a jump of 15 s, some still were.

**An independent attempt.** A check found that a short jump still went unnoticed, which is now fixed as [E53](bug-E53-short-jump-under-a-shorter-ttl.md). The independent check also found that the new loop had no pause:
18 to 48 waiting sessions took 7 to 14 s of the client's processor time in 20 s. It now sleeps for 50 ms between confirmations, so such a call may end that much later. The test above counts the confirmations, and failed without the pause.
In the independent check's case, a jump of two days with a TTL of 8 s, the client now took 2.0 s of processor time, and refused no fresh token as expired (one run).
