# D5. A fixed timeout takes a working disk for a stalled one

**How it showed.** On a disk of 12 MB/s, the snapshot of one 60 MB value caused a rollback every few seconds, a successor gave up a tail that its disk was writing, and a clean stop left in the middle
of a block. With two copies, a quiet node was evicted because its blocks queued behind others', or because two keepers had been killed and were reading their files.

**Cause.** Eviction, adoption and stopping each ran a timer from the shard's own last persisted block. The only excuse was the size of the worker's own unpersisted log.

**Fix.** `DiskProgress` watches a worker's calls to its disk, in steps of 1 MiB. A keeper answers each probe and each repeated `Open` at once with when its disk last made progress, and the owner
moves the shard's one clock, which all three timers read, up to the time when enough copies had. The same keeps a busy copy from being shown as failed, or left out of a snapshot that it alone wants.
[The design](../crates/log/src/fs/progress.rs) has the rules.

**Rejected.** A plain count of bytes would let probes, scrubs, a load that keeps failing, or another shard's writes hide a call that hangs, for ever. Counting only the return of the oldest call needs no list of such cases.
Any return at all would excuse a disk that takes seconds over each small write, so it takes 1 MiB.

**Tests.** `sim::tests::busy_disks` has a story for each of the five cases, which fails with `time a disk` planted, and one in which a disk stalls in a long write and is evicted on time. `fs::progress` tests the rule.

**Cost.** One short lock before and after each call, on the disk threads. One more small message a second for each copy that is on a busy disk, which is a new kind of ack. A disk that is slow but moves 256 KiB a second for a worker
is no longer evicted, so commits wait for it. The allowance for a burst stays, since no progress shows in a long sync. A worker sees only its own calls, and not those of others that share its disk.

**An independent attempt.** With real processes, one shard's syncs were made to hang, to fail, and to take 6 s, while another shard of the same worker went on with large writes. It was evicted after 4.0 to 4.7 s each time.
The simulator's long writes change no story that does not ask for them. Several workers on one slow disk were not tried.
