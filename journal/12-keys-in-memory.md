# 12. Keys in memory

**Problem.** A worker holds over two million keys and touches them at random, so a command's time is cache and TLB misses.
And nothing may pause to resize.

**Choice.** A key and its value are one allocation, behind an eight-byte slot that also holds 16 bits of hash and the number
of cache lines to prefetch. The table is extendible hashing over segments of about a thousand keys, each sorted by those 16
bits. `hashbrown` was only argued against: it rehashes everything at once, and offers neither a slot to prefetch nor a
cursor that survives growth.

**Measured** with `cargo run --release -p tidemark-store --example tidewater` on a 32-core Xeon VM. Times include parsing,
reply, redo and undo. **The machine was never idle**, and `GET` alone ranged from 118 to 304 ns with its load, so compare
only within a row or a pair. The rows below are one run at commit `be59284`, with a load average of about 300.

| ns a command | `GET` | `INCRBY` | `HINCRBY` | `HGETALL` | `SET` |
| --- | --- | --- | --- | --- | --- |
| Prefetched in batches of 32 | 210 | 204 | 433 | 452 | 673 |
| Not prefetched | 543 | 559 | 788 | 769 | 1141 |

At the quietest moment (load average 28), `GET` took 120 ns, and 298 without prefetching. The aim of 150 ns was met for
`GET` then, and has not been shown for any write.

**`SET` waits for the allocator**: for its records of a cold page to free the old value, and for an equally cold block to
hold the new. Keeping a few just-replaced entries of each size took it from 608 to 414 ns (both builds at once on one core,
where `GET` took 220 in each).

**Memory** for a player, by the growth of the process: 377 to 400 bytes for the three keys, and 73 to 81 for the place on
a board. That is about 465, against an aim of 400; the state's own bytes are 160 of it. `memory_bytes` says 347 and 73,
so it is about a tenth low, and a memory limit should leave that room.

**Not done.** Passing the hash from `hint` to `execute` would save one short hash, and a wrong hint could then corrupt data.

**Since then** [journal 47](47-where-the-memory-went.md) has found the missing tenth, and replaced the spare entries.
