# 16. Fuzzy snapshots, and one way to repair a copy

**Problem.** The log must shrink without a fork or a pause, and a copy that is empty, old, damaged or far behind must
become whole again, without ever counting for a position that it cannot recover.

**Options.** These were argued, not measured.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What is a snapshot? | An exact committed state, which needs copy-on-write or a replay on each copy | Chunks read from live memory between `begin` and `end`, usable only on a chain through both |
| Where does a refill come from? | A peer's files: a second protocol, racing with that peer's pruning | A fresh snapshot from the owner, by the code that compaction runs all day |
| How does a stream recover? | A message and a state for each of rollback, abort, lag, failure and lost link | Close it and open another. A stream is then one unbroken chain, and a copy can check every job |
| What makes pruning safe? | Fencing alone | A copy deletes only files that it does not need for the committed position and that reach no further. Tenures are in the records as well, so the fence survives a restart |

**Cost.** A copy that is one block behind a new owner is refilled whole, since that owner has no earlier blocks in
memory. A refill needs room beside the old files. A prune trusts the index of what was verified and synced, plus a
listing of the directory; it does not read the snapshot back, which would stall all copies' commits at the same
moment. Nothing scrubs files under a running copy. (Journal 45 has since added a scrub, and catching up without a refill.)

**Evidence.** `cargo test -p tidemark-log --test simulation` runs an owner, its deposed predecessor and up to four
copies through crashes inside batches, power cuts, failed syncs, full, wiped, old and damaged disks, lost links,
rollbacks and moves. It checks the owner's claims by cutting the power to a duplicate disk and loading. The suite
runs 400 seeds; `SEEDS=1000..17000` passed too.

To see whether the tests can fail, sixteen bugs were put in by hand, one at a time. The simulation caught ten (each
missing sync, a stale ack, an ignored floor, a snapshot used across a rollback, and others), and the stories two
more. Of the four that escaped, two got stories of their own: a prune that ignores the segments on its route, and a
rollback that leaves a snapshot queued. Two still escape: dropping the check of each chunk's place, which the digest at
the snapshot's end repeats; and naming the tip in a prune, which is sent only once a snapshot's end is committed.
