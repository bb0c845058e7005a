# 47. Where the memory went

**Problem.** The cluster took 628 resident bytes a player when idle and up to 737 under load. The target is 481.
[Journal 12](12-keys-in-memory.md) had noticed that the process grew a tenth more than the store's own count, and left it at that.

**How these were measured**, on a busy 32-core Xeon VM. The store's figures are the first two lines of
`cargo run --release -p tidemark-store --example tidewater`. A worker's are its anonymous memory in an eighth of the main job
(`scripts/measure.sh --workers 2 --shards 16 -- workloads/tidewater.toml --sessions 375000 --threads 2`, at 0.4M to 0.6M a
second), where it holds 750,000 players as it does in the whole. A temporary patch listed mimalloc's pages by size, and asked
`mincore` which were resident. They are single runs.

| Step | Three keys, bytes a player (the store's count) | Board | A worker, MiB: under load, idle |
| --- | --- | --- | --- |
| Before | 390 to 397 (347) | 72 to 76 | 460, 410 |
| Small entries in dense arrays, fuller tables, and [the new tree](46-leaves-as-buckets.md) | **441** (308) | 54 | |
| No needless alignment | 337 (308) | 46 | 378 to 434, 340 |
| Touch less ahead, and no 4 MiB pages | | | 355, 333 |
| Numbers as names, 8 KiB segments, and fewer disk threads and buffers in the log | 319 (291) | 48 | 317, 290 |

The board reuses what the keys' tables freed, so only the sum of those two columns is exact: 367, from about 468.

**Dense arrays.** The allocator's sizes are a fifth apart. A shard now keeps entries of up to 1 KiB in one array for every eight
bytes of size, under a three-byte header. An entry holds its key, so it can be moved: once a size has 48 gaps, its last entries
fill them and empty pages are freed. So memory follows the data down as well as up, and the gaps, being cached, do the job that
the spare entries did. A free list for each page was only argued: a free would wait for a cold page's header, and nothing would
close the gaps.

**That made it worse**, which is how we found the largest waste. We guessed at page headers and then at huge pages, and neither
explained it. `mi_usable_size` did: the `mimalloc` crate asks for aligned memory on every call, and mimalloc 3.3 then adds the
alignment to most sizes. Our blocks were rounded to its size classes exactly, so each took the next: 80 bytes took 96, and 8 KiB
took 10. Our own `GlobalAlloc` asks for alignment only above eight.

**The warm reserve was in the wrong place.** It was a 32 MiB block, touched and freed, on the belief that the heap grows at one
end. mimalloc deals out 32 MiB chunks by kind of block. Whenever a kind claimed the warm chunk for its first megabyte, another was
warmed: that is the climb from 378 to 434. Now the allocator notes which huge pages its blocks reach, and the thread touches the
next. Side by side with the old build, an event loop took about 70 page faults during loading and at most one in the 16 s that followed, as it did before.

**Buffers of 84 to 512 KiB** each took a 4 MiB page for each size and thread. `.cargo/config.toml` turns those pages off. A build
that sets its own `CFLAGS` got them back, until [E72](bug-E72-installed-build-takes-more-memory.md) moved that setting.

**Names that are numbers** take a byte or two in a small hash or set, as in Redis, up to 9,999. Snapshots that hold them have new
opcodes, so an older release refuses them. Older snapshots still load.

**The whole cluster**, on a 32-vCPU EPYC VM: the highest sum of its processes' resident memory, sampled each second through the
loading, run and audit of `scripts/measure.sh -- workloads/tidewater.toml --seconds 8`, in three alternating pairs.

| Bytes a player, at the peak | | | |
| --- | --- | --- | --- |
| `88003a1` | 688 | 687 | 677 |
| `e6779da` | 511 | 505 | 547 |

So **the peak still misses 481**, by 5% to 14%. Those runs had backlogs, with reply p99 of 9 to 190 ms, and the idle figure was not
taken. Calm workers of the size in the first table would make a cluster of about 465 under load and 425 idle. Leaves also thin out
as scores move: 22 million moves among a quarter of the largest board's members added 3.7 MB, and it had not levelled off.

**`big-values`** held 4.1 GB in 12. Each value of 10 KiB, with its key, was rounded to 12 KiB, and by the alignment above to 14.
The rest was buffers. In an eighth of that workload a worker with 244 MiB of values went from 540 MiB to 440 under load, and from
460 to 380 idle. The rounding to 12 KiB remains; larger sizes in the dense arrays would remove it, and were not built.

**What it costs.** `unsafe` grew from one file to three. They pass a few cases of the property tests under Valgrind, and have not been run under
Miri. A worker that stays busy still keeps the most that it has ever needed, so a long disk stall leaves it larger until it idles.

**Since then** [journal 57](57-slabs.md) has found the rest.
