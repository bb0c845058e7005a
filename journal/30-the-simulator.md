# The simulator

**Problem.** Real faults come a few a minute and never twice alike. The bugs that matter need several at once, at one
moment, and must be replayed to be understood.

**Options.** All were only argued. Faking the system calls or the async runtime would also cover the socket drivers, but
the hot path uses neither tokio nor one thread. A model of the protocol would not find bugs in the code. We drive the
production state machines (worker, coordinator, gateway, client, store and log) under drivers that mirror the real
ones, and judge the result with the checker that `tidemark chaos` uses.

**What made it find things.**

- Each seed draws only some kinds of fault, and tiny bounds, so a snapshot or a refill is routine.
- One seed in twenty has no faults, and three have only faults that must cost no rollback, one at a time.
- Events reach a process in batches, as from the real hub. Bug 1 of [31](31-bugs-found-by-simulation.md) needed that.
- A broken link's bytes may still arrive. Bugs 3 and 7 needed that, or the silence before it.
- Half the waits between a storm's faults end early, at a moment such as a flush or the release of a shard.

**Result.** On commit 8f0c57e, `cargo run -- sim --seeds 100000 --threads 12` (optimised, with debug assertions) found
no violation in 279 s on a shared 32-core Xeon VM: 272 simulated hours, 2.6 million faults, 154,310 rollbacks, and 125
million operations, of which 2.1 million were answered and lost. The status was healthy 100 ms after the last fault at
the median, and 7.3 s at worst; the limit is 10 s. The rarest of 40 counted paths was reached by 318 seeds. The two runs
of 100,000 before it each had one failure, so more seeds will likely find more.

**Can it fail?** 22 bugs are planted behind `probe::planted`, which is constant false in a release build, and a test
requires each to be caught. With `sim --plant BUG --seeds 4000 --max-failures 4`, fifteen showed within about 30 seeds
a failure. The rest:

| Planted bug | Seeds for each failure |
| --- | --- |
| never hold a session back | 80 |
| answer INFO from a stale view | 110 |
| work through a flush | 130 |
| take old reports | 280 |
| answer without a lease | 290 |
| tell before the fence | 320 |
| count one copy as enough | 470 |

Planting showed a blind spot. The two fencing bugs were at first all but invisible (1 seed in 2,500), because a player who
had been told seldom went to the one stale gateway in time. Now a told player at once tries every shard at every gateway.
One plant was never caught in 2,500 seeds, and was removed: a release hint from an old world-line. Only the
[model](29-model-checking.md) guards that rule, and it does not run the worker's check.

**Not covered.** Sockets, TLS, threads, the supervisor and the real stores (see `tidemark chaos`); backups
([50](50-adoption-gaps.md) added expiry, `MULTI` and the memory limit); monotonic clocks that run at different rates. Seeds with wild wall clocks do not check
the one-second promise, which assumes that clocks agree.
