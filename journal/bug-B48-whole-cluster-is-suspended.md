# B48. A cluster that is suspended as a whole does not count that time against tokens

**Open.**

**Found by** trying the fix for [B47](bug-B47-woken-gateway-runs-an-expired-token.md) on a cluster of one machine, on real processes. It is older than that fix.

**How it shows.** The machine was stopped for 8 s, with its monotonic clock standing still and its wall clock right. The session TTL was 5 s. A token from before the stop then ran a debit, which breaks P33. Nothing was lost or run twice.

**Cause.** The cluster's clock runs on monotonic clocks, and none of them ran. B47's fix asks the leader, whose copy stood still too.

**Why it is open.** Take two runs, with J longer than the TTL. In one, every machine is suspended for J. In the other, a moment passes, and every wall clock is set forward by J.
Each process has the same state and the same readings in both. The token has expired in the first, and is live in the second, so any answer is wrong in one of them.
Tidemark serves it, so that no step of a wall clock ends every session, as [B17](bug-B17-slow-clock-kills-tokens.md) required. To refuse it would trade this bug for that one, so no such fix was run.

**A second scene.** Two of three machines were suspended for 30 s with both their clocks, and the third's wall clock was set back by as much. With a TTL of 20 s, a token that was 39 s old ran a debit.
Only one monotonic clock had counted that time, and that looks just like the jump of [B22](bug-B22-jumping-clock-kills-tokens.md).

**Test.** `a_token_expires_while_the_whole_cluster_is_suspended`, in `crates/server/tests/gateway/tokens.rs`, is expected to fail.

**What to do.** Stop the nodes before suspending their machines. After a stop, wall clocks say how long it lasted.
