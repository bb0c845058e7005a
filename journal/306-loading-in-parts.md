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
| Until the slower shard served; each figure is one run | 5.05 s | 1.67, 1.49, 1.59 s |
| The same with four shards of the main job's 28 MB | 1.03, 1.34 s | 0.98, 1.07 s |

**A wrong guess** was that this would speed a restart too. The main job's 128 shards already fill every core, so splitting only added work and buffers.
A worker that has more than two loads under way now gives each one thread. That also drops entry 247's second thread and its queue. These are restarts of 16 workers with 3M players, on the same busy machine, with the builds in turn.

| | Until `ready` | Processor time | Memory at that moment |
| --- | --- | --- | --- |
| Before; six runs | 1.75 to 2.3 s | 36 to 46 s | 8.2 to 8.4 GB |
| Every large load in parts; three runs | 2.0 to 2.7 s | 42 to 56 s | 13.3 to 13.7 GB |
| **In parts only beside one other at most**; three runs | 1.7 to 1.9 s | 35 to 38 s | 6.4 GB |

So a load in parts takes about 55 MB more, of which 7 were left eight seconds later. A restart with one or two shards on each worker still pays that.

One huge key still loads on one thread. The simulator's loads are too small to be split, so the store's tests split every load, and compare it with a plain one.
