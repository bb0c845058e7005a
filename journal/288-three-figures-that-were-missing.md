# 288. Three figures that were missing

[Entry 254](254-the-roofline-again.md) left these unmeasured. They are single runs of 2 to 4 s on a quiet 32-vCPU EPYC, with the files in memory and no mirrors. Nothing was changed for any of them.

## The C library: 6M/s is missed

`clients/c/rate.c` can now keep to a rate, and times each reply from when its call was due. Its calls are checked counters, and not the main job.

| Threads | Offered, M/s | Served | Reply p99 | Commit p99, ms |
| --- | --- | --- | --- | --- |
| 12 | A closed loop | 6.07 | | |
| 12 | 6 | 5.65 | Over 100 ms | 16 |
| 10 | 6 | 5.17 | Over 100 ms | 14 |
| 12 | 4 | 4.00 | 0.78 ms | 19 |

A call takes its thread about 2 µs, so the client's threads are the limit. Beside the async client's work, a call has a boxed future and three look-ups under locks. We did not profile it again.

## Bytes to disk: met at the peak

The servers wrote 45 bytes an operation at the main job's peak of 13.65M/s, against `496776a`'s 55. With a quarter of the players they wrote 43 at the peak, and 73 at 6M/s.
Tokens through a gateway wrote 145 at their peak. Such short runs need not have their fair share of snapshots.

## Memory under load

| 12 million players, in MB | Anonymous | Tails and rings | Mapped files | Resident, for a player | `Pss`, for a player |
| --- | --- | --- | --- | --- | --- |
| One copy, at the peak | 5,032 | 64 | 290 | 449 | 427 |
| Two copies, at 6M/s | 6,880 | 175 | 326 | 615 | 591 |
| The same, after 10 s idle | 4,917 | 4 | 327 | 437 | 413 |

- About 22 bytes a player are not real. Resident sizes count the binary once for each process, and the idle figure of 362 was `Pss`.
- The rest is mostly the general heap. In a run of a quarter the size with one copy, going idle freed 59 bytes a player there, 14 in the shards' slabs and other mappings, and about 5 in tails.
- That heap holds the redo and undo of uncommitted versions, and the copies' blocks on their way. It keeps its high-water mark until the process is idle, so that no event loop touches a fresh page.
  The run with two copies had a backlog in its warm-up and a commit p99 of 520 ms. We take its 2 GB to be that mark, but did not divide it further.

Giving memory back under load would cost the next stall its page faults, so we left it.
