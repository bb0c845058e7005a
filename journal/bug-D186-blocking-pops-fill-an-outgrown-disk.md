# D186. Draining a queue with blocking pops fills an outgrown disk

An independent check of the fix for [B123](bug-B123-pushed-back-element-outlives-flushall-and.md) found it. It is a regression: the same queue drained before that fix.

- **Promise:** a shard that has outgrown its disk is `serving only reads and deletions`, "until you delete keys or give it room" (operations, Size the machines).
- **Trigger:** another file leaves 7 MiB free beside a list of 120,000 jobs of 100 bytes. Consumers take them with `BLPOP`.
- **How it shows:** after about 33,000 jobs the disk has no room at all, and every shard on it serves only reads. The pops hang, and even `FLUSHALL` gets `INDOUBT`.
  `LPOP` drains the same queue, and writes resume. So does `BLPOP` if the queue itself used up the room, since a snapshot then still fits.
- **Cause:** each blocking pop now logs a loan and its deadline (crates/store/src/commands/put_back.rs:108, crates/store/src/db/loans.rs:88), and then a second request that ends it (put_back.rs:117).
  That came to about 190 bytes for each job, which is more than the pop takes out of the next snapshot. Such removals are throttled and never stopped, "since only a smaller shard may make a snapshot fit"
  (crates/worker/src/copies/space.rs:12), so they run the disk out. Unlike in [D59](bug-D59-stream-of-removals-stalls.md), one shard is enough, and the last room for `FLUSHALL` goes too.
- **Repeated:** 3 of 3, with two sizes. The earlier build drained the queue in 2 of 2 whole runs.

**Fix.** The end of a disk is now kept for the commands that can free it (`leaves_way_out` in `worker/src/copies/space.rs`). Any other write is undone, and waits.

| Free space | What still runs |
| --- | --- |
| Under 1.75 MiB | `DEL`, `UNLINK`, and a removal that frees four times what it logs. No chain begins |
| Under 1.125 MiB | A flush, and such a removal if it frees a quarter of its shard |

In the case `FLUSHALL` now works, and nothing is rolled back. Loans are still logged, since B123 needs that.

**What is left.** That queue still does not drain by `BLPOP`: the pops wait after about 29,000 jobs, until keys are deleted or the disk has more room. That is now part of D59. A deletion that travels in one request with a write that waits, waits too.

**Tests.** `streams_of_small_pops_and_then_of_small_deletions_leave_room_for_a_flush` in the worker, and `D186_blocking_pops_fill_an_outgrown_disk.py` in `tests/bugs/cases`.
