# Give the hot shard a core: shifting shards between a node's workers

**Problem.** One worker set the pace of the whole cluster. The largest leaderboard takes 2.3% of all operations, each several
times dearer than a `GET`, and its worker also had seven ordinary shards ([journal 07](07-where-the-time-went.md)). Which
shard is hot depends on the data, so no fixed rule can place it. [Journal 06](06-placement-and-copies.md) had made one all the
same, so that no two processes would share a directory.

**Options** (argued; only the last was built).

1. *Threads in one process,* which hand a shard over as a pointer. The move is free, but one crash then takes every shard of the
   machine, and the contract counts workers as processes.
2. *Release and reload,* as between nodes. It needed almost no code, but stops a shard for the half second that a load takes,
   and longer for a larger one. Nobody would leave that switched on.
3. *Stream the shard to its heir,* as a backup does. The heir would still have to index the files before it could write.
4. *Rehearse.* The heir reads the files up to a committed position while the owner goes on serving. What is committed is an
   ancestor of every later position, so that work is never wrong. The owner then leaves as it would for another node, closes its
   files, and says so. The heir replays the last second. The shard waits for one commit and two writes of the coordinator's store.

The old rule survives as a default, and the placement records exceptions. An exception changes only on the word `Vacated`, which
a worker says after its disk has let go. So there is still one writer for each directory, with no lock.

**What to balance.** Time spent would be the truth, but on a shared host one vCPU runs a third slower than the next for seconds
together, and shards would be moved for the neighbours' sake. So a shard's *effort* is counted: a few units a request, more for each
stage of prefetching, and more for bytes. A worker keeps its hottest shard and gives away the others, since the hot one's pause would
be felt most.

**Wrong guesses.** All from `scripts/measure.sh -- workloads/tidewater.toml --rate 9000000`, single runs on a 32-vCPU Xeon VM.

- We counted requests and not commands. Loading sends long runs of them, so nothing shifted until the measured traffic began. The hot
  worker was overloaded for three seconds, and its backlog took seven more to drain. Now each command counts, and the generator's
  warm-up climbs to its rate.
- A tolerance of 8% over the average made 33 to 56 shifts in a run, most of them undoing others, and used up the allowance before the
  real load came. With 128 shards on 14 workers, ten shards against nine is already 9%. It is now 12%, and a shift must take 5% off.

**What it gave.** With shifts, the worker of the largest board was no longer the busiest in a profile at 9M a second: the
fourteen spent between 41% and 70% of their time executing. It landed together with [shared connections](09-sharing-connections.md),
and that entry has the runs with each switched off. At 7M a second on a quiet host, shifts took
reply p99 from 0.80 and 0.46 ms to 0.35 and 0.37. That is a smaller gain than we had expected, partly because
[sorted sets had meanwhile got faster](46-leaves-as-buckets.md). We did not compare at higher rates, where it should matter more.

**What it costs.**

- A rehearsal takes a core for about half a second, and holds a second copy of the shard. A node runs at most four.
- Each shift stops one shard for some tens of milliseconds, and `healthy` is false meanwhile. So a node makes one in three seconds,
  beyond a burst of 48, and none while a backup runs.
- Shards of one realm no longer share one worker, so a crash may touch more realms.
- A memory limit is shared evenly among a node's workers, so with `--max-memory` nothing shifts.
- Nothing helps a single key that needs more than a core.
