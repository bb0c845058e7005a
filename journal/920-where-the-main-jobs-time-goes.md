# 920. Where the main job's time goes, on one machine

**The question.** Reply p99 at 6M/s is over 1 ms. Which stage has the time, and why are the last replies last?

All runs have two copies on four nodes, files in memory and 16 workers, on a 32-vCPU EPYC virtual machine with the generator. No answer was wrong.
d9388553 has a tracer, which times each turn of each loop by phase, and follows one request in 256 through every thread. It is 66946d3d otherwise, so it has no followers.

    trial/run.py 'seed=1 trace=1 TM_POLL=1'    # A
    trial/run.py 'seed=2 trace=1'              # B

Each is one run of 8 s. The host took 0.3% of the processors' time in A, and 1.8% in B. In A the workers never sleep, which [changes little](921-what-did-not-shorten-the-tail.md).

## The table

| Microseconds | The limit | A: typical | A: slowest 1% | B: typical | B: slowest 1% |
| --- | --- | --- | --- | --- | --- |
| Due, until the generator starts it | 0 | 14 | 8 | 21 | 42 |
| The session waits for the mirror | 0 | 28 | 525 | 42 | 778 |
| Until the client's I/O thread writes it | 0 | 167 | 395 | 176 | 1,775 |
| Until the worker has read it | 13 | 39 | 232 | 55 | 938 |
| Until the worker writes the reply | 1 | 136 | 401 | 158 | 1,471 |
| Until the I/O thread has read it | 13 | 42 | 64 | 41 | 178 |
| Until its thread has it | 0 | 34 | 66 | 43 | 174 |
| **All** | **27** | **460** | **1,691** | **536** | **5,358** |
| The generator's own p50, p99 and p99.9 | | 467, 1,375, 2,751 | | 547, 3,967, 9,343 | |

*Typical* is the mean from the 45th to the 55th percentile, and *slowest* from the 99th to the 99.9th. Only a trade's later operations wait for the mirror.

**The limit** is one packet each way and the request itself. Here a write takes 10 µs, a read 3.4, and a request 1.0. That is for a lone request, since 6M/s of those would need 160 cores.
Sixteen workers must batch. A turn has three writes and three reads (requests, its mirror's pieces, and another's), or 40 µs, and work for each request takes 47% of a worker. So a turn is at least 75 µs.
A request waits half a turn, takes one, and has its client's write and read. **So this design's limit is about 130 µs, and we are at 3.5 times that.** The limit of the rate is 16M/s, if packets were free.

| Share of the time, in A | Computing | Sockets | Logs and snapshots | Its own loop | Waiting |
| --- | --- | --- | --- | --- | --- |
| 16 workers | 40% | 25% | 6% | 6% | 23%, for requests |
| The client's 2 I/O threads | 32%, copying | 68% | | | None |
| The generator's 8 threads | 78% | | | 22%, polling | |

No loop waits for a disk. The servers' other threads took 4.5 cores. The workers spent 32 to 45% of their time on requests themselves.

## Why the last were last

We charged each slow request's time to what its thread was doing meanwhile. In A, of the 1,166 µs that were not a wait for the mirror:

| µs | Cause |
| --- | --- |
| 367 | It waited at the I/O thread, in ordinary turns: for its worker's turn to be written, or because that worker owed four batches |
| 334 | Its worker was running a long batch of ordinary requests |
| 115 | The host or the kernel had taken the core of its worker or I/O thread |
| 84 | Its worker was reading or writing logs and snapshots |
| 57 | Its worker's other reads and writes |
| 209 | The rest, none over 45 |

- **No one worker is last.** The four with most of the tail had 12, 11, 9 and 9% of it.
- **Long batches are an effect.** In 1baf3b9d, batches that took 100 µs more than their size explains were 0.03% of a worker's time. So tables that grow, slow commands and page faults are not the cause. Nor are seals, at 0.04%.
- **Pauses are the cause.** There, pauses of over 100 µs were 0.6% of a worker's time by the host (400 µs each), 0.5% in rounds of writes (130 µs), and 0.5% on large frames (160 µs).
- **A pause spreads.** The backlog takes as long again to clear. Sessions whose mirror is that worker wait too, and a request needs four threads in all. So 0.3% of each core's time delays about 1% of the requests.

So p99 follows the host. In runs of 4 I/O threads and no followers, it was 1.2 ms with 0.3% stolen, 1.7 with 0.6%, 2.6 with 1.1%, 3.2 with 1.5% and 11 with 3.6%. The builds and switches differed a little.

## The two cores that we could not explain

[Journal 803](803-the-main-job-in-turn.md) had 20.2 cores where there had been 18.4. **The profile-guided build XORed parity one byte at a time.** It was a third of the samples of the disks' threads.
18b800bd takes 16 bytes at a time. At 6M/s the servers' other threads took 5.0, 4.5 and 4.5 cores before, and 3.2 and 3.4 after, on another such machine. We saw no gain in reply time from that alone.
[Followers](930-followers-by-default.md) have since taken those cores: with them it is 5.3 and 5.5.

A profile can so make a loop many times slower, and no test would say. After each training, look at the top of `perf report` for all of a worker's threads.
