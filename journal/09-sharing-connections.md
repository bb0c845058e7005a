# One connection to each worker for a whole process, and cores for the disks

**Problem.** Sixteen workers that only echo, under twelve client threads, had a p99 of 0.65 ms at any rate
([journal 39](39-the-first-measurements.md)). So two thirds of the budget went before any work was done. Each thread made a
read and a write for every worker in each turn of its loop, and each worker the same for every thread. If those calls take `c` and
the requests take a share `ρ` of the thread, a turn lasts `c / (1 − ρ)`, and a reply waits for about three turns. With `c` near 100 µs,
a thread could be only a third to a half busy. Making requests cheaper could not mend that, and neither did
[io_uring](48-io-uring-against-epoll.md), since the cost is TCP's own for each packet. There had to be fewer packets.

**Options** (argued; only the last was built).

1. *Fewer workers and threads.* That is the same `ρ` from the other side.
2. *Any thread reads or writes a shared socket,* under a lock. It needs no thread of its own, but someone must watch the sockets while the
   others sleep, and each socket's state would move between cores on every call.
3. *Each client thread looks after some workers for all the rest.* A game's thread that is busy for a frame would then stop the others.
4. *Couriers.* A few threads own the connections, one to each worker. The others leave bytes for them in memory.

On the wire a *trunk* carries many links, and a seven-byte frame says whose frames follow. The worker's driver turns each channel back
into a link, so the worker, the client's core, receipts and the simulator did not change. A channel closes only with its whole trunk.
That keeps one rule true, that every request on a living connection is answered, on which the limit of two batches in flight rests.

**First figures,** at 7M a second for 6 s on a 32-vCPU EPYC VM, at `7436754`. The host was busy, and unevenly so: the last column is
how long the vCPUs waited for it in about 53 s.

| Workers + threads + couriers | Reply p50 | p99 | Waited |
| --- | --- | --- | --- |
| 16 + 12 + 0 | 3.1 ms, 133 ms | 180 ms, 1.0 s | 124 s, 82 s |
| 14 + 11 + 3 | 487 µs, 249 µs | 104 ms, 180 ms | 35 s, 21 s |
| 14 + 10 + 4 | 173 µs | 4.7 ms | 11 s |
| 12 + 10 + 3 | 171 µs | 0.71 ms | 4 s |

That shows the host more than the design. Alternating runs are at the end of this entry.

## Then the tail

With turns short, what was left showed as stalls. We timed each phase of each loop with a temporary patch, and traced the scheduler
(`perf record -e sched:sched_switch`), on a 32-vCPU Xeon VM at 10M a second. These are single runs.

**A fresh huge page took 12 to 17 ms,** because the host had taken the memory back. A backlog needs fresh pages, which make more
backlog: one generator thread stopped for 0.7 s while its table doubled. The generator now touches its heap before it measures.
Workers have only a thread that touches a little ahead, so a burst can still cost them a fault.

**The disk's threads ran on the event loops' cores,** although three cores were idle. On a nearly full machine Linux does not search for
an idle core. Each worker lost about 1% of its time, in pieces of up to a millisecond, which is exactly the p99.

| | Stalls over 0.4 ms in which a worker was switched out, in 5 s | Typical p99 of 100 ms |
| --- | --- | --- |
| `SCHED_BATCH`, as it was | about 1,100 | 0.9 ms |
| And `nice 10` | about 1,150 | 0.7 ms |
| Disk threads on three cores, and event loops on the rest | 54 and 180 | 0.4 ms, when no thread was behind |

We had expected `nice` to do it. But the scheduler runs a thread that is owed time, whatever its weight. So the last tenth of the cores
is now the *background* (`crates/server/src/cores/`). Our first try, by hand, also confined the rehearsals, and the run collapsed with
commits a second late. So a worker confines its threads only while it is spinning, has nothing to load, and its disks keep up.

**Seals hashed their blocks from cold memory.** Blocks and chunks are now hashed 4 KiB at a time as they grow. We did not measure that
change alone, nor the guess that saves a receipt's three look-ups.

**What it costs.** Three more cores for couriers, which spin while there is traffic. A request crosses two more queues, so a lone
client is slower through a courier than without, and a process with few threads should have none. A large reply delays the others on
its trunk, and one thread that distrusts a link makes all of them reconnect.

## Shifts and couriers, one at a time

In turn on one EPYC at 7M/s, for 6 s each (`without 7` does the same for 15 s). Reply p50 / p99 in µs. The host was busy in the
first round, with a wait of 4.5%, and quiet in the others.

| | First | Second | Third |
| --- | --- | --- | --- |
| As it is | 247 / 22,271 | 141 / 347 | 153 / 371 |
| Without [shifts](08-shifting-shards.md) | 251 / 30,207 | 183 / 799 | 149 / 455 |
| Without [couriers](09-sharing-connections.md), on 16 workers | 487 / 1,439 | 487 / 1,615 | 463 / 1,471 |

Against the build before both, in turn on another EPYC, for 8 s each:

| Wait | | `fab54e7` | `24431a3` |
| --- | --- | --- | --- |
| Under 0.1% | 6M | 487 / 1,439 | 126 / 291 |
| | 8M | 567 / 7,231 | 189 / **9,471** |
| 4 to 5% | 6M | served 4.4M | 187 / 21,759 |
| | 8M | 959 / 18,687 | 213 / 20,223 |
| 3% | 6M | 551 / 2,943 | 155 / 6,591 |
| | 8M | served 6.2M | served 4.2M |

So on a quiet host the p99 at 6M/s fell to a fifth. At 8M/s on that machine it did not fall, and on a busy host the new build is no better.
