# 252. The async client, and a core's cache

**Problem.** `bench --client async` peaked at 5.9 to 7.5M/s, and at 6M/s it often served only 3.5 to 5M, with replies seconds late. It did so even at 5.5M/s with one copy on a quiet host.

**The wrong guess** was that a call simply costs too much. Its profile is flat, at 1.8 µs: a third is the generator's own checks and draws, a quarter its futures and executor, and a quarter the client.
The hottest instructions were loads and atomic operations that wait for earlier stores, and no one of them had 7%.

**What we take it to be,** with no counters to show it. A call under way has about 2 KB: its future, its session, and its places in the driver, the core and two queues. A thread that was behind began 512 actions at a time, so those no longer fitted in its core's cache.
Each call then cost about a fifth more, and the thread never caught up. Its turns also passed a millisecond, so the client's own thread took over its driver.

| One copy, closed loop, one run each | M/s | Reply p99, ms |
| --- | --- | --- |
| 512 actions at a time, and 2,048 calls in flight | 6.5, 5.9; and 5.2 on a busy host; 8.7 on a quiet one | 4.9 to 9.5 |
| 512 in flight, on that quiet host | 8.9 | 1.3 |
| **96 at a time** | 8.0, in minutes when the low-level client had 12.6 | 1.4 |

With two copies at 6M/s, 512 at a time fell behind in six runs of eleven, all on busy hosts. With 96 it held the rate in seven of seven, though only one of those hosts was as busy. With 48 the p99 was no better.
The low-level client's calls are smaller, and it lost 6% with 128, so it keeps 512.

**This gain is the generator's, and not the library's.** An application gets it by the same means: start about a hundred calls, and then let the executor run.

**The C library** made 5.4M calls a second with `rate 12 300`. Each call looked up its queue twice and its session once, under 64 locks that all threads shared, and those look-ups took a fifth of its time.
With 1,024 locks it made 6.0M on another host. That is a closed loop of counters and not the main job, and its p99 was not measured.
