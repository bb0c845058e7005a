# The tail: seats, a courier's backlog, and a generator that helps itself

**Problem.** Ten minutes at 6M a second had a reply p50 of 96 µs and a p99 of 70 ms, and short runs were no better behaved: 9M could
give 113 ms and 10M 0.24 ms. [Journal 08](08-shifting-shards.md) had blamed the hottest worker, and moving shards had not cured it.

**How we looked.** A temporary patch logged every phase of every loop that took over 300 µs, with its core and its number of requests.
Every 10 ms it also timed a fixed run of additions, as a gauge of the core itself. `perf record -a -e sched:sched_switch` said who had
the core meanwhile. All figures here are single runs of `scripts/measure.sh -- workloads/tidewater.toml --rate R` with that patch, on a
32-vCPU Xeon VM with busy neighbours. [Entry 195](195-measurements-up-to-496776a.md) has the alternating runs.

Five minutes at 6M had 85 bad seconds, then 170 at 0.2 ms, then 30 at about 1 ms, with nothing changing in the cluster. There was no one
cause. The machine gave small shoves, and the system turned each into a fall.

| The shove | What it became | The cure |
| --- | --- | --- |
| A kernel thread takes a core for 4 to 15 ms, once or twice a second | The loop that it displaced was moved onto another loop's core, and that one onto a third: 20 to 30 ms of musical chairs | A busy loop has a *seat* |
| A core runs at 60% for seconds, when its hardware sibling is busy | A generator thread on it fell 1.7 s behind, with a twelfth of the traffic | Other threads take over its overdue actions |
| A courier is a little late | Its turns grew from 0.6 to 6 ms in 10 ms | Threads keep their mail until it has collected the last |
| Requests stop for 2 ms | Workers went to sleep, and the courier that was catching up had to wake each one | Patience, earned by the time spent rushed |
| A commit takes 350 ms | Redo and undo grew into fresh huge pages, at 20 to 45 ms each | [Small pages for buffers](57-slabs.md) |
| Any backlog | The client's table doubled into fresh pages, and stopped a thread for up to 0.6 s | `Core::reserve` |

**Seats.** Each spinning loop is held to one core. Workers are separate processes, and the generator is another, so a core is claimed by
binding an abstract socket with its number: nobody coordinates, and a dead process's claim goes with it. We argued against numbering
the cores by worker, which would put two clusters on the same ones, and against real-time priority, which needs privilege and can hang
a machine. A seated loop cannot run from the kernel's thread, and at 13M that cost a 7 to 15 ms spike every second. But that thread
returns to the same core each time. So the default layout leaves one core spare, and a worker or courier that has waited 4 ms for its
own moves there. The spikes were gone from the next runs.

**The courier had no economy of scale.** A thread posted whatever it had at each turn of its loop, which was about one request. So a
courier that was behind found a longer list of single requests, each as dear as before, and held a lock against a dozen writers. Now
a thread whose last mail is still there lets requests gather by link. The further behind a courier is, the less each costs it.

**The generator's threads were twelve queues, where one would do.** The workload says that an action goes to a session, drawn again
if that one is busy. We now count the sessions of a thread that is 100 µs behind as busy. The action keeps its due time, so a
wait is still counted, and a slow cluster does not put a thread behind. `actions_taken_over` reports it: about 0.04% of actions at 12M on
a quiet host, and 1% to 11% on a busy one. This makes the measurement better, and not the cluster. Redis is measured the same way.

**The layout.** The background's three cores were idle three quarters of the time, so it is now two. With its threads helping each
other the generator can run fuller, and a worker cannot, so workers got the cores.

| Workers + threads + couriers | At 12M: reply p50, p99 | The host |
| --- | --- | --- |
| 14 + 11 + 3 | 217 µs, 13 ms | Busy: one worker could not keep up |
| 15 + 10 + 3 | 114 µs, 231 µs | Quiet |
| 16 + 10 + 2 | 183 µs, 347 µs | Quiet |
| 16 + 10 + 2 | 1.2 ms, 1.7 s | Busy: the generator could not keep up |
| **16 + 11 + 2** | 279 µs, 719 µs | Not recorded |

A third courier takes 40 to 70 µs off the median, and a core from something that decides whether the rate holds. The hosts differ more than
the layouts, so this choice is a judgement. Without the patch, in turn on an EPYC at 10.5M, which is about that machine's limit:

| Reply p99, ms, at `d199e7d` | 16 + 11 + 2 | 15 + 12 + 2 | 16 + 10 + 3 | 15 + 11 + 3 |
| --- | --- | --- | --- | --- |
| Three rounds, the first on a busy host | 1,851, 9.6, 1.6 | 1,311, 688, 2.4 | 1,933, 2,228, 614 | 128, 11, 0.97 |

Ten threads are too few there. The last layout may be a little better than the default, but three rounds cannot say.

## What failed, and wrong guesses

- **Moving a worker that is behind to the spare core** (`1e27776`), in case its own was slow. Over 43 moves in two runs, the time for a
  request went from 869 to 827 ns in one and from 686 to 720 in the other. A slow core stayed slow, and was handed to the next. Removed.
- **We believed that some cores ran at a third of the speed.** The gauge said so only on threads that were saturated, where its own code
  had left the cache. The truth is about 60%.
- **Trimming a busy heap every 20 s,** to save memory, made 92,000 page faults in one second, as the buffers came back. It is now done only
  after shards have come or gone. So what a slow disk piles up stays until the worker is idle: about 240 MB after two slow commits at 12M.
- **Touching and freeing a block** was meant to warm the generator's heap, and did not cover a table that doubles.
- We suspected a courier's look for replies after each slow write ([journal 49](49-the-gateways-rate.md)) of slowing this path. With and
  without it, p50 at 10M was 187 and 189 µs, then 237 and 245.

## What limits it now

A request costs a worker about 550 ns on a core of its own and 800 to 1,100 ns beside a busy sibling, and the profile is flat. So
sixteen workers carry about 14M a second on a quiet host, and 11M to 12M on a busy one. Above that, one of them builds a queue. The
generator costs about as much for each request, and runs out at about the same rate.

**What it costs.** Seats are Linux's only, and are claimed within one network namespace, so containers that share cores can claim the
same one. A loop that is then crowded out lets go. A worker or courier spins for up to 30 ms after a long rush. A request can wait one more
turn of its courier. The generator sets about 1 GB aside for 3 million sessions.
