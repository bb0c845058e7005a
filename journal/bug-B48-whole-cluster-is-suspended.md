# B48. A cluster that is suspended as a whole does not count that time against tokens

**A limit, and not fixed.** Since [entry 204](204-tokens-age-by-uptime.md) it is the rule: a token ages only while the cluster serves.

**Found by** trying the fix for [B47](bug-B47-woken-gateway-runs-an-expired-token.md) on a cluster of one machine, on real processes. It is older than that fix.

**How it shows.** The machine was stopped for 8 s, with its monotonic clock standing still and its wall clock right. The session TTL was 5 s. A token from before the stop then ran a debit, which breaks P33. Nothing was lost or run twice.

**Cause.** The cluster's clock runs on monotonic clocks, and none of them ran. B47's fix asks the leader, whose copy stood still too.

**Why it is open.** Take two runs, with J longer than the TTL. In one, every machine is suspended for J. In the other, a moment passes, and every wall clock is set forward by J.
Each process has the same state and the same readings in both. The token has expired in the first, and is live in the second, so any answer is wrong in one of them.
Tidemark serves it, so that no step of a wall clock ends every session, as [B17](bug-B17-slow-clock-kills-tokens.md) required. To refuse it would trade this bug for that one, so no such fix was run.

**A second scene.** Two of three machines were suspended for 30 s with both their clocks, and the third's wall clock was set back by as much. With a TTL of 20 s, a token that was 39 s old ran a debit.
Only one monotonic clock had counted that time, and that looks just like the jump of [B22](bug-B22-jumping-clock-kills-tokens.md).

**An independent check** of that proof found that it stands. It looked for any reading that differs between the two runs.

- *Another clock.* `CLOCK_BOOTTIME` counts a sleep that the kernel knows of, and is what Tidemark already reads. The proof is about a pause by a hypervisor that also holds back the guest's counter, from which all its monotonic clocks come.
- *Word that the wall clock was set,* as `TFD_TIMER_CANCEL_ON_SET` gives. The wall clock runs on that counter too. It is right after the pause only because NTP or a guest agent steps it, which is the same call as in the second run.
- *The hypervisor's word.* Some tell the guest that it was paused. Not all do, and one that does not is enough for the proof.
- *A process outside.* A client or etcd may have run meanwhile. But a cluster needs no etcd, and the holder of an idle token needs no connection, and sends the same bytes in both runs.
- *Waiting.* No later reading differs either, so to wait is to refuse the live token for ever.

The proof covers only a suspension of every machine. In the second scene one clock did run, and the twin is a jump of that clock while the other two are cut off for a moment.

**Test.** `a_token_does_not_age_while_the_whole_cluster_is_suspended`, in `crates/gateway/tests/gateway/tokens.rs`, states the rule.
