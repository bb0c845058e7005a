# 280. Sharing the generator's Redis connections, and what a token costs

**The problem.** Ten threads and 16 workers made 160 connections, and each cost both ends a read and a write in every turn ([231](231-the-short-way.md)). We guessed that this held down both the reply time and the tokens' peak.

| Option | Verdict |
| --- | --- |
| io_uring, or batched calls | Not tried again. The cost is TCP's for each packet ([48](48-io-uring-against-epoll.md)) |
| Any thread writes a shared socket, under a lock | Rejected for the reasons of [09](09-sharing-connections.md) |
| **A few I/O threads own one connection to each server** | Chosen. Multiplexing clients such as GLIDE and Lettuce do the same, and a server sees one ordinary pipeline |

They use the native client's mailboxes, and the same code drives Valkey. An I/O thread only counts a reply's items. The thread that asked still parses and checks it, and times it from when it was due.
Waits keep their own connections. `--couriers 0` gives the old shape. The generator's loopback sockets had also used BBR while the servers' used Reno. That was mended, and not measured alone.

## Measured

These are single runs of 6 or 8 s on a 32-vCPU EPYC that ran nothing else, with two copies on four nodes and their files in memory. Its host was at times busy. The default shape is 16 workers, ten threads and three I/O threads.
Rows with an H had [huge pages made on demand](282-huge-pages-on-demand.md).

| Job | Served, M/s | Reply p50 and p99, ms | Stolen ticks |
| --- | --- | --- | --- |
| Tokens' peak, a connection for each thread, H | 4.11 | 1.6, 54 | 402 |
| Tokens' peak, shared | 4.17 | 0.70, 68 | 196 |
| Tokens at 4M/s, H | 4.01 | 0.43, 32. In the calm seconds the p99 was 2.4 to 3.6 | 310 |
| Tokens at 6M/s, 20 workers and seven threads | 4.70 | It fell behind, with the generator full | 251 |
| Plain commands at 6M/s, H | 6.00 | 0.27, 1.8 | 293 |
| Plain commands' peak, H | 7.86 | 0.70, 28 | 1,621 |

Since then, an I/O thread lets commands gather while a server has two writes to answer, up to 8 KiB. These are single runs of 4 s at `28a9e304`, on another such machine, whose host was quiet.
Neither table has mirrors. The last column gives, for each second, the median of its ten p99s.

| Job | Connections | Reply p50 and p99, ms | By second |
| --- | --- | --- | --- |
| Plain commands at 6M/s | One for each thread | 0.82, 2.7 | 2.5, 3.2, 2.6, 2.6 |
| | Shared | 0.27, 5.8 | 1.8, 15, 1.14, 1.15 |
| | Shared, and gathering | 0.23, 2.9 | 1.6, 8.4, 0.98, 0.96 |
| Tokens at 3M/s | One for each thread | 0.78, 2.6 | 2.8, 2.8, 2.2, 2.3 |
| | Shared, and gathering | 0.32, 1.5 | 1.2, 1.2, 1.1, 1.1 |

So sharing cuts the median to about a third, and a calm second's p99 to half or less. **No whole run was inside 1 ms.** Both shared runs of plain commands moved one shard and had one stall of 90 ms, and the other had neither.
The peaks there were 7.57M/s for plain commands and 3.61M/s for tokens. That is the lowest quiet figure that tokens have had, and the old shape's peak was not run beside it.
Valkey's run passed its limit of 65 s and gave no figure, so it has not been timed with shared connections.

## Why tokens miss 6M/s

**The guess about the peak was wrong.** Under overload, with batches as large as they get, the workers used 13 cores in a run that served 3.7M/s, or over 3 µs for each, and only 15% of that was the kernel's. The rest is flat:

| Share of a worker's time | |
| --- | --- |
| Receipts, releases and tombstones, in ten functions | About 12% |
| Reading and writing tokens. The MAC is 2% and base64 1% | About 10% |
| Prefetching for the store | 10% |
| Copies, from over fifteen places | 7% |

So 6M/s needs about 19 vCPUs of workers that are never idle, 9 for the generator, 2 for its I/O threads and 2 for the disks. That is the whole machine, and a p99 of 1 ms needs about a third of it spare.
A quicker MAC would give 1%. More workers took cores that the generator needed, so the default stays.

Letting a receipt outlive the session's reads, so that the next write to its shard replaces it, would save about a seventh of the main job's releases. But every session that ends would then keep one for a day. It was not built.

## Smaller changes, argued from profiles and not timed

- Receipts' indexes are fetched while the store waits for its own, and a token's text needs no zeroed buffer. Each was 1 or 2% of a profile, or less.
- A snapshot writes tombstones 64 KiB at a time. It wrote 640 KiB in one step, which the worker and both its copies' workers each handled in one piece.
