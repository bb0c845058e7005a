# E68. A session on a suspended machine could lose more than a second's span

**Found by** reading, in the search for siblings of [B55](bug-B55-lease-outlasts-a-suspension.md), and then shown on real processes. It is older than that fix.

**How it showed.** A session's write was answered, and the cluster's machine was suspended for 3 s with its monotonic clock standing still. The next write was sent as it woke, and a rollback took both, in five runs of five.
That breaks P7. Nothing that was committed was lost, and the session was told exactly.

**Cause.** The age of a session's oldest uncommitted reply was measured by the monotonic clock alone.

**Fix.** What the wall clock gains on the monotonic one counts against the replies from before that gain (`crates/client/src/core/suspensions.rs`), also in a token that is written afterwards.
In five runs of five, the second write then waited for the first to be committed. The cluster's clock was not used, since it [stands still too](bug-B48-whole-cluster-is-suspended.md) in this case.

**Tests.** `a_session_that_ages_while_its_machine_is_suspended_is_held_back_too` and the three after it, in `crates/client/tests/core/lanes.rs`. Three failed before the fix, and the other guards against holding back too much.
The two calls that age a token, and the native client's fresh reading of the wall clock, have no test of their own.

**Cost.** A wall clock that is set forward holds that machine's sessions until their earlier replies are committed. If a disk has stalled, they are held at most `--max-loss-ms` sooner than they would have been.
Commands without a session are not held. In 24 steps of 50 ms to two days, both ways, no command failed and there was no rollback. A session's slowest command took 46 ms, and 13 ms before the fix.
A native client reads the clocks once more for each batch, which was not measured. No message or format has changed.

**What is left.** A suspension of under 10 ms is not counted, nor one that the wall clock does not show.

**An independent attempt.** A check made 153 steps of 15 ms to two days, both ways, under 108,000 operations, with no error or rollback. With long versions the independent check found [E70](bug-E70-clock-step-halts-a-session.md). The native client was not tried.
