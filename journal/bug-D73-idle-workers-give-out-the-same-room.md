# D73. Large writes to several idle workers at once can overrun their disk

**Open.** A tester of the operator's guide found it on real processes, along with [D72](bug-D72-transaction-of-copies-overruns-the-disk.md). It is older than the fix for D66.

**How it shows.** Eight workers have 92 MiB free. One pipeline has eight `COPY`s of 2 MiB for each. Most are answered, the disk cannot take them, and there is a rollback. Nothing committed is lost, and `FLUSHALL` works afterwards.

**Cause.** The sizes of the files were traced in two runs. The first workers wrote their logs and began snapshots, which together took most of the disk within 0.3 s. The last workers then still logged 8 MiB each.
A worker gives out room by its last word of the free space, which is old if it has been idle. And it knows nothing of what the others have yet to write.

**What was tried.** With the fix for D72, the pipeline still caused a rollback in 4 runs of 4. These were argued, and not built.

| Option | Verdict |
| --- | --- |
| Defer a large write until the free space has been measured again | It delays large writes on every disk, and still misses the others' snapshots |
| Have a disk's workers claim room from one account | It should work. With two copies the writers are on several machines, so it changes the protocol |

**Test.** `an_idle_worker_does_not_give_out_room_that_the_others_have_just_taken` in `crates/server/src/worker/tests/logs.rs` is expected to fail.

**What to do.** Size the disk for the data that such a burst adds, as [the guide](../docs/operations.md#how-large-a-disk-must-be) says.
