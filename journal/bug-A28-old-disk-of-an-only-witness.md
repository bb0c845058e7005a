# A28. With one copy, the old disk of an only witness is served

**Fixed** by [entry 202](202-waiting-instead-of-guessing.md), which replaced the rules below. It is what the fix of [A23](bug-A23-store-goes-back-with-its-only-witness.md) left, and was found beside [D39](bug-D39-claim-from-an-old-disk.md).

**How it showed.** With one copy and no etcd, the other nodes went away, so the machine with the store became its only witness, and confirmed writes to its own shards. It then came back with an old disk and store.
Every node joined, the cluster said `ready`, and those writes were missing. That breaks P1, P18 and P55.

An independent check of the core found a second way, with no node down. Either of two witnesses could accept alone, so a write was confirmed 10 ms after the second's worker was paused, with no change of witnesses.

**Cause.** Nothing outside that disk had seen the writes.

**Half of it was a regression.** A script took the other nodes away one after another, by a kill or a clean stop, with a snapshot from before or after that. The results were the same for both ways.

| Nodes | The snapshot | 253b789 | Before this fix | Now |
| --- | --- | --- | --- | --- |
| 2 | Lacks a commit that node 1 saw | Refused | **Lost** | Waits |
| 2 | Is from the outage | **Lost** | **Lost** | **Lost** |
| 3 | Lacks a commit that node 1 saw | Refused | **Lost** | Nothing is confirmed alone |
| 3 | Is from the outage | **Lost** | **Lost** | Nothing is confirmed alone |

So 253b789 went on alone with three nodes too. The regression came with the repair of old stores ([A2](bug-A2-one-lost-disk.md)). No release confirmed the write when two of three nodes were killed together.

## The fix

`coordinator/alone.rs` has the rules. They apply only with one copy and an embedded store.

1. With two other nodes that are not drained, the store's machine accepts nothing alone, and does not become the only witness. If it already is, no lease is granted until another node has been added.
2. If the machine may have gone on alone, and another node's record is newer than both its store and its own witness, that witness counts as empty. This ends the regression.
   A store that is missing, or older than the witness beside it, is still written again. So deleting the store is how an operator gives up what was confirmed alone.

A witness that had only lagged, beside an old store, would look like an old disk to rule 2. So with one other node, a change waits for the store's own witness until that is due to be dropped,
and rule 2 does not apply to a record that has dropped it. What that left was [D45](bug-D45-old-store-beside-a-lagging-witness.md), which is fixed.

The contract had gained an exception for this, which is gone.

**Tests.** `with_one_copy_a_whole_machine_that_is_older_than_the_other_nodes_record_is_not_served` is in `crates/cli/tests/wrong_disks.rs`. In `sim/tests/old_store.rs`,
`the_machine_with_the_store_commits_nothing_alone_if_there_are_two_other_nodes`, `an_old_disk_of_the_machine_with_the_store_is_not_taken_if_it_may_have_gone_on_alone` and
`an_old_store_beside_a_witness_that_only_lagged_is_written_again` also plant the old rules, and require those to fail. Random runs put back no disk with one copy.

**Tests that changed.**

- The story in which nodes fail down to the last now has a shared store. A new one, with an embedded store, goes down to two.
- `nodes_that_have_been_let_go_are_not_made_witnesses_again_while_a_shard_is_in_service` still runs as it did, but its planted bug now shows only with a shared store, so that was added.
- The stories of A18 and D39 delete the store, since rule 2 would stop them before the rule that each guards. That of D39 has two nodes, because of rule 1.
- `the_first_of_two_machines_rejoins_by_itself_with_a_store_from_before_a_rewind` now has a store that is older than its witness. If they are of one instant, rule 2 holds them back.
  An independent check found that this left `is_only_old` unguarded. So the former steps are now `the_first_of_two_machines_waits_with_a_store_and_a_record_from_just_before_a_rewind`,
  which requires that wait, no talk of another history, and that deleting the store loses nothing. It fails with `is_only_old` switched off.

**Cost.**

- With three nodes or more, nothing is served while only the store's machine is up. It then needs the last other witness back, and not just any node. If that one's disk is lost, it takes `tidemark rewind`.
  Undoing the drains of two nodes that are stopped has the same effect, until one is started.
- With two nodes, a commit waits for the sync of the store's own witness and then, unless that one may accept alone, for the other's, where either's did. If that witness is lost, commits stop for about a second, once. Neither was timed.
- With two nodes, an old disk of the first keeps the second's shards out too. So does a store that lacks just one change, which was never announced, if only the second node had accepted it.
- An optional entry in the store, `store-node`.
- Rule 1 caused [D42](bug-D42-drain-of-a-needed-witness.md), which is fixed.

## What failed

**The first attempt** let the store's machine accept nothing alone unless every other node was draining. It stopped the loss. But an independent check's script for [D3](bug-D3d-no-expiry-while-shard-0-is-out.md), which is not in this repository,
needs one of two nodes to commit alone, and so does the story of a tail that no disk takes. Two other stories broke too, and a cluster that already had an only witness still lost writes.

**The second attempt** (df7e04a) let that machine go on alone beside one other node, but first synced each such change to a file outside its directory. No claim took a record older than that file.
It held back an old `dir` from the outage, though not a whole machine. An independent check of the fix then found these, and it was taken out:

- The old disk was still served if it was from while node 1's disk was frozen, since the change that made node 1 a witness again was not written there. So it was with node 1 drained.
- It was also served if it came back at another path, since the file was named after `dir`.
- A user who could write only to `dir`, as with a read-only root, lost about 160 answered writes in a clean stop, and the cluster did not start again.
- After an upgrade had been backed out as the guide says, the next upgrade stayed down, and its first advice would have lost data.

A start from a snapshot of every disk needed the file deleted too, and five older tests had to learn that. So it broke documented procedures, to protect part of a case that stayed open.

At first rule 2 had no wait for the store's own witness, and seeds 649, 2533, 2545 and 2665 waited for ever beside one that had only lagged. With the wait, seeds 0 to 2999 pass, and no checker has changed.

## What is left

With two nodes, machine 0 confirms writes alone while node 1 is down, drained, or only slower, as in the second way above. A snapshot of it that has every change that node 1 saw is served.

Take node 1 down, and a snapshot of the whole of machine 0. In one past, machine 0 loses power at that instant. In the other it confirms a write, and is then put back to the snapshot.
Every byte on both machines is the same. P20 says that the first must recover with no operator, and P55 that the second must not serve. So both can hold only if machine 0 confirms nothing alone.

That is a fix, and it is the first attempt above. Neither the requirements nor the list of promises asks that one of two nodes commit alone. The design of 253b789 does say so, and D3's script relies on it.
To take it, make `Alone::of` give `Never` for one other node.

A larger cluster is open to the same while at most one other node is not drained, or if the whole machine goes back to a time when it was the only witness, under an earlier release or before the cluster grew. It then serves until a node joins that has a later record.

`with_one_copy_the_old_disk_of_an_only_witness_is_not_served` in `crates/cli/tests/wrong_disks.rs` failed until then.

**An independent attempt.** After the second attempt was taken out, an independent check ran 292 steps of stops, drains, kills, pauses, upgrades and old disks on two to four nodes under a checked load. Nothing confirmed was lost, and eight of eight snapshots from a healthy time were held back.
In one timing, durable writes to the second node stalled for 1.03 s while the first node's worker was dead, where 7d9f33a took 0.07 s.
The independent check also found that the story of the lagging witness had lost its bound of 950 ms on the rollback. It now has one of 1.5 s, since the rollback waits for that witness.
