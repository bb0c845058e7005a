# D73. Large writes to several idle workers at once can overrun their disk

**Fixed.** An independent check of the operator's guide found it on real processes, along with [D72](bug-D72-transaction-of-copies-overruns-the-disk.md). It is older than the fix for D66.

**How it shows.** Eight workers have 92 MiB free. One pipeline has eight `COPY`s of 2 MiB for each. Most are answered, the disk cannot take them, and there is a rollback. Nothing committed is lost, and `FLUSHALL` works afterwards.

**Cause.** The sizes of the files were traced in two runs. The first workers wrote their logs and began snapshots, which together took most of the disk within 0.3 s. The last workers then still logged 8 MiB each.
A worker gives out room by its last word of the free space, which is old if it has been idle. And it knows nothing of what the others have yet to write.

**What was tried.** With the fix for D72, the pipeline still caused a rollback in 4 runs of 4. Two changes were then built, and run on real processes.
Each of eight workers had a connection of its own, which sent eight `COPY`s of 2 MiB, or 48 of 512 KiB. The connections began together, or 20 or 100 ms apart.

| Option | Runs with a rollback | Verdict |
| --- | --- | --- |
| Neither | 9 of 16 | |
| Defer a write that logs over 256 KiB more than its size, while the word of the free space is over 100 ms old | 7 of 16 | Taken out. A fresh word still misses what the others' snapshots have yet to write |
| Halve each worker's share of the room | 0 of 16 | Kept. Sixteen more runs, with longer bursts, smaller values or a smaller disk, had no rollback either |
| Both | 0 of 16 | No better than the second alone |
| Have a disk's workers claim room from one account | Not built | It should work. With two copies the writers are on several machines, so it changes the protocol |

**What was kept.** What a worker adds is logged, and then written again by a snapshot, and all the workers may take one at once. So a share is now the room divided by twice the number of writers.
A lone writer's was that already. The change can only defer a request. `a_workers_share_of_the_disk_leaves_room_for_a_snapshot_of_what_it_adds` in `crates/server/src/worker/tests/logs.rs` fails without it.

**Cost.** On a tight disk with several writers, fewer such commands run before the rest time out: about 28 of the 64, against about 42, of which some were rolled back.
One request may still log about its shard's size, where [D66](bug-D66-one-command-gets-only-a-share.md) allows it. Otherwise it needs twice the room that it did. No format changes.

**A second cause, now fixed.** With the halved share, the bursts alone caused no rollback in 13 runs. Beside four sessions that write to every shard in turn, they caused one in 7 runs of 36 (a 112 MiB disk, eight workers, a busy machine).
The snapshots took the disk to its last megabyte, so one block could not be written, and every shard depended on it. Only a commit lets a finished snapshot replace its log, so no room ever came back.

| Option | Verdict |
| --- | --- |
| Delete a finished snapshot whose end is not committed | Not built. A deposed owner might delete one that its successor has pruned the log for, and lose committed data |
| Have a disk's snapshots take turns | Not built. It needs a lock between processes, and a way for a copy to say "later" |
| On a short disk, finish a snapshot only once its end is committed, and abandon it if commits stop for 0.7 s | Kept: 0 rollbacks in 48 runs. An unfinished snapshot is safe to delete. The two halves were not measured apart |

It costs a short disk one commit between snapshots, and nothing elsewhere. `a_snapshot_gives_its_room_back_to_a_short_disk_while_nothing_is_committed` fails without it.

**The last cause.** A worker gave out room by a word that might be a second old. With under 2 GiB free, a request that logs over 256 KiB more than its size now waits for a word that comes after it (`copies/inquiry.rs`).
That is the option which was taken out above, where the other two causes hid what it does.

| A file fills the disk, and 0.1 s later an idle worker gets a `COPY` of 3 MiB; six runs | Before | After |
| --- | --- | --- |
| Answered, with no room for it | 6 | 0 |
| With room, the first such `COPY` in a second took | 8 to 12 ms | 17 to 35 ms |

The word is renewed every 50 ms while such requests keep coming, and a copy that is silent for a second is not waited for. Room is still not claimed. Another program that fills the disk between a reply and its write costs a rollback, as any failed disk does.

**Perhaps the same cause.** In 2 of 33 runs of [D74](bug-D74-removals-starve-expiry.md)'s case with two workers, expiry and a stream of `EXPIRE`s filled the disk, and there was a rollback.
In the run that was watched, 4.5 MiB went within a second, and every shard then served only reads until the run ended 14 s later. Two snapshots at once would explain it, but the files were not traced, and no test shows it yet. It is listed with [D59](bug-D59-stream-of-removals-stalls.md).
Both were among 17 runs of a debug build with the halved share. A release build without it had none in 16. The share is nil either way once a disk is at its reserve. 539d363 filled the disk in its one run of that case.

**Test.** `an_idle_worker_does_not_give_out_room_that_the_others_have_just_taken` in `crates/worker/src/tests/logs.rs`. The test of a worker's share now lets its first `COPY` wait, with the same bounds.
