# 282. Huge pages on demand

**The problem.** Receipts and undo records lie in the first 128 MB of a worker's heap, which has small pages. Making all of it huge cost 0.7 GB ([231](231-the-short-way.md)).

**Tried,** in `5e982d89`: while a process uses a third of a core, its heap's thread finds one 2 MiB range every 60 ms that is five eighths resident, and collapses it with `MADV_COLLAPSE`.

| Single runs, as in [280](280-sharing-redis-connections.md) | With | Without |
| --- | --- | --- |
| Tokens' peak in M/s, and stolen ticks | 3.08, 3,549 | 4.17, 196 |
| Served of 6M/s by 20 workers, and stolen ticks | 4.32, 1,361 | 4.70, 251 |

The first row's run was also the first on its machine, and we cannot tell the host's noise from the work of finding fresh huge pages. In a profile of two workers, fetching receipts took 4.9% with them and 4.7 to 5.1% without.
On that crowded machine a collapse took about 3.7 ms at the median, or 1.9 ms if a huge page had just been touched and freed, and up to 26 ms. Whoever touches the range waits for a part of that.

**The choice.** Nothing showed a gain, and it adds stalls, so it was taken out again.
