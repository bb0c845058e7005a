# E3. With one copy, a stalled disk holds back every shard's commits

**Open.** With one copy, a write on a sound disk waited 2.5 s for another node's frozen disk, although its session had never touched that node.

**Cause.** Call the stalled shard S. A session runs on S, in a version that will not be persisted, and then on shard A. A's version now depends on S's, and every later version of A depends on that one,
since it may have read what that one wrote. Sessions that move between shards do this to every shard within a few milliseconds of the stall.

## What was built and measured

Three rules were built into the worker's admission of requests, and none was kept. Each answers `Busy`.

- *A late worker stops.* It takes no request while one of its sealed versions has waited too long for its disk.
- *A late dependency is held back.* A request waits if its session's last operation ran on another node, in a version that has been sealed and is not committed. No test of lateness could fire sooner.
- *Every dependency is held back.* The same, whether or not that version has been sealed.

The case is the bug's own: 128 shards on three nodes, sessions that move between them at random, and node 2 frozen for 3 s. Half a second in, a new session writes durably to each of node 0's 43 shards.
Each cell has three runs, in the dev profile on a heavily loaded machine, so the rates are rough. The story is the test below.

| Rule | Shards that commit in time, with 4 sessions | With 64 | Operations a second before the stall, with 4 | The story |
| --- | --- | --- | --- | --- |
| None | 0, 0, 0 | 0, 0, 0 | 1,700 to 3,300 | Fails |
| A late worker stops, after 100 ms | 0, 2, 0 | 0, 0, 0 | 3,300 to 4,400 | Fails |
| A late worker stops, after 10 ms | 4, 27, 32 | 0, 0, 3 | 3,100 to 5,700 | Fails |
| A late dependency is held back | 2, 0, 2 | 0, 0, 0 | 3,600 to 7,000 | Fails |
| Every dependency is held back | 43, 43, 43 | 43, 43, 43 | 108 to 124 | Holds |

The rules that wait for lateness spare only the shards that no session happened to reach first. With four slow sessions and one probe, that luck passed the original case in 6 of 12 runs, so a pass there proves little.
It is gone at 10,000 operations a second, and the cluster is meant for six million. The last rule cures the bug, but a session's operation then takes about 35 ms where it took about one. Commits on demand could shorten that to a sync,
and it would still be a reply that waits for a disk, which the system exists to avoid.

## Why only a rollback or a second disk can cure it

[Journal 570](570-why-one-copy-cannot-hide-a-stall.md) sets this out with each assumption, and what it costs to give one up.

Assume what is promised: no reply waits for a disk, a committed operation survives the loss of power on any machines, and an operation survives only with its session's earlier ones and all that it observed.

1. A session debits on S, and at once credits key `k` on A. Both are answered before S's disk has been asked for anything. Up to here a run in which the disk stalls is the same as one in which it does not, so no rule can refuse these in one and not the other.
2. Another session, which has never touched S, increments `k`. If it is held back, it is not committed. If it runs, it observes the credit, which needs the debit.
3. Suppose that it is called committed during the stall, that nothing has been undone, and that no other disk has the debit. Let every machine lose power. The increment must survive, so the debit must, and no disk has it.

So the increment waits for the stall to end, or the debit reaches another disk, or the debit and the credit are undone. The second is `--copies 2`, with which the commit takes 20 ms. The third is what `--evict-stalled-ms` times.
Step 1 can be repeated for every shard in the same instant. So under any design, sessions that move between shards leave every shard with writes that cannot commit.

The proof does not cover a write to a key that no such session has touched, which is what the original case makes. That one waits because a shard commits a prefix of its log, on which undo, tokens and the cut all rest.
Freeing it needs dependencies by key, and a log from which any subset can be recovered. That is another design than the paper's, and was not tried.

Evicting sooner was only argued. It turns every pause of a disk into lost writes.

## A second disk on demand

A later trial gave a shard a copy on another node once it had been stalled for 250 ms. That is one more condition on `is_stranded` in `placement/copies.rs`.
The owner fills the copy from memory, and commits then count either disk. It works because a refill no longer waits for the stalled copy (journal 440).

| Check | Result |
| --- | --- |
| The original case, three runs | The write took 0.32, 0.02 and 0.41 s, where it took 2.5 |
| The story below | Holds |
| 600 seeds, with `--on-crash rollback` | Clean |
| `a_disk_that_stalls_in_a_long_write_is_given_up_on_as_soon_as_any_other` | Fails, since nothing is rolled back |

It was not kept, though it is the most promising way so far.

- The cut waits until *every* stalled shard is copied. The case's shards are nearly empty. A node with gigabytes would not finish within the stall, and would send them all at every short pause of its disk. It needs a threshold that grows with the data.
- Commits would then rest on another machine's disk alone, until the owner's has caught up.
- Other tests stall a disk to cause a loss, and each would need another way. They were not run against the trial.

**Tests.** `with_one_copy_a_stalled_disk_holds_back_no_other_disks_commits` is expected to fail. Its first half shows that two copies commit through the same stall.
`a_write_that_builds_on_a_stalled_shard_waits_for_a_disk_or_a_rollback` in `crates/dpr/tests/rules.rs` is the proof's scenario.

**What to do.** Use two copies. With one, waits and the durable port stall until the disk recovers, or is evicted after `--evict-stalled-ms`.
