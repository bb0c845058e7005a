# 306. Loading a shard in parts

**Problem.** A shard of 300 MB served 3.6 s after its machine died, and the target is 2 s. [Entry 247](247-loading-a-large-shard.md) left open why a second thread had not helped.

**The profile.** A timeline of each thread showed it. Noticing the death takes 0.7 s, and reading and verifying about 0.3 s. One thread then applied effects for 3.0 s in one shard and 3.9 s in the other, on a busy machine.
So reading had never been the cost. With enough cores the floor is those first two steps, about 1 s.

| Option | Verdict |
| --- | --- |
| Size the tables in advance | Argued. Growing them was under a fifth of the time |
| Every thread decodes everything, and applies its own keys | Argued. Decoding is then repeated eight times |
| Hand decoded effects to the threads | Argued. One of five bytes becomes about eighty |
| **Split the encoded effects by hash, apply them in parts, and join those** | Chosen. The same `Loader` applies each part |

The table is already cut into segments by the top bits of a hash, so joining moves segments and no key. The parts share one region, and their pools' pages change hands whole. `Clear` and `Select` go to every part.
There are up to eight parts, by the cores that the disk threads may use. A load of under 8 MB starts no thread.

**Measured** with five nodes as processes, at top priority on 32 cores that other work kept full. A machine with two shards of 297 MB was killed under load.

| | Before | After |
| --- | --- | --- |
| Until the slower shard served; each figure is one run | 5.05 s | 1.67, 1.49 s |

One huge key still loads on one thread. The simulator's loads are too small to be split, so the store's tests split every load, and compare it with a plain one.
