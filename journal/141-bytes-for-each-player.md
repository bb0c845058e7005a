# 141. Bytes for each player: 434, then 415

This was written for e20c5aa. [Journal 207](207-merging-the-worker.md) says which parts of it are in the product.

**Problem.** A stored player took 434 resident bytes, against 585 in Valkey 8.0.1. The target is two thirds of that, which is 390.

**What changed** (`37f7492`).

- A table's segment grows by moving to a larger block. The gap that it leaves is too small for every later segment, and was too small for
  an 8 KiB page of entries. A page of entries may now be smaller, to fill such a gap, if it holds six entries.
- Only a page's own thread can give it back to mimalloc, and an idle thread never allocated enough to do so. In the second before an
  idle heap is trimmed, each thread that allocates now collects once.
- The heap is put in small pages before the arguments are parsed. Parsing had already touched a huge page in every process.

**Measured** on a 32-vCPU Xeon VM, in single runs: the main job at 2M a second for 4 s, and then 18 idle seconds. The figures are sums over
all the cluster's processes of `/proc/PID/smaps_rollup`, and of `memory_bytes` in `tidemark status --json`, for each of 12 million players.

| Bytes a player | No limit | `--max-memory 8GiB` |
| --- | --- | --- |
| Resident, under load | 447 | 430 |
| **Resident, idle** | **415** | **410** |
| Of that, the program's text, which is counted again in each of 19 processes | 19 | 19 |
| In huge pages, which are nearly all shards' slabs | 354 | 354 |
| The store's own count of its data | 339 | 336 |

**The target is missed**: 415 is 71% of Valkey's. Counting the shared text once gives about 400, which misses too. The data are 339 bytes, of which 160 are
the player's state itself, so the allocator has only about 60 left to give.

**Argued, and not built.** Each shard's last slab is half empty on average, which is 11 bytes a player. Giving that back would split a huge page in every shard.
Keys could be stored by their pattern and digits, as the log stores them. That would save about 30 bytes and meet the target, but every look-up,
scan and snapshot would then have to translate a name, on the path whose speed matters most.

**Since then** [journal 184](184-what-an-idle-worker-keeps.md) has brought the idle figure to 385.
