# B30. A clock that has jumped is believed if the other workers have restarted

**Fixed** by [entry 204](204-tokens-age-by-uptime.md), which removed the cluster's clock. What follows was written while it was open, after three fixes. Each of those mended the scene, and let an expired token run in another.

**How it shows.** An independent check of the fix for [B26](bug-B26-replaced-clock-comes-back.md) froze one of three nodes, moved its monotonic clock two days ahead, and restarted the other two nodes or their workers.
When the node was thawed, a token that was 20 s old got `BADTOKEN` at every gateway, for good, although every wall clock was right. That breaks P32.
The author of that fix found that the same happens if the clock that jumps is the leader's own.

**Cause.** [B22](bug-B22-jumping-clock-kills-tokens.md) and B26 both notice a jump by comparing two copies of one clock. Copies live only in memory, so after restarts there may be none to compare with.

**The first attempt.** In 4a0eccb the leader also compared the clock with its own wall clock, which outlives every restart, and replaced one that had run over 5 s ahead. That mended both of the independent check's scenes.

**Why it was undone.** The leader cannot tell that from a wall clock that has been set back, which is far more common. A second check showed two new bugs, each in three runs of three.
After the leader's wall clock went back by 7 s, one other wrong wall clock ended every live token. And after it went back by an hour, a token that had expired ran a debit, which breaks P33.

**The second attempt** used what a process can see for itself. A worker or leader noted each *step*: over 5 s on its monotonic clock between two readings in a row, which its wall clock did not bear out.
A wall clock that went back was no step. The cluster's time and each token carried the sum of the steps, and the clock was not replaced.
A token's age left the steps out only if neither the gateway's wall clock nor any worker's said that it had expired.

| Scene, on real processes, one run each | Without it | With it |
| --- | --- | --- |
| A frozen node's monotonic clock jumps 70 s, with a TTL of 60 s, and the other two restart | A live token is refused | It runs |
| The same on the leader's node | A live token is refused | It runs |
| The leader's wall clock goes back 7 s, and then another goes two days ahead | A live token is served | It is served |
| The leader's wall clock goes back an hour | An expired token is refused | It is refused |
| The *twin* of either of the first two: the node is really frozen for those 70 s, and every wall clock is set back by as much | An expired token is refused | **It runs a debit** |
| The twin on a cluster of one machine | An expired token is refused | **It runs a debit** |

So it passed both scenes that undid the first fix, but it still traded a refusal for a breach of P33. It was not kept.

**The third attempt** had each worker keep its copies of the clock in a file, with the id of the machine's boot. A later process of that boot never followed them, and used them only to contradict the leader. It took 29 lines.

| Scene, on real processes, with a TTL of 20 s | Without it (one run) | With it |
| --- | --- | --- |
| A frozen node's monotonic clock jumps 30 s, and the other two restart | A live token is refused | It runs (two runs) |
| Its twin: the node is really frozen for 30 s and its wall clock is set back by as much, while the other two are suspended with both their clocks, and then restart | An expired token is refused | **It runs a debit** (one run) |

That twin needs more faults than the second attempt's, and it already runs the debit if the two do not restart ([B48](bug-B48-whole-cluster-is-suspended.md)). But the file would widen a breach of P33 to narrow a refusal, and would not help after a reboot. It was not kept.

**What no fix can avoid.** Take two runs, in which a token is made and node X is then frozen, while the other nodes are down. Let J be longer than the TTL.

1. A moment passes, and X's monotonic clock jumps by J. The others start, and X is thawed. The token is live, so P32 says to serve it.
2. J and that moment pass, and every wall clock is set back by J. The others start, and X is thawed. The token has expired, so P33 says to refuse it.

In both, X's monotonic clock has moved by J, and every wall clock by a moment. No process ran in between, so every disk holds the same bytes.
Only the others' monotonic clocks could tell the runs apart. They cannot if those machines have rebooted in both, or if they were suspended for J in the second.
Each process then has the same state and the same inputs in both runs, and gives the same answer, which is wrong in one of them. Tidemark refuses, since a debit that should not have run is worse.

Other clocks of X do not help. It already reads `CLOCK_BOOTTIME`. That, `CLOCK_MONOTONIC` and `CLOCK_MONOTONIC_RAW` come from one counter, so they move together both when it jumps and when a process is frozen.
The first differs from the others after a sleep of the machine, but by the same amount whether that sleep was measured rightly or not.

**What that does not show.** An independent check read the argument, which at first claimed more.

- The reported scene restarts only nodes or workers. There the twin needs the other machines to have been suspended. If that is ruled out, the argument does not apply, and the third attempt mends the scene.
- It does not cover a leader whose clock jumps while it keeps running. The twin would need X to have been frozen for J, and a worker that is up meanwhile could see that it was not. No fix was tried for that case alone.

A jump of up to 5 s is believed even if other workers contradict it, and takes that much from each token's life. It looks like a short suspension of the other machines, as in [B21](bug-B21-suspended-leader-keeps-the-clock-behind.md).

**Test.** `a_clock_that_has_jumped_ages_no_token_even_if_no_worker_contradicts_it`, in `crates/coordinator/src/leader/tests/retention.rs`, failed until then.
