# B18. With over 256 recovery cuts, a wrong clock forgets the oldest too soon

**Open.**

**How it shows.** The cluster keeps the cuts of over 256 rollbacks, and the leader's clock is wrong by about `--session-ttl` or more, either way. It forgets all but the
latest 256 at once. A live session with uncommitted work from before those then gets `BADTOKEN`, where it should be told what it kept.

**Cause.** A leader times a cut on its monotonic clock, from when it took the lead. So that cuts cannot pile up while leaders keep changing, it believes the wall
clock past 256 of them (`coordinator/leader/retention.rs`).

**What would fix it.** Store how long leaders have watched each cut, so that the next goes on from there. That was not built. Dropping the wall clock alone would let
the view and the store grow without bound in a cluster whose leaders never last a day.

**Test.** `a_wrong_clock_forgets_no_cut_early_however_many_there_are`, in that file, is expected to fail. It shows the cut forgotten. What the session then gets was
found by reading.
