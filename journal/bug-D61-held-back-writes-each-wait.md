# D61. E58's fix made a pipeline of writes and large reads crawl on a full disk

**Found by** the independent check of [E58](bug-E58-deferred-command-fails-its-neighbours.md)'s fix, on real processes. That fix caused it, and no release has it.

**How it showed.** Two shards served only reads. One pipeline on the durable port had 100 pairs of an `INCR` and a `GET` of 100 kB. Its replies came about four every 3 s, and not all after 3 s.
The fast port did the like with longer pipelines. Nothing was lost or wrong.

**Cause.** The reads' last tries now succeed, and their large replies hold back the rest of the pipeline. A command that was held back is given its whole time again. So each overdue write was sent, was deferred, and waited out a timeout of its own.

**Fix.** A write that was due when its shard's deferred batch timed out gets no more time, even if it was held back. It does not join another's batch either. It gets `TRYAGAIN`, and has not run.
The independent check's pipeline took 3.0 s in three runs of three. One of 3,000 commands took 4 to 7 s.

**Test.** `on_a_full_disk_writes_that_are_held_back_behind_large_replies_do_not_each_wait` in `crates/cli/tests/gateway/ports.rs`, which failed before the fix. With one shard it passed, so it has two.

**Cost.** Such a write is refused even if the disk has room by the time that its turn comes. By reading, a shard that has yet to defer one of the connection's batches can still add one timeout.
