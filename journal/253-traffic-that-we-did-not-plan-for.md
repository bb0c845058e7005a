# 253. Traffic that we did not plan for

**Problem.** Other games' workloads had missed the reply limit. We wrote three more, brought back `launch-day`, and timed each part of every worker's loop under them.
These are single runs of 5 s on a 32-vCPU EPYC VM, with one copy on its disk and the low-level client.

| Workload | M/s, with its bursts | Reply p50 / p99 / p99.9, µs | Commit p99, ms | GB | What took the loop for over 0.4 ms |
| --- | --- | --- | --- | --- | --- |
| `launch-day` | 3.2 | 147 / 559 / 1,359 | 64 | 6.6 | Writing replies, 0.1% of the time |
| `short-visits` | 3.0 | 151 / 511 / 1,823 | 65 | 7.7 | The same, 0.2%. Expiry took 2%, in short steps |
| `saved-games` | 1.4 | 181 / 551 / 1,151 | 92 | 7.4 | The same, 0.1% |
| `big-values` | 0.24 | 225 / 491 / 1,375 | 137 | 6.9 | The same, and chores of up to 1.5 ms |
| `one-board` | 1.0 | 163 / 343 / 631 | 57 | 2.4 | Next to nothing |
| `wide-inventories`, on a busy host | 1.5 | 167 / **1,263** / 2,943 | 29 | **13.2** | Requests. Snapshots took 8% of the loops |
| **The same, after the change below,** on a quiet one | 1.5 | 157 / 335 / 647 | 16 | 2.5 | |

Seals, rehashing and freeing were not among the long parts in any of them. We had expected them to be.

**Wide inventories.** A hash of over 128 fields became a table with a block for each field. So a counter took 33 bytes, and reading 200 of them, or taking their snapshot, missed the cache 200 times.
A hash now stays inside its key's entry up to 512 fields, within the same 2 KiB. A count of 255 or more takes two more bytes, which no earlier file has. The servers' cores fell from 14.8 to 8.8, though polling is part of that.

**What it costs.** Finding one field passes those before it, and so an `HSET` of all 500 takes quadratic time; we estimate 0.1 ms. For that reason the limit is not higher, and sets keep theirs of 128.
A hash of a thousand counters is therefore as dear as before.

**Large values on a slow disk** are [E75](bug-E75-window-times-out-a-burst.md).
