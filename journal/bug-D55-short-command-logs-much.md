# D55. A short command that logged much overran a nearly full disk

**Found by** an independent check of the promises, on real processes. It is what [D2a](bug-D2a-log-fills-the-disk.md) and [D2b](bug-D2b-large-write-leaves-shard-read-only.md) left.

**How it showed.** Four lists had filled a disk of 64 MiB. `RENAME` of each caused a rollback with no fault, and left under a megabyte free, so that even `DEL` and `FLUSHALL` were refused.
`COPY` caused a rollback on a disk that was still healthy. After `ZREMRANGEBYRANK` of three quarters of each of four sorted sets, no snapshot fitted, and writes never resumed.

**Cause.** A request that may add data was charged only its own size, and any other was charged nothing. But `RENAME`, `COPY` and the `…STORE` commands log a whole value, `LREM` up to half of one,
and a removal by rank logs the members that go or those that stay. A write's reply is logged too, in its receipt.

**Fix.** What a request writes beyond twice its size and 256 bytes is its *excess*. For one that adds no data, only 2 KiB of its size counts, since a stream of large `SREM`s also filled the disk. A reply counts if it is over 256 KiB. Once the request has run, the excess is held to an allowance (`worker/copies/space.rs`), which a worker's shards share.
A request that passes it is undone and deferred. Several commands in one request are refused as too much, so that a gateway sends them singly.

- A request that may add data gets its worker's share of the room outside the reserve.
- Any other may borrow from the reserve, if a snapshot of its shard, and any that is under way, still fits afterwards. That snapshot pays the loan back, and the next shard then has its turn.
- While no snapshot is under way and the log is written, a removal with up to 256 KiB of excess runs if it frees as much. Where no snapshot of the shard fits anyway, so does one that frees four times its excess.
- No loan takes the last 1.5 MiB, and `FLUSHALL` and a `DEL` of a few keys have no excess.
- Once removals have nearly spent the reserve, any shard with 64 KB to gain is due for a snapshot.

A snapshot also begins only if it leaves room for what its worker has logged and not yet written.

**Tests.** In `crates/server/src/worker/tests/logs.rs`: `a_short_command_that_logs_much_waits_for_room_and_leaves_some_for_deletions` and `trimming_every_shard_of_a_full_disk_lets_writes_resume`.
Both fail without the allowance. `a_stream_of_removals_that_name_their_members_does_not_outrun_compaction` was written after the fix. `a_short_command_that_logs_much_runs_where_there_is_room` and `members_can_be_popped_on_a_disk_that_has_no_room_for_a_snapshot` guard plain use.

**Cost.** Such a command gets `TRYAGAIN` on a disk that is short, even one that `status` calls healthy, and the sooner the more workers write to it. Each attempt does the work and undoes it, so one that is under way at the deadline makes the reply `INDOUBT`.
A native client's request of several commands gets "too much for one request" instead. Each write pays a few subtractions, which were not measured.

**What failed.** The next snapshot was first bounded by the shard's memory alone. That overstates it by almost half for a sorted set, and refused the removal of half of one, which did fit.
And at first every removal needed a loan. On real processes, a disk that the data had filled then refused `SPOP` and `ZPOPMIN` of 100 KB, though a snapshot fitted.

**What it does not cover.** A worker knows the free space as of its last look, and knows nothing of another worker's snapshot but the room that it has taken so far.
Requests with no excess, such as a short `SREM`, are still not held back. A stream of removals can still stall: see [D59](bug-D59-stream-of-removals-stalls.md).

**An independent attempt to break it** found [D64](bug-D64-full-disk-refuses-long-del.md) and [D66](bug-D66-one-command-gets-only-a-share.md), whose fixes widen the rules above.
