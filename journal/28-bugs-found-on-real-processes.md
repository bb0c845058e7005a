# Bugs found on real processes

All runs were on a 32-core Xeon VM that was busy with other builds. `tidemark chaos` found three bugs. None of them gave a wrong
answer or lost anything committed.

## 1. A reset at the end of a handshake crashed the process

`--seed 3 --copies 2 --etcd --faults drain,crash-in-drain,reset,flaky,long-stall,disk-full,wipe-in-turn`. A worker panicked with
`invalid key`. A connection counts as established before the handshake's last write. If that write failed, the connection was
removed but its handshake timer stayed, and a second later the timer removed it again, or closed whichever link had its key by
then. Now removal always clears the timer.

No client saw more than an ordinary crash, so the history was clean. The runner also reads the logs for panics.
Test: `a_reset_at_the_last_step_of_a_handshake_leaves_no_timer_behind`, which fails without the fix.

## 2. One packet lost while reconnecting cost a rollback

The same run, and `--seed 10 --faults reset,flaky,long-stall,disk-full`. Resetting a node's connections for a moment cost a rollback
in 3 of 6 rounds, one of them through that panic. The cause is reasoned, not traced: a worker redials after 20 ms, and if the reset hits the
coordinator's half of the new link, the worker has nothing to send and waits a second for a timer. A lease is 600 ms.

A reset is a fault, so the contract allows that rollback, and I thought of excusing it. But it is cheap to avoid. A worker with no
leader now redials after 100 ms, doubling each time. Both runs then passed, and so did 30 more rounds of resets with no rollback.
Test: `a_link_on_which_no_leader_speaks_is_made_again_within_a_lease_and_then_less_often`.

## 3. In a cluster of three, `drain` never ended

`--seed 3 --copies 2 --etcd`. With two copies each log is kept on three nodes, so a third of three has nowhere to send its copies,
and `drain` waited for them in silence. That is the smallest real deployment. Now it returns once the node owns nothing and the
others hold enough to commit, and says how many spare copies stay.
Test: `a_node_can_be_drained_though_no_other_can_take_its_copies`.

## One shape that still fails

`--seed 8 --copies 2 --etcd --nodes 4 --workers 4 --shards 1024 --rate 10000 --seconds 150`, before these fixes. Fifteen requests
missed a one-second deadline, more than 5 s after the last fault, while shards were still moving home. The six promises held.
Commits were taking 0.4 to 1.1 s, etcd logged slow calls in the same seconds, and the machine was overloaded. With the disk
images in memory, the same seed and limits passed. So the likely cause is 3,072 logs syncing through loop devices onto one busy
disk, with each move waiting for a commit. The limit was not changed.

On the real disk it failed again at 8a38973, with 130 such requests, and again no other violation. Nearly all traffic stopped for a
second, and the etcd of a separate cluster logged slow calls at that moment too. So the whole machine stalled, though this cluster
may be what stalled it. It is not one of the shapes below.

At dde7b51, as the only cluster on the machine, the same command passed. That clears nothing: no change was aimed at it, and one
pass after two failures does not show the cause. Take it that 3,072 logs are too many for one shared disk. A log for each worker
would be the cure. [Entry 44](44-a-log-per-shard-or-per-worker.md) measures that, and builds it.

## The hour

At commit 2b7c4e7, 15 runs of `tidemark chaos --seconds 250`, five at a time, each in another shape: 1 to 6 nodes, 3 to 1,024
shards, one and two copies, with and without etcd, checkpoints from 5 to 300 ms, and 4,000 to 50,000 operations a second.

| Time under faults | Faults | Operations | Rollbacks told | Longest loss | Violations |
| --- | --- | --- | --- | --- | --- |
| 3,760 s | 1,369 | 43,161,979 | 447,886 | 901 ms | 0 |

At 8a38973, three more runs were clean: 424 s, 165 faults and 21,368,892 operations. Checking the largest history, of 18 million,
took about 36 s on one thread of the busy machine.

At 4ce7253 the hour was repeated: 15 runs of 245 s, seeds 201 to 215, seven or eight at a time, with 1 to 6 nodes and 3 to 256
shards. That made 3,702 s, 1,441 faults, 28,786,741 operations and 323,921 rollbacks told. The longest loss was 901 ms, and there
was no violation. `tidemark sim --seeds 100000` was clean on the same commit.

## A crash in a flood

`--flood 200000 --shards 128 --nodes 2 --workers 2 --seed 6`, at 1fafd43. A worker was killed with 250,000 requests submitted and
unanswered. 92,367 sessions were told of a loss, and went on to send 277,145 requests before they acknowledged. None of their
writes is in the final read. Once a client has heard of the rollback it refuses such requests itself, so only those sent before
then test the shards. They do: with the shards' world-line check removed, this scenario fails (see entry 27).

## Shifts and trunks under faults

Each run had `--balance-above 100 --couriers 2 --rate 10000 --workers 8`, on the busy machine. None found a violation.

| Commit | Also | Seconds | Faults | Shifts | Operations |
| --- | --- | --- | --- | --- | --- |
| c529162 | `--nodes 2 --shards 16 --seed 1` | 91 | 29 | not logged | 625,550 |
| c529162 | `--nodes 4 --copies 2 --etcd --shards 32 --seed 2` | 89 | 28 | not logged | 704,437 |
| before 86a1a61 | `--nodes 2 --shards 22 --seed 3`, with ten kinds of fault, half of them of disks | 70 | 23 | 134 | 512,135 |
| a2726eb | `--nodes 2 --shards 16 --seed 4` | 120 | 51 | 58 | 903,652 |
| a2726eb | `--nodes 4 --copies 2 --etcd --shards 28 --seed 5` | 121 | 36 | 150 | 1,034,828 |

One node of 32 shards was also killed or stopped 28 times under uneven writes, and started each time with 1 to 8 workers, drawn at
random. There were 97 shifts, and every committed write was there each time.
