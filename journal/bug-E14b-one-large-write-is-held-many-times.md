# E14b. `max_memory` leaves out the buffers that one write passes through

**Open, after an attempt that was undone.** It is what the fix of [E14a](bug-E14a-uncommitted-work-is-not-counted.md) left, and its author found it.

**What is promised.** P45 says that "a worker ends at most 2 MiB past" the limit. In the guide of 253b789 that limit is on "data and receipts", which is what the promise check adds up, and this bug does not take those past it.
But the design also says that nothing a client sends may take a worker "far past its memory", and the guide offers `max_memory` against the kernel's OOM killer. That is what this breaks.

**How it showed.** Two clients that set and deleted values of 60 MB took a worker to between 700 and 826 MiB under a limit of 128 MiB.

**Cause.** A write was admitted if its data fitted. But it is also in the link's buffer, in the log, in the tail and perhaps in a snapshot's chunk, and the allocator keeps what those free. One write of 60 MB took 7.7 times its length.

**What was built.** Two changes were measured. *Refusal* gives `OOM`, before it runs, to a request of over 4 MiB that may add data, unless eight copies of it would fit. *Purging* makes the allocator give back each block of over 4 MiB as it is freed.
These are a worker's peak resident sizes in MiB, with its tail, on 128 shards. Each is one run of 5 s on a very busy machine. An idle worker takes about 30.

| Limit | Clients' work | Before | Refusal | Purging | Both |
| --- | --- | --- | --- | --- | --- |
| 128 | One sets 60 MB, once | 470 | 152 | 343 | 98 |
| 128 | Two set and delete 60 MB | 826 | 228 | 476 | 156 |
| 128 | Eight set and delete 8 MB | 273 | 264 | 180 | 195 |
| 128 | Two fill it with values of 8 MB | 294 | 233 | 255 | 178 |
| 128 | Eight fill it with values of 10 KB | 244 | 272 | | |
| 1,024 | Two set and delete 60 MB | 1,047 | 1,016 | 599 | 606 |

With the refusal, long requests took the worker no further than short ones do. Purging was not kept. Even with both, three of the four runs at 128 MiB ended past the limit,
and it makes the event loop fault in fresh pages for every large value and reply, with or without a limit. Its cost in speed could not be told from the noise.

**Why the refusal was undone.** It landed as 384d0a7. An independent check then showed that an empty `up --max-memory 512MiB` with 16 workers refused a `SET` of 5 MB, with an error that said that the memory was used up.
253b789 takes that value, and P44 promises it. So the refusal broke plain use, which is worse than this bug, and it did not end this bug either.

**What neither change mends.**

- A short command on a large value, such as `RENAME` or `COPY`, still sends the whole value through the log, and so does a snapshot. `RENAME` must work at the limit, and a snapshot cannot be refused.
- A request is read whole before it is refused, which is most of the 228 MiB above.
- The resident size is about twice a limit of 128 MiB even with short values. The committed blocks that are kept for a copy that lags are not counted either, though they now have [a budget](450-what-is-kept-for-a-copy-that-lags.md).

To share one copy of a large value among the data, the log, the tail and snapshots would mend the first. That changes the whole path of a write, and was not built.

**Test.** `one_large_write_takes_no_more_than_the_memory_limit` in `crates/server/src/worker/tests/memory.rs` is expected to fail. It covers only the copy in the log.

**What to do.** Leave room for ten times each large write that is under way.
