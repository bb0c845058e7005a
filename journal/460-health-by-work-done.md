# 460. Judging health by work done

**Problem.** A machine counted as well while its small messages arrived, and the store while no request failed. So one half-dead machine could stop every shard (D146 to D149), and `status` could say `healthy` meanwhile (E142).

A machine's evidence now all ends in `leader/failures/sickness.rs`, which placement, failover and abdication already read. The store's is in `store_timing.rs`.

## Large packets

| Option | |
| --- | --- |
| Pad every heartbeat | Argued. To cover jumbo frames, 128 workers would send each coordinator 8 MB/s. A lost one would also hold up the signs of life behind it |
| Abdicate when rounds stay unconfirmed | Argued. They also do when witnesses are down, and then no successor can claim, and nobody takes `accept one-witness` |
| Count only reports as the event loop's word | Built. Alone it takes ten seconds, names nobody, and misses a worker with few shards, whose reports are small |
| A probe of 9,000 bytes every three leases, on a link of its own | Built. It is lost only once eight later heartbeats have been answered, so no pause or busy processor can lose one |

## A machine that cannot reach its copies

| Option | |
| --- | --- |
| Hold a load's timeout against its node | Argued. The shards would come back after each stay, and be down again |
| Have the next owner reach the copies before each move | Argued. It adds a step to every sound move, and does not find the fault in the first place |
| Judge by the states of its shards' copies | Argued. A slow disk looks the same, and the evidence leaves with the shards |
| Probe a replica host from when its link breaks until it answers | Built. A sound cluster sends nothing, and a new leader hears of the fault too |

## The store

A request is slow if it takes over half a lease, and at least 300 ms, plus a second for each megabyte. Three slow writes in a row, of four seconds in all, make the leader do without etcd.
It copies the store into its memory and leads on. To the witnesses' rules the real store is then one that has gone back. Stepping down instead would have cost ten seconds.

Leases still wait for a swap that is prompt, so that a large cluster's grants share packets with its cuts. They always wait if there are under three witnesses.

## Wrong guesses

- Leases at first went ahead of the store for every worker. A stopping worker leaves its last reports only once its lease has lapsed, so a stop beside a hung store cost a rollback.
- A machine that was cut off at first lost its shards in a rollback even where stalled shards are never to be evicted.
- The first story required a leader that loses large packets to give way. With a small record it still commits, and then rightly stays.

## Measured

24 nodes as processes, with etcd, 192 shards and 8,000 checked operations a second. Before is a release build and after is a dev build. Each is one run, on processors that other work kept full, so only the counts can be compared.

| Fault | Rollbacks, before and after | The victim's shards were down for | Commit p99 |
| --- | --- | --- | --- |
| None | 0, 0 | | 344, 664 ms |
| A node is killed | 1, 1 | 1.05, 1.24 s | 451, 1,147 ms |
| A node is cut off | 1, 1 | 1.25, 1.01 s | 778, 623 ms |
| The leader's node is killed | 1, 1 | 1.33, 1.47 s | 991, 778 ms |
| A pause of 0.7 s | 1, 0 | 1.25, 1.22 s | 623, 745 ms |
| Some node pauses for 0.3 s in each second | 0, 0 | | 299, 565 ms |
| A node loses 40% of its packets | 0, 0 | 0.74, 1.36 s | 215, 434 ms |

In the last, every copy had left the node after 6.8 and 6.2 s.
