# 340. Former witnesses must go on refusing an old store

**Problem.** One machine that came back from a snapshot could take the whole cluster back (A79 to A82). An old store names the witnesses of its day, and only the present ones were repaired.
So faults added up on former witnesses while the cluster said `healthy`. Each earlier fix had closed one case.

**The rule** has three parts. The independent check's model left out rival leaders and stamps, so `models/named_disks.py` now searches it with those.

1. Every node is given the record after each start and each change of witnesses. `healthy` waits for the first, and `drain` for the second.
2. The witnesses never shrink to one, and both of a pair accept each change, whatever the copies and the store.
3. A check strikes out the empty disks and also one suspect. If too few are left, it needs a report from every node, and then the old test decides.

| Option | Verdict of the independent check's model |
| --- | --- |
| Never fewer than three witnesses | Loses a change, once witnesses have been away in turn |
| A claim hears most nodes, or all that its record lists | Loses one, the second once the cluster has grown |
| Give the record only to empty disks | Loses one, to an old disk |
| Never trust an empty disk | Safe, but three nodes never restart after one disk dies |
| Always hear every node | Safe, but one dead node that is no witness blocks a restart |
| **All three parts** | Chosen |

**What we built differently, and why.**

- Part 3 replaces the special wait for a record with one witness, since a single suspect is struck out like any other.
- With one copy, a claim still refuses a pair of which one is empty, unless one is drained. We first let it pass, as the model does. But `accept one-witness` and 0.2.0 both let one of a pair go on alone.
- The other nodes need only report, and not promise. We first asked for promises, and a drained node with a full disk then kept a cluster from starting.
- `drain` does not wait for a node that is down and has been deleted from the config. It would never return (D135). Such a machine counts as an old disk if it comes back.
- One node that is no witness is shown the record again each second. That mends a disk which changes under a running node, which no start would show.

**Costs.**

- With one copy and etcd, two nodes stop while either is down, as they already did without etcd. `accept one-witness` is offered there too, and neither of two can be drained.
- We first told 16 nodes at a time. With 1,000 nodes and 8,192 shards that sent 6.7 MB in one turn of the leader, against a limit of 3.7. The leader now sends about 300 kB in each review,
  so by calculation such a cluster serves as soon as before after a cold start, and says `healthy` up to 25 s later. A change of leader tells nobody again.
- `drain` fails after 30 s if a node that stays is down and has missed a change of witnesses. It names that node.

**What no rule can give.** A snapshot from when the cluster was one machine, started with its old config, vouches for itself. [341](341-two-histories.md) stops it when another node joins.
