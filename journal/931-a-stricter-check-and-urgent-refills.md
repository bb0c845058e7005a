# 931. A stricter check of followers, and urgent refills first

These are findings 4 and 3 of [890](890-the-failover-read-by-someone-else.md).

## The check of receipts

It runs only in the simulator, so it could hide a wrong answer and not give one. It accepted an empty slot in any follower, and ignored extra receipts.

A follower may begin from its worker's memory, and a snapshot is taken from memory, so either side may show an undo that the log lacks. An undo now leaves a slot that still holds nothing, but can be told from one that was never filled.
Snapshots carry that in the same format. The check goes both ways, and excuses only such a slot, or a client that may have expired. With it, no seed that we ran showed a fault in the product.

890 also asked to compare `horizon` and `forgotten`. They may rightly differ, since a rollback takes away the block that logged one and leaves it raised in memory. So the check asks instead that a follower's horizon covers each client that it lacks. Tombstones are still not compared.

**Test.** `a_follower_may_differ_from_a_load_in_a_slot_only_where_an_undo_has_emptied_it`.

## Refills

A shard whose other disks had stalled waited its turn among refills that could be spared, since those disks still held all that was committed. It now goes first, and the refill that is under way is hurried as before.
Letting it start beside that one was the other option. That would double a worker's bound on refills, and the room that they need.

**Test.** `a_refill_that_commits_wait_for_hurries_the_one_under_way_and_passes_those_that_wait`. Without the order it is last. Without the hurry it begins after 520 ms, against a limit of 150.
