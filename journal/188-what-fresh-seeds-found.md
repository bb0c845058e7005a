# 188. What fresh seeds found

**The problem.** The release check asks for two million fresh simulator seeds, two hours of the fault runner, and every fuzzer. CI runs the same 85,000 seeds each time, with no chains, scripts or queues, and those
features had seen only a few thousand seeds each. A seed takes 0.12 to 0.25 s of a core and its profile is flat, so two million take at least two hours of 32 cores. **That has not been done.** About 100,000 were run.

    tidemark sim --seed 61000000 --seeds 5000 --queues --on-crash rollback    # and each mix of --chains, --scripts and --queues, in both modes

**No seed gave a wrong answer or lost data.** Nine failed, for four causes. The 25,000 with none of the three features, or with scripts alone, were clean.

| Seeds | What happened | Cause |
| --- | --- | --- |
| 60030503, 60036941, 60040677, 60046307, 60052565 | A chain got `INDOUBT` with no fault | **A bug** (fixed in 50056e1). Pipelined chains with no token run one after another, and each takes a commit. A command's time ran from its arrival, so a late one had only a quarter of the timeout. An answered chain now restarts the time of those behind it, as a blocking command does |
| 61000516, 61019363 | `SUBSCRIBE` was unanswered after 3 s of faults | **A bug** (fixed in 5a573df). The confirmation waited two seconds for each worker that connected and then fell silent, so a series of faults added up. The limit is now on the change itself |
| 61008832 | A coordinator refused the store, though none was old | The simulator's own (64c0251). It did not notice that claims with no entries had passed what it took for the newest store, and put that back. The refusal was right |
| 60058150 (`--chains --scripts --on-crash rollback`) | A chain waited for over 2 s with no fault, while later ones ran | **Open.** Chains that find a shard's window of unsettled chains full are not admitted in order. This seed has a window of 4, where the real one is 65,536 |

**Wrong guesses.** We first blamed the simulator's small bound on uncommitted bytes for the first cause, and were about to call the test wrong. Raising the bound changed nothing, and the same failure then showed on real processes.

For the last we tried keeping a quarter of the window for chains that had waited. With every eligible seed forced to the small window, 6,000 were clean both with that and without, so we could not tell whether it helped, and left it out.

**The fault runner** ran 24 times for five minutes at 6698c74, four at a time on a machine that was full of other work. The shapes had one and two copies, etcd, zones, relays, forwarders, chains, scripts and queues, in both modes,
with redis-py and ioredis. Its 1,991 faults and 56 million operations showed no violation of promises 1 to 8. **One run failed:** a node that was paused for 19 parts of 20 was not named as slow within a minute
(`--seed 2701025 --shards 16 --nodes 4 --workers 4 --copies 2 --etcd --chains --scripts`). Probably it found the shared machine saturated. It is then judged by its lower quartile, and about a quarter of its probes are answered at once. That is **open**.

**The seven fuzzers** ran for ten minutes each at 6698c74, on 31 million inputs in all, and found nothing.
