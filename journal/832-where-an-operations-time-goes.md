# 832. Where an operation's time goes

**The question.** What limits the main job once the workers are level? The runs are those of [journal 830](830-relieving-a-worker-by-its-turns.md): 379a4245 with the tracer (6b23baa1), on a quiet host, with no profile-guided build.

## The roofline

| Nanoseconds of a worker, for each operation | Native at 6M/s | Native at its peak, 8.3M/s | Plain at 6M/s |
| --- | --- | --- | --- |
| Checking and running the request | 1,164 | 1,088 | 1,049 |
| The Redis protocol | | | 320 |
| Writing to sockets | 570 | 315 | 526 |
| Polling and reading | 219 | 144 | 221 |
| Idle | 299 | 105 | 221 |
| Requests in a turn | 35 | 66 | 33 |

A packet costs about 10 µs, so the sockets' share falls as batches grow. That leaves 1.1 µs that no batching removes: **16 workers could serve 14M/s if packets were free and the load level.** The slowest worker took 1.5 µs, which gives 10M/s.
The whole machine is a second limit. With the generator's 0.9 µs, and 0.3 each for its I/O threads and the disks' threads, an operation takes 3.2 µs, so 32 cores serve 10M/s. Twenty workers reached 8.9M/s, and then eight generator threads were full.

Of a worker's time at the peak, 12.6% is in the prefetches, 12.5% in the inlined path of a request, 6.3% in `memmove`, 4.2% in the kernel's copies, and 3.9% in `SET`. The prefetches' samples fall on the prefetch instructions themselves, so they probably wait for page walks, which are dear in a virtual machine.
Receipts, undo and the slot's checksum each take under 2%. So no one change is worth more than the noise, and [the profile](831-a-profile-guided-build.md) is the only lever that moves all of them.

## The generator's threads

Ten threads and three I/O threads, with 16 workers and 2 to 3.6 cores of disk threads, are all of 32 cores or more. `scripts/performance` gave plain commands twelve and three.
At a fixed rate the default is now eight and two. At the peak it is ten and two. **This changes the measurement, and not the server.**

The trial on 17b4b48b had a plain p99 of 451 ms with twelve threads, on a busy host, and 4.1 ms with eight. Here eight and two gave 1.6 ms for both clients on a quiet host. The only pair of runs that differed in threads alone was too disturbed to tell them apart.
`BENCH_FLAGS='--threads 10 --couriers 3' python3 scripts/performance main-job` measures with the old default.

The generator now counts times with `hdrhistogram`. That was for less code, and its cost was not measured.

## Tried, and not kept

- **Huge pages for the first 128 MB of the general heap,** which holds the buffers (`TM_HUGE` in 30ab2904). A worker took 1.34, 1.37 and 1.29 µs for an operation with them, and 1.34, 1.29 and 1.46 without, by the method of [journal 831](831-a-profile-guided-build.md#the-gain). Shards' data is in huge pages already.
- **Twenty workers** had a p99 of 1.9 ms at 6M/s, against 1.6, and commit p99 rose from 27 to 197 ms. They leave the disks' threads too few cores.

## Left, in order of worth

1. Fewer packets at 6M/s. Sockets take a third of a worker, and a reply waits for about four turns.
2. Fewer page walks. A request touches a segment, a bucket and an entry, each in a page of its own.
3. The copies of a write: to the redo, the tail, the mirror's frame and the kernel.
