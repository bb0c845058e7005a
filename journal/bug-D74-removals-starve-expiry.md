# D74. On a tight disk, a stream of removals kept expiry from running

**Found by** an independent check of the fix for [D70](bug-D70-expiry-fills-the-disk.md) and [D71](bug-D71-deletions-fill-the-disk.md), on real processes. That fix caused it. In the independent check's case 539d363 healed.

**How it showed.** Values of 1 KB with one deadline filled a disk of 64 MiB, in 16 shards. Eight clients kept sending `EXPIRE` for 200 other keys.
In 45 s after the deadline not one key was deleted, with one worker or with two. The shards never shrank, the clients used up the disk, and writes never resumed.
That script is not the independent check's, which was lost. Under it 539d363 filled the disk too, as in D70.

**Cause.** Expiry ran only while half of the throttle's burst was unused, and the clients used all of it. Their removals, such as `EXPIRE`, need not make a shard any smaller.

**Fix.** Expiry is sure of half of the throttle (`expiry_at` in `worker/copies/space.rs`). What it logs is still charged to the throttle, so the clients slow down by as much. No charge delays them by more than half a second, so beside very large removals the two together can log half as much again as before. With no clients it has the whole rate, as before.

**Test.** `expiry_and_a_stream_of_removals_share_the_throttle` in `crates/server/src/worker/tests/logs.rs`. Without the fix no key expires. It also requires that the clients have their turns.
On real processes both cases then healed within 5 s of the deadline, in 6 runs of 6, with no error and no rollback.
The case with two workers was then run 33 times more, on a machine that was heavily overloaded. It healed in 31. In the other two, expiry ran, but the disk filled and there was a rollback.
See [D73](bug-D73-idle-workers-give-out-the-same-room.md).

**Cost.** While keys are due on such a disk, the clients' removals have half of the throttle, and not all of it. No format changes.

**What it does not cover.** Expiry still does not use the last 1.25 MiB. If no snapshot fits and short removals use up the rest before the keys are due, the keys stay, as D71 says.
