# 247. Loading a large shard

**Problem.** A shard of 300 MB served again 4.25 s after its machine died. The target is 2 s, of which noticing the death takes 0.7.

**The profile.** The shard had 2.8M keys and 340 MB of files, just after it had been filled. So half of it came from the log, where each player's hash is sixteen effects. One thread did everything, in 2.75 s of processor time on a busy machine.

| Part | Seconds |
| --- | --- |
| Decoding effects, and finding and writing their keys | 1.1 |
| Packed hashes, tables that grow, new entries | 0.6 |
| Sorted sets | 0.2 |
| Reading, copying and checksums | About 0.7 |

**A wrong guess.** A snapshot lists keys in the order of their hashes, so we expected long probes in the new table. Probing was about a tenth of the first row. Most of it was cache misses, prefetches that were repeated for each field of one key,
and a stall on copying a structure that had just been written.

**What changed.**

- Past its first 8 MB, a load applies on a second thread while the first reads and verifies (`log/beside.rs`). If anything fails, the ordinary load follows as before.
- A run of effects for one key prefetches once, and remembers only the key's place.

**Measured** on a quiet 32-core EPYC, twice each, with `cc08e77d` and `11a2f977` in turn. A machine with two such shards was killed under load.

| | Before | After |
| --- | --- | --- |
| Until the slower shard served | 3.6, 3.6 s | 3.55, 3.63 s |
| Reply p99 over the run | 2.46, 2.52 s | 2.13, 2.20 s |

So **the target is missed, and the slower shard gained nothing.** We had expected a second. The replies suggest that the other gained a third of one. Why the slower did not is unknown, and its load is the next thing to profile.

**Not built.** The rest needs the keys applied by several threads, each taking a share of the hashes. Tables would join easily, but the pools and timers would have to be merged, and `FLUSHALL` and numbered databases make new ones.
Loading a copy as soon as its owner is suspected would gain up to half a second more.
