# 286. Timing small changes in noise

**Problem.** The low-level peak was 1.15 to 1.18 times `496776a`'s, and no line of a worker had 3% of its profile. Two runs of one build differ by more than any change that is left.

**The method.** Each candidate goes behind one bit of a global word. A process draws the word anew every 10,000 requests, and writes down its thread's processor time for them.
A least-squares fit of the differences between neighbouring periods gives each bit's effect. Bits that switch nothing show the error: about 0.3% after ten seconds, on a machine with three runnable threads for each core.
The [first](286a-first-trial.patch) and [second](286b-second-trial.patch) trials are kept as patches. They were built without link-time optimisation.

| Change | A worker's time for a request | |
| --- | --- | --- |
| Prefetch a key's segment header as its request is read | -3.8%, and -6.9% with tokens | Kept |
| Prefetch a sorted set's root before the descent | -3.1% | Kept |
| A plain loop over a request's commands, and no chain of iterators | -2.2% | Kept |
| Prefetch the end of the receipts' notes | -1.3% | Kept |
| A stage for the directory, a stage for a sorted set's segment, and always the bucket's next line | -0.7% each | Kept |
| Prefetch the bucket as the request is read | +2.9% | |
| And the entry eight requests later | +4.9% more | |
| Batches of 32, and not 64 | +2.0% | |
| Non-temporal prefetches; each entry's first line first; prefetching the input, the output, the logs' ends or a third line of buckets | Within 0.5% | |

**Wrong guesses.** We took directories, segment headers and roots to be small enough to stay in the cache. The entries that stream through it push them out.
We also expected a gain from spreading the far prefetches among other work. They do better close together.

**Loads that wait for stores.** Four hot instructions read 16 bytes, or four, that had just been written in smaller pieces. Three went from the profile when their copies were rewritten: 2.4% of a worker and 2.4% of the generator, some of which reappears nearby.
The fourth, a lane's free slot, was really a cache miss, and is now prefetched. None of these four was timed.

| Low-level peak, in turn on a quiet 32-vCPU EPYC, M/s | `496776a` | `6bf4d859` | New | Ratio to `496776a` |
| --- | --- | --- | --- | --- |
| The main job, 4 s | 9.25 | | 13.65 | 1.48, but see below |
| A quarter of the players, 2.5 s | 12.06, 12.57 | 14.45, 14.70 | 15.06, 14.52 | 1.25, 1.16 |

The 9.25 was the machine's first run, which pays for touching fresh memory. So **1.3 times is not shown, and 18M/s is missed.**
Running a request costs about 12% less, by the sum above, and the peak hardly moved. [Entry 254](254-the-roofline-again.md) found it on the generator's roof too, and we lowered that very little.
The largest item left there is the allocation for each reply of over 24 bytes, at 6%.
