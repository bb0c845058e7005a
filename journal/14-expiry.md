# 14. Expiry: one alarm a key, allowed to ring early

**Problem.** Millions of keys may have short deadlines, each pushed back by every write. Expired keys must go promptly,
in bounded memory, and the same way after a replay.

**Options.** Only the last was built and measured.

- *Sample at random, as Redis does.* It leaves a share of dead keys, and cannot say when there is next work.
- *A heap or wheel that ignores stale entries.* Memory grows with the write rate times the time to live.
- *An exact ordered index.* Every refresh removes a cold entry from it.
- *An ordered index whose alarm may be earlier than the deadline.* A later deadline leaves the alarm alone. When it
  rings early it is set again. Memory is one alarm for each key, and the index changes once for each time to live.

**An expiry is a logged delete, even when a read finds it.** Otherwise a shard that restarts on a machine with a slower
clock would bring back a key that a client had seen gone. So any command can produce redo. If no alarm is due, commands
skip the check altogether.

**Measured** with `cargo run --release -p tidemark-store --example tidewater` on a 32-core Xeon VM, two
runs, **both heavily loaded by other work**. Expiring a key, with its redo and undo, took 372 and 357 ns: over two million
a second on a thread. `SET … EX` took 991 and 1077 ns against 673 and 641 for a plain `SET`. Over a third of those were a
key's first deadline, which adds the alarm, and in the benchmark all fall in one millisecond, the worst order for the index.

**What it costs.** Sixteen bytes in an expiring entry and about 32 in the index. `next_expiry` can be early, never late.
