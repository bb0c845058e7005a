# 321. Trying to break mirrors and held replies

Mirrors had just become the default, and [310](310-order-without-ask.md) had begun to hold replies behind a stale `MOVED`. Someone who wrote neither tried both. All runs were of a debug build, on a busy machine.

## E119: a returning shard stalled a busy connection for seconds

ioredis sent a few commands every millisecond on shared connections, while the load moved from worker to worker and the balancer followed it.
A shard's first move cost nothing. But one that came back within 10 s held every reply on the connection for 2 s. On the durable port there was no such limit, since a connection forgot
its redirections only when all its commands had been answered, and that never happened.

| One run each | Commands over 0.4 s, before | After | Longest, before | After |
| --- | --- | --- | --- | --- |
| The load moves every 3 s, fast port | 12,366 of 134,012 | 132 of 137,880 | 2.7 s | 0.54 s |
| The same, durable port | 4,111 of 34,884 | 0 of 35,316 | 5.7 s | 0.05 s |
| Every 12 s, durable port | 489 of 43,955 | 0 of 66,807 | 2.1 s | 0.04 s |

| Option | Verdict |
| --- | --- |
| Forget every redirection after 0.5 s (argued) | A large pipeline that loses a packet could be reordered |
| Forget at the first two short pieces of input (argued) | A pipeline that is sent command by command could be, if its worker pauses |
| **Forget after 0.5 s and 32 short pieces, or 10 s and 32 of any length** | Chosen. The same rule ends a hold |

The price is that a pipeline which is sent in more than 32 short pieces, over more than 0.5 s, counts as two. The contract says so.
A connection that was idle still waits 0.5 s if a shard returns within 10 s. Through six drains that were undone after 2 s, 50 of GLIDE's 45,681 calls did, which is past its default timeout. Two of 98,000 calls on redis-py's pool did.
One that never pauses, and sends only long pieces or under 16 a second, can still wait 2 s. Our Python and TypeScript libraries send tokens, and never waited over 0.06 s.

## E120: undoing a drain reordered pipelines

The outside check `features_keep_their_promises_while_shards_move` broke P85 in three runs of three, two of them without the change above.
A node with no shards that is not draining was taken for lost, and was no longer named. But that is also how a node looks just after `drain --undo`. So one pipeline's first commands went by that node, and the rest came straight back and overtook them.

A pipeline that is under way now keeps its worker unless there has been a rollback since, as there is for a lost machine. Three runs of three then passed, and each reached the new case.
To keep the worker whatever happened would be simpler, but a client that retries through a failover would be sent to the dead machine for another half second.
A node that stops cleanly takes no rollback, so such a pipeline may still be sent to it.

## Mirrors: nothing found

Only two places can give a `Streamed` reply. One appends its parts, and the other is the chains', which A77's fix covers. Scripts, transactions, blocking commands and the direct path all go through the first.

These runs had mirrors, a recorded history, and no violation:

- TLS and passwords, with lost machines, a backup, and a drain and restart of each node in turn, on the same binary.
- Values of up to 5 MiB beside the checked clients, through nine losses of a machine. The large values were not themselves checked.
- The memory limit, with workers killed and paused.
- Two nodes left of three, which were then paused and had processes killed, and a backup of them. Two copies on one or two nodes are refused at the start.
- Three upgrades from 496776a with its config, after a stop, a kill and a power cut.
- `chaos` with chains, scripts, queues and shifts, through 36 faults, and the outside shape `shifts-two-copies`.

## Two checks were changed

- The upgrade check compared scores as text, so it had failed since they began to be printed as in Valkey. It now compares the numbers, exactly.
- [295](295-four-seeds-and-the-cost-of-one.md) lets a lost read see a native write that got `OOM` after a rollback. That also passed a read that was sent after the refusal, and so a refused write that ran late. It no longer does.
