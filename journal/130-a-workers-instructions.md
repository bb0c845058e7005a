# 130. A worker's waits and instructions

This was written for e20c5aa. [Journal 207](207-merging-the-worker.md) says which parts of it are in the product.

**Problem.** A request took a worker about 550 ns, and the profile was flat ([journal 61](61-the-tail.md)). Part of that is waiting for memory, since a shard fits in no cache, and part is
many small steps around a command that is itself short.

This entry was written afterwards, from the commits. The figures of the single steps were not kept, so it has only their sum, which is in journal 134 of e20c5aa.

**The waits** (`1e53426`).

- Each request's first prefetch was made as it was parsed, and the rest by a small state machine for each request. A prefetch holds up the processor until its address is translated, and only those that are close together are translated
  together. So each stage is now a short loop of its own over the whole batch: buckets, then entries, then a sorted set's member, and then its tree a level at a time.
- The command then searched again for the key and the member that the prefetch had just found. Now each stage leaves what it found in the request's `Hint`, and the command only checks that place.
  A stale hint costs a search and never changes an answer.
- Requests of a batch belong to different sessions, so their order is free. They now run grouped by command, which the branch predictor can follow.

**The instructions** (`7ca2fe8`, `f732abf`).

- Nearly every request is one short command. Those are gathered by a loop that knows nothing else, and all other frames take the general path.
- A request is no longer decoded into a struct that is then moved about. Its fields are read where they lie in the receive buffer.
- What holds for a whole batch, such as the lease and the world-line, is worked out once.
- A request appends a few bytes to some buffer about twenty times, and each was a call to `memcpy`. Short strings and numbers are now written as whole words.

**What is left.** `perf record -a` at the main job's peak, as shares of all workers' samples, which include their polling:

| | Xeon | EPYC, in three profiles |
| --- | --- | --- |
| `prefetch_batch`, which is nearly all waiting | 20% | 17 to 23% |
| Admission, receipts and replies (`execute`) | 13% | 12 to 15% |
| `SET`, the dearest command | 4% | 4 to 5% |
| Keys by their patterns ([journal 125](125-fewer-bytes.md)) | 3% | 2 to 3% |

By source line, nothing reaches 3%. The two largest are the prefetches of a bucket and of an entry, which no request can do without.

**What it costs.** `dpr/append.rs` has `unsafe` copies, and the hot path has many `#[inline(always)]` that a reader must step over. A plain request has its own
gathering loop, which must refuse whatever the general one would.
