# B47. A gateway that woke from a suspension ran an expired token

**Found by** the independent check of the fix for [E53](bug-E53-short-jump-under-a-shorter-ttl.md), on real processes. It is older than that fix.

**How it showed.** The session TTL was 5 s. One of three machines was stopped for 8 s, with its monotonic clock standing still, as in [B21](bug-B21-suspended-leader-keeps-the-clock-behind.md). Every wall clock was right.
A debit that reached its gateway just before it woke ran, with a token that a healthy gateway had already refused. That breaks P33.
A token that the gateway gave at that moment was dated 8 s too early, and got `BADTOKEN` elsewhere. A native client resumed an expired token in the same way.

**Cause.** The process's copy of the cluster's clock was behind until it was next told the time. It doubted that copy only when a token seemed to have expired.

**Fix.** If its wall clock gains over 0.4 s on its monotonic clock between two turns, a gateway or client may have been suspended. It then asks for the time, and for three confirmations in a row (`watch_clock` in `crates/client/src/core/subscription.rs`).
One would not do, since its worker may have been suspended too, and the leader tells a worker the time just after a grant.
Until the third, a gateway runs no token and answers no `SESSION NEW`, and a native client leaves a resumed token unjudged. The wall clock only starts that wait, and never decides a token's age.

The wall clock used to be read only every 5 ms of monotonic time, which would have hidden the gap from the first commands. A gateway now reads it in each turn, and a native client at each `resume`.

**Tests.** `a_gateway_that_wakes_from_a_suspension_runs_no_expired_token_and_dates_none_too_early` and the one after it, in `crates/server/tests/gateway/tokens.rs`. Both failed before the fix.
`no_token_is_dated_by_a_clock_that_a_new_leader_may_yet_give_up` now gives three confirmations after it steps the wall clock.
The native `resume` and the fresh reading have no test of their own, and were tried only on real processes.

There, the leader's machine or another was suspended ten times, for 0.6 to 8 s. Each time the expired token got `BADTOKEN`, and a live one and a new one were good. The live one waited for 0.16 s at most.
A C client that was suspended for 4 s, with a TTL of 3 s, took an expired token in two runs of two before the fix, and in neither of two after it.

**Cost.** A wall clock that is set forward delays tokens at that machine once, by 6 ms in each of six tries. With no leader they wait until their timeout, and get `TRYAGAIN` or `INDOUBT`.
A gateway's turn reads the clocks three times where it read them once, which was not measured. No message or format has changed.

**What is left.** If no other machine ran meanwhile, nobody knows the time, which is [B48](bug-B48-whole-cluster-is-suspended.md). These are by reading:

- A suspension of under 0.4 s is not noticed, nor one that the wall clock does not show yet. The copy is then behind until it is next told the time.
- A gateway that first hears the time from a worker that has just woken is behind for as long as that worker is.
- A native client hands a session over without waiting, as in [E60](bug-E60-native-token-from-an-old-view.md). In the moment after it wakes, that token is dated too early.

**An independent attempt.** In 101 steps of clocks and suspensions, with kills, none of 12,483 writes with tokens got a wrong answer. That check also found the changed test as strict as before.
