# 15. The log is a hash chain, read backward

**Problem.** Four things leave bytes in a log that must never be recovered: a rollback, a torn write, a deposed owner
that wakes up, and a retry after a failed fsync. All four can happen while the copy concerned is down.

**Options.** All were argued; only the last was built.

1. *Truncate on rollback*, as Raft does. Every copy must durably act on every rollback, in order, before it takes new
   blocks, and a mistaken truncation destroys committed data.
2. *A series of files for each owner and world-line*, as the starting design had it. Nothing is truncated, but recovery
   needs every old recovery cut to know where each series stops being true.
3. *A hash chain.* Each block names the position before it, and the cut names the committed position. Recovery indexes
   every intact block and walks backward. The four kinds of rubbish are not ancestors, and need no code.

**Choice.** The chain. An old or damaged disk is one on which the walk is stranded. A record's header is salted with
its file and offset, so a reader can step over damage to the next sector, and harm to an undone block costs nothing.

- After a failed write or fsync the file is never written again, and the owner resends from memory.
- A restarted copy syncs what it finds and reads it past the page cache, which may hold pages that Linux never wrote.
- An I/O error while reading is never taken for damage: it may pass. One that does not pass keeps the copy failed
  until it is discarded.

**Cost.** A cold load reads its files twice, to index and to apply: 556 to 788 MB/s of log for 128 shards at once (six
runs of the command in entry 17). A copy that is already running has its index, and reads once. xxh3-64 guards against
accidents, not against someone who can write to the disk.

**A wrong guess.** Checking each payload's hash and each block's `prev` seemed enough on receipt. A property test changed
one byte of a job and turned `Block` into a valid `BeginSnapshot`; the copy acknowledged its number, and the owner counted
a block that was on no disk. Jobs now carry a check over all their fields, and the test tries every value of every byte.
