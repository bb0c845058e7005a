# A28. With one copy, the old disk of an only witness is served

**Fixed in part, and open for a whole machine of two.** It is what the fix of [A23](bug-A23-store-goes-back-with-its-only-witness.md) left, and was found beside [D39](bug-D39-claim-from-an-old-disk.md).

**How it showed.** With one copy and no etcd, the other nodes went away, so the machine with the store became its only witness, and confirmed writes to its own shards. It then came back with an old disk and store.
Every node joined, the cluster said `ready`, and those writes were missing. That breaks P1, P18 and P55.

A tester of the core found a second way, with no node down. Either of two witnesses could accept alone, so a write was confirmed 10 ms after the second's worker was paused, with no change of witnesses.

**Cause.** Nothing outside that disk had seen the writes.

**Half of it was a regression.** A script took the other nodes away one after another, by a kill or a clean stop, with a snapshot from before or after that. The results were the same for both ways.

| Nodes | The snapshot | What goes back | 253b789 | Before this fix | Now |
| --- | --- | --- | --- | --- | --- |
| 2 | Lacks a commit that node 1 saw | The directory, or the note too | Refused | **Lost** | Waits |
| 2 | Is from the outage | The directory | **Lost** | **Lost** | Waits |
| 2 | Is from the outage | The note too | **Lost** | **Lost** | **Lost** |
| 3 | Lacks a commit that node 1 saw | The directory, or the note too | Refused | **Lost** | Nothing is confirmed alone |
| 3 | Is from the outage | The directory, or the note too | **Lost** | **Lost** | Nothing is confirmed alone |

So 253b789 went on alone with three nodes too. The regression came with the repair of old stores ([A2](bug-A2-one-lost-disk.md)). No release confirmed the write when two of three nodes were killed together.

## The fix

`coordinator/alone.rs` has the rules. They apply only with one copy and an embedded store.

1. With two other nodes that are not drained, the store's machine accepts nothing alone, and does not become the only witness. If it already is, no lease is granted until another node has been added.
2. With one other node, it goes on alone. But once that node has no link or is 250 ms late, each change is first synced to a note outside the node's directory. No claim takes a record that is older than the note.
3. If the machine may have gone on alone, and another node's record is newer than its store while its own witness and note are not, that witness counts as empty. This ends the regression, even if the note goes back too.
   A store that is missing, or older than the witness or the note beside it, is still written again. So deleting the store is how an operator gives up what was confirmed alone.

The contract had gained an exception for this, which is gone.

**Tests.** `with_one_copy_the_old_disk_of_an_only_witness_is_not_served` in `crates/cli/tests/wrong_disks.rs` was the test of the open bug. Beside it is
`with_one_copy_a_whole_machine_that_is_older_than_the_other_nodes_record_is_not_served`. In `sim/tests/old_store.rs`, `the_machine_with_the_store_commits_nothing_alone_if_there_are_two_other_nodes` and
`an_old_disk_of_the_machine_with_the_store_is_not_taken_if_it_may_have_gone_on_alone` also plant the old rules, and require those to fail.
The second has both ways, since it cuts the power before node 1 is dropped, and after. Random runs write the note, but put back no disk with one copy.

**Tests that changed.**

- The story in which nodes fail down to the last now has a shared store. A new one, with an embedded store, goes down to two.
- `nodes_that_have_been_let_go_are_not_made_witnesses_again_while_a_shard_is_in_service` still runs as it did, but its planted bug now shows only with a shared store, so that was added.
- The stories of A18, D39 and an empty witness delete the note, and the first two the store, since the new rules would stop them before the rule that each guards.
- Tests that put a whole cluster or machine back to a snapshot delete the note too.
- `the_first_of_two_machines_rejoins_by_itself_with_a_store_from_before_a_rewind` now has a store that is older than its witness. If they are of one instant, rule 3 rightly holds them back.

**Cost.**

- With three nodes or more, nothing is served while only the store's machine is up. It then needs the last other witness back, and not just any node. If that one's disk is lost, it takes `tidemark rewind`.
- With two nodes, a commit waits for both witnesses' syncs, where either's did. While one is away, it waits for one more sync instead, and for ever if the note can be written nowhere. Neither was timed.
- With two nodes, an old disk of the first keeps the second's shards out too. So does a store that lacks just one change, which was never announced, if only the second node had accepted it.
  Going back to a snapshot on purpose may take deleting the note.
- A file of 512 bytes outside `dir`, which nothing deletes, and an optional entry in the store, `store-node`.

## What failed

An earlier attempt let the store's machine accept nothing alone unless every other node was draining. It stopped the loss. But the script `receipts_never_expire_while_shard_0_is_out` of [D3](bug-D3d-no-expiry-while-shard-0-is-out.md)
needs one of two nodes to commit alone, and so does the story of a tail that no disk takes. Two other stories broke too, and a cluster that already had an only witness still lost writes.

At first rule 3 took a witness that had only lagged, beside an old store, for an old disk, and seeds 649, 2533, 2545 and 2665 waited for ever. So a change is also noted when the store's own witness is late.
`an_old_store_beside_a_witness_that_only_lagged_is_written_again` guards that.

## What is left

Take two nodes, of which node 1 is down, and a snapshot of the whole of machine 0. In one past, machine 0 loses power at that instant. In the other it confirms a write, and is then put back to the snapshot.
Every byte on both machines is the same. P20 says that the first must recover with no operator, and P55 that the second must not serve. So both can hold only if machine 0 confirms nothing alone.

That is a fix, and it is the one that failed above. Neither the brief nor the list of promises asks that one of two nodes commit alone. The design of 253b789 does say so, and D3's script relies on it.
To take it, make `Alone::of` give `Never` for one other node. The note would then be needed no more.

A larger cluster is open to the same if the whole machine goes back to a time when it was the only witness, under an earlier release or before the cluster grew. It then serves until a node joins that has a later record.

`with_one_copy_and_two_nodes_a_whole_machine_that_goes_back_while_alone_is_not_served` in `crates/cli/tests/wrong_disks.rs` is expected to fail.
