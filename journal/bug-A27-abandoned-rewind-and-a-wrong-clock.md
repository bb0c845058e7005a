# A27. A clock that is set back lets a store from an abandoned rewind replace the record

**How it showed.** It is [A20c](bug-A20c-abandoned-rewind-of-two-nodes.md)'s case, with the clock a day ahead while `tidemark rewind` ran. All that the live history committed afterwards then seemed to have been given up, and was replaced.

**Cause.** Only the time said whether a record that lacks the rewind came before it or after.

**Fix.** The first claim of a rewound store reads the witnesses' records anyway. It now keeps the eras of the newest, and which witnesses had that history (`GivenUp`, in `coordinator/rewind.rs`). A cluster that goes on from a snapshot begins a new era.
So if one of those nodes later lacks the rewind and has progress in another era, it is of another history, whatever its time. The rules of [A16](bug-A16-disk-from-an-abandoned-history.md) then apply: two other nodes outvote it, and otherwise the coordinator refuses.
A store is judged in the same way before it is written again on one node's word.

**Tests.** The two in `crates/cli/tests/wrong_disks.rs` whose names end in `though_the_clock_has_been_set_back`. Both failed before the fix. They need libfaketime.

**Cost.** An optional entry in the store, `given-up`. Suppose that every witness had an old disk at the rewind, and one's newer disk then comes back. Fewer than three nodes now refuse it, where they took it for an old one.

**What no fix can do.** Of a node that gave the first claim no record, or if there has been no claim, nothing is known. Its files are the same whether they were written before the rewind or from a snapshot afterwards, apart from their times.
To refuse them all would refuse every rewind. A rewind by an earlier release recorded nothing. [guarantees.md](../docs/contract.md#limits-that-no-fix-can-remove) states this.

**An independent attempt,** by reading and by running its tests again, found nothing. Each use of `GivenUp` can only turn an acceptance into a wait or a refusal, so it cannot itself lose data.
It went through a second rewind, a claim that fails, a witness that answers late, a copied cluster and eras that have been forgotten, and none refuses a cluster whose disks are its own.
Three nodes with one away refuse that newer disk too, as two would, until the third is started.
