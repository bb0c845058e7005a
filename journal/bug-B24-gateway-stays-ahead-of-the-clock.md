# B24. A gateway whose copy of the cluster's clock is ahead refuses live tokens for good

**How it showed.** It came with the fix for [B17](bug-B17-slow-clock-kills-tokens.md), and was found by reading that of [B22](bug-B22-jumping-clock-kills-tokens.md). A gateway's monotonic clock jumped a day ahead, while the workers went on telling it the right time.
After 20 s it gave `BADTOKEN` for every token from before or from elsewhere, although its wall clock was right. That happens if its machine's workers restart before they reach the leader.
A native client needs no second fault, and gets as far ahead if all the cluster's machines are suspended.

**Cause.** Being told the time sets a copy back by only 10 ms, since the message may have waited. A worker that is ahead tells the leader, which replaces the clock. A gateway or client tells nobody.

**Fix.** One that has been over 5 s ahead of every time that it was told, for 5 s, drops its copy and takes what it is told. Messages that waited through a pause come all at once, so they do not cause that.

**Tests.** `a_gateway_that_alone_is_ahead_goes_back_to_the_clusters_clock` in `crates/server/tests/gateway/tokens.rs` failed before the fix. The one after it guards the paused gateway.
On real processes, one node's worker was killed as its clock jumped two days. Its gateway refused a live token from 20 s on, and with the fix accepts it after 10 s.

**Cost.** A gateway that is paused twice, and hears only old messages in between, is set back by the second pause until it is next told the time. The tokens that it makes meanwhile live for that much less.

**An independent attempt** was by reading only, and found nothing. A copy that is dropped is replaced in the same call, so the gateway is never left without one.
