# The generator's honesty, and its own cost

**Problem.** The generator shares 32 cores with the cluster. What it spends is taken from the headline number, and what it
hides makes that number false.

**Falling behind** (argued, then tested). A queue of overdue actions is unbounded, and dropping them flatters the
cluster. So there is no queue: the Poisson schedule is a generator of due times, and a thread that is behind finds them in
the past. What is still unsent a second after the window is reported, and enters the reply times at its age. Tests offer a
billion operations a second, and stall the cluster for three quarters of a window, and check both.

**Commit times** (argued). Timing a commit when its session next acts would add half a second. An entry for each operation
would be drained in one long pause when the cut moves. We keep a count for each shard, version and millisecond.

**Zipf** (argued). Rejection sampling costs a `powf` or two a draw, and an alias table over 12 million ranks a cache miss.
Ours has under a thousand runs of ranks. A test holds it within 0.2 points of the exact law's running total.

**Cache misses** (measured). Actions are drawn 16 ahead, and their sessions and players prefetched. I guessed that those
lines would still be at hand when the reply came. `perf` said not: putting the session back was 5.8% of the thread, and
the loads in the checks about as much again.

User nanoseconds an operation for the whole thread, native client included, in alternate runs of
`tidemark bench workloads/tidewater.toml --sessions 250000 --rate 0 --in-flight 1024 --threads 1`, against three workers.
The 32-core Xeon VM was heavily loaded by other work (load average 50 to 130), so only the differences mean much.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Prefetch before sending only | 937 | 880 | 808 |
| Also six replies ahead, and shards by arithmetic instead of a 32 KB table (kept) | 771 | 687 | 782 |
| Also drop reply buffers 32 at a time | 789 | 714 | 746 |

The third row was a wrong guess. The locked decrement in dropping a reply showed as 9% of the thread, but it was only
where earlier misses came due: moving it moved the samples and saved nothing. What is left is flat. The generator's own
code is about half of the thread, and the rest is the client and the kernel.

**Redis** gets the same loop through a translation to and from RESP, so one checker serves both. That costs the generator
more for each operation, so give it enough threads before blaming Redis. Its waits use `ppoll`, because mio rounds a timeout
up to a millisecond, which would have been charged to Redis.

**Churn used to stop under a backlog,** which made an overloaded run easier than its file asked. Actions took every free session before a
logout could have one: with 3 sessions, a churn of 100 a second gave no login in 3 s. Logouts now go first, and it gives 300.
