# B30. A clock that has jumped is believed if the other workers have restarted

**Open, after a fix that was undone.**

**How it shows.** A tester of the fix for [B26](bug-B26-replaced-clock-comes-back.md) froze one of three nodes, moved its monotonic clock two days ahead, and restarted the other two nodes or their workers.
When the node was thawed, a token that was 20 s old got `BADTOKEN` at every gateway, for good, although every wall clock was right. That breaks P32.
The author of that fix found that the same happens if the clock that jumps is the leader's own.

**Cause.** [B22](bug-B22-jumping-clock-kills-tokens.md) and B26 both notice a jump by comparing two copies of one clock. Copies live only in memory, so after restarts there may be none to compare with.

**What was built.** In 4a0eccb the leader also compared the clock with its own wall clock, which outlives every restart, and replaced one that had run over 5 s ahead. That mended both of the tester's scenes.

**Why it was undone.** The leader cannot tell that from a wall clock that has been set back, which is far more common. A second tester showed two new bugs, each in three runs of three.
After the leader's wall clock went back by 7 s, one other wrong wall clock ended every live token. And after it went back by an hour, a token that had expired ran a debit, which breaks P33.

**What is left to try.** A replacement could remember the old clock and the step, so that the old clock still has a say about its own tokens.
Having a worker drop a copy that its own wall clock does not bear out would not do, since a deposed leader on the same machine can tell it the same time again.

**Test.** `a_clock_that_has_jumped_ages_no_token_even_if_no_worker_contradicts_it`, in `coordinator/leader/tests/retention.rs`, is expected to fail.
