# The numbers and times of cuts

Readers name a cut by its number or its time. Each could come to name another cut (B654, B656). Entries of format 1 had to stay as they are: an earlier leader takes an entry that it cannot decode for damage, and would go on past a mark.

**Numbers,** after the store has lost its end.

| Option | Why not, or why |
| --- | --- |
| A cursor of a number and a time | Every ledger would have to change, and those that did not would stay wrong |
| Jump past the highest number | A promotion could put its mark in the hole, where no leader looks |
| Keep the highest number on the leader's record | One more write to etcd, and one more step for every client, each second for ever |
| **Each archiver keeps it in a file, and the leader fills the lost numbers with gaps** | Chosen. A mark still competes for the very next number |

The file is not synced, and is half a second behind, so one more gap follows the last lost number.

**Times,** after a wrong clock. The first idea was to let a cut's time gain no more than the monotonic clock. But a node that starts a year ahead looks just like one that was off for a year, and the same holds for a clock that is behind. Nothing shows which leader was wrong.
So each cut keeps its own leader's time, and where that goes back by over ten seconds the leader first writes an empty object under `setbacks/`. A search takes each stretch by itself, and prefers the latest that has a cut near its time. Periods, by which objects are pruned, go on by the count of entries until the clock catches up.

An earlier release ignores `setbacks/`. Its search by time is then unreliable, as it was after any such clock.

Only the chosen designs were built.
