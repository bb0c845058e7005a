# 184. What an idle worker keeps

This was written for e20c5aa. [Journal 207](207-merging-the-worker.md) says which parts of it are in the product.

**The problem.** A stored player took 415 resident bytes, and the target is 390 ([journal 141](141-bytes-for-each-player.md)). The way of counting is unchanged: the sum over all processes,
12 s after the main job has run at 2M a second for 4 s. Text is still counted once for each process. These are single runs on a busy 32-vCPU VM.

**The account.** A build that is not kept counted live bytes by size, and asked `mincore` about each of mimalloc's pages. Of 412 bytes, the data were 336. We first looked for savings in them, and found
about 6 in the padding of entries and 4 in the tables' load, both on the path of every request. Neither was built. The rest was kept for work that was not coming:

| Bytes a player | Kept | Now |
| --- | --- | --- |
| 11 | The unused half of each shard's newest slab | Given back after 4 to 8 s with no request at all |
| 5 to 8 | Buffers for direct I/O, as many as had ever been in use | Likewise, but for one huge page of small ones |
| about 9 | mimalloc's pages of half a megabyte, each pinned by a buffer or two | The free blocks' memory is given back when the process is idle |
| 3 | A slab in stock | Likewise |
| 3 | A huge page of mimalloc's tables in each process, nearly all zeros | Split at start-up, which frees those on Linux 6.12 or later |
| 1 | The supervisor's heap, in huge pages | In small ones, as the other servers' are |

**A wrong guess.** Having each thread trim its own pages saved under a byte. A page that has once been full belongs to no thread, and most of the waste was in those. So the heap's thread first adopts them, by
allocating from them. Trimming relies on mimalloc keeping only a link in a free block. A test checks that blocks in use are untouched, so look to it after an upgrade.

**The result** (e1aeca9, a1dfd87).

| Bytes a player | Before | Now |
| --- | --- | --- |
| Idle | 412, 411 | **385, 382** |
| Idle, with `--max-memory 8GiB` | | **384** |
| Idle, after 60 s at 1.4M a second | | 392 |
| At the peak of the 4 s | 446, 454 | 467, 429; 477 with the limit |

**So the target is met as it was counted, and with little slack.** It is missed after a longer run, as the boards thin and receipts gather. Receipts took between 1 and 6 bytes, by how far the load had queued up, and text between 16 and 20.
**Nearly all of the saving is at rest.** Under load only the last two rows of the account apply, and the peaks above say more about how busy the machine was.

**What it costs.** No request does more. The event loop compares one time on each turn. A slab that is given back in part is in small pages until the kernel joins it up again, which is about 3% of the
data after an idle spell. The first growth or large write after such a spell touches fresh memory. We timed neither. There are three more uses of `madvise`, each `unsafe`.
