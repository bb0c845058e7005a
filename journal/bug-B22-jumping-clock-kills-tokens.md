# B22. One machine's monotonic clock jumps ahead, and every token dies

**How it showed.** A review tried the fix for [B21](bug-B21-suspended-leader-keeps-the-clock-behind.md) on real processes. It moved one node's monotonic clock two days ahead. Within 10 s every live token got `BADTOKEN` at both
gateways, for good, although both wall clocks were right. Since [B17](bug-B17-slow-clock-kills-tokens.md) the leader's machine could do that, and since B21 any machine could.

**Cause.** When two copies of the cluster's clock differed, the later one was believed. But a copy that has jumped looks just like one that ran while the other stood still.

**Fix.** If two copies are more than 5 s apart, the leader believes neither, and replaces the clock. Older tokens are then judged as after a stop of the whole cluster, so they expire only if wall clocks say so too.
That alone left the gateway of the machine that jumped refusing tokens for 10 s. So a gateway calls no token expired while it has not been told the time for 30 s, or for 20 s after that or after a jump. The command waits, and gets `TRYAGAIN` or `INDOUBT` at its timeout.

**Tests.** `a_monotonic_clock_that_jumps_ahead_ages_no_token_on_other_machines` in `worker/subscribers.rs`, and `a_gateway_calls_no_token_expired_just_after_the_clusters_clock_has_jumped` in `crates/server/tests/gateway/tokens.rs`. Both failed before the fix.
B21's test of the leader now expects the replacement, where it expected the worker's reading.

**Cost.** An expired token can get `TRYAGAIN` for those 20 s, and while the leader has been away for over 30 s. A leader that is paused for 5 s may replace a sound clock.
After a replacement, a gateway whose wall clock is behind accepts older tokens for too long, which runs nothing twice.

**Limits.** The promises assume that clocks run at about the same rate. One that runs fast by less than a half still shortens tokens' lives in proportion. The shards of the machine that jumped let their receipts expire, as they did before B17,
so a `RETRY` of an earlier write there can get `BADTOKEN`. It never runs twice. A native client whose own monotonic clock jumped called
others' tokens expired, which is now fixed as [B31](bug-B31-resume-believes-a-clock-that-jumped.md). In a cluster of one machine, nothing can tell a jump from time that has passed.
None of these breaks a promise. Only P1, P2, P3 and P19 are promised whatever the clocks say, and each case ends in a refusal or a late expiry, with nothing lost or run twice. P25 allows a `RETRY` to get `BADTOKEN`.
An expired token that gets `TRYAGAIN` runs nothing, and gets `BADTOKEN` once the gateway knows the time.

**An independent attempt to break it.** By reading, it tried a change of leader during a jump, late messages, and a token that outlives its receipts or its cut. Stamps and cuts refuse that one without any clock.
Across two clocks a token expires only if the gateways' wall clocks say so, which is never earlier than before B17. It found [B24](bug-B24-gateway-stays-ahead-of-the-clock.md), and showed it by running a gateway alone.
It left one case, which is now fixed as [B26](bug-B26-replaced-clock-comes-back.md): a worker that has jumped, and was cut off while the clock was replaced, brings the old clock back, and so ends the tokens that the old one dated.
