# E260. A copy whose disk has stalled lags for as long as writes saturate the disks

**Open.** It was found by reading, while fixing [E198](bug-E198-refill-or-move-ends-late.md). Only the simulator has shown it, and nothing is lost.

**How it shows.** Writes saturate three disks that are alike. One stalls, but not for so long that the owner drops blocks that it lacks.
Ten seconds after the stall its copy still lacks what is committed. A move to that copy waits, and so does a drain that needs the move.

**Cause.** Commits go at the pace of the two fastest copies, so the third gains little on them. Writes wait for a copy only if it has been left behind, or has opened a stream that lacks commits. This one's stream stayed open.
[785](785-which-copies-writes-wait-for.md) has the likely fix, and why it is not made yet.

**Test.** The simulator's story `a_copy_whose_disk_has_stalled_catches_up_while_the_writes_go_on`. Seed 1002372 of CI's runs with every feature shows it too, after a disk was full, and `.ci/run` expects that.

**An attempt that lost.** a2778dca let a move go on once its copy had stayed within 256 KiB for four seconds. In that seed the shard then refused requests while the copy caught up.

**What to do.** Ease the load.
