# 800. Two stalled disks

**Problem.** When two of a shard's three disks stall, it persists nothing. Under dense traffic every shard depends on it, so nothing commits, and after 0.9 s every session reaches its bound on loss. A stall of 3 s stopped all 24 shards for 2.1 s.

| Option | Verdict |
| --- | --- |
| Evict the shard sooner | Argued. It turns each pause of two disks into lost writes |
| Stop the shard as soon as it is late | [E3](bug-E3-one-stalled-disk.md) measured it: by then everything depends on it |
| Put only its uncommitted blocks on a third machine | Argued. Fast at any size, but a commit would rest on a copy that cannot be loaded alone. Recovery would have to join two disks |
| **Give it a whole extra copy** | Chosen. It needs no new protocol, since a move adds and retires copies in the same way |

**What counts as a stall.** The first idea was the owner's view: two copies that do not answer. A full network looks the same, and a refill would feed it. So each worker speaks only of its own disk, which has had one of its blocks for 150 ms with no progress.
The leader then waits 75 ms, so that disks which share a device have all spoken, and does nothing if most have stalled. It also waits as long as the refill would take at 1 GB/s, which at worst doubles the cost of a stall that goes on.

**Result.** Six nodes in three zones on five cores of a busy machine, 24 shards of 42 MB, 500,000 operations a second, and two file systems frozen for 3 s. No answer was wrong, and nothing was rolled back.

| Build | Longest read on another shard, ms | Longest commit, ms | Worst 100 ms, as a share of the rate |
| --- | --- | --- | --- |
| 379a4245 | 2,139 | 3,145 | 0 |
| With stand-ins, twice | 45, 22 | 921, 795 | 0.87, 0.90 |

**What is left.** The commit came just inside the bound on loss, so larger shards will still stop for the rest of their refill. A node that writes no shard of its own never notices its stall. Three nodes have no disk to spare. One copy is unchanged.
