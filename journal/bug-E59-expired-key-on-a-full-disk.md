# E59. On a full disk, a read that meets an expired key is refused

**Open.** The independent check of the promises found it on real processes, along with [E58](bug-E58-deferred-command-fails-its-neighbours.md). 253b789 does the same.

**How it shows.** A shard serves only reads, and one of its keys passes its deadline. `GET` of that key gets `TRYAGAIN` until the disk has room. So does `KEYS`, or a page of `SCAN`, that would match the key, so a whole scan cannot end. That breaks P57.
On the session port the error halts the session, and the reads that travel in one request with it fail too. `DBSIZE` counts the key meanwhile. Nothing is lost.

**Cause.** A key that has been seen to be gone must never come back, even under a clock that is behind. So the read logs the key's deletion, and this shard can log nothing.

**What was tried.** Two fixes were built, and run on real processes. Another file filled the disk, wholly or to within 600 KiB. A `GET` met an expired key, and its session waited for the commit.
The cluster was then killed, and started with room on the disk and with its clock an hour behind. Each case was run once.

| Fix | With 600 KiB free | With nothing free |
| --- | --- | --- |
| Answer that the key is gone, and log nothing | The nil was committed, and after the restart the key was back | The same |
| Let the read log its deletion in the disk's last megabyte | The nil was committed, and the key stayed gone | The read caused a rollback, and after the restart the key was back |

The first gives a wrong answer, and so would a `SCAN` that left the key out. The second could be limited to disks that seem to have some room left. But whatever fills a disk seldom stops within its last megabyte,
and if it takes the rest before the block is written, a mere read causes a rollback. A refusal is better than either, so both were taken out.

**Why it is open.** An answer needs a durable record somewhere other than this disk. These were argued, and not built.

| Option | Verdict |
| --- | --- |
| Have `SCAN` and `KEYS` list the key | They would name a key past its deadline, which breaks P43 |
| Delete it in memory, and log that later | The version cannot commit, so it stalls the cut and is rolled back |
| Record a floor on the shard's clock in the coordinator's store, before answering | It should work, since reads still commit. It changes the store's format and the protocol, and every load, move, backup and rewind must honour the floor |

**Test.** `on_a_full_disk_keys_are_listed_though_one_has_expired` in `crates/cli/tests/gateway/ports.rs` is expected to fail.

**What to do.** Free some space, or drain the node.
