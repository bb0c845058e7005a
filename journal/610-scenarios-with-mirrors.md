# 610. The libraries' scenarios with two copies and mirrors

**The problem.** The scenarios ran only with one copy, though a real cluster has two, and mirrors. Each library now takes them all on both kinds, side by side, with the same assertions.

| What differs with mirrors | Why |
| --- | --- |
| A loss kills every worker | One worker's death loses nothing, and any other worker may be its mirror by then. A new scenario kills only the owner, and demands that a session which has moved on keeps everything |
| The lease is always 8 s | With two copies a stall moves shards, and scenarios name their nodes. We began with 20 s and 60 s, which found [E184](bug-E184-long-lease-times-out-first-token.md). But when every worker died just after a change of mirror, 7 of 31 recoveries took a whole lease. We did not find out why |
| A scenario that needs a loss may be played again, up to five times | See below |

**A commit that nobody asked for.** A worker replaces a mirror that is 40 ms late, and that commits the shard's open version. With the mirror paused for 150 ms, a write outlived the kill of every worker in four runs of four, even at a checkpoint interval of 60 s.
So on a busy machine there may be nothing to lose.

| Option | Verdict |
| --- | --- |
| Accept either count of kept operations | Argued. A library that hid a loss would pass |
| A setting for the 40 ms | Argued. Only tests would want it |
| The runner writes a mark on that shard, ahead of the work to be lost | Chosen. If the mark is gone, so is all that followed it, and a failure stands. Only a mark that survives allows another play. No library touches it |
