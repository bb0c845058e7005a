# A56. A sound cluster could be taken for a back-out, and the advice then lost data

**Found by** the independent check of the fix for [A47](bug-A47-back-out-of-an-upgrade-that-began-with-a-rewind.md), on real processes. That fix had caused it.

**How it showed.** acc411f or 539d363 upgraded 253b789 while witnesses were away, and was killed within about a second. The store was then old, lost or out of reach, or its machine went back to a snapshot.
In 11 of 16 such runs this release waited, and said that an upgrade had been backed out. Both of its remedies lost confirmed writes.

**Cause.** Those two builds did not note which witnesses had yet to get a record. So a node that missed the upgrade looks like one that had a record and was backed out.

**Fix.** The message now begins with the remedy for a cluster that was never backed out: start without the nodes that missed the upgrade, or delete their `marks`. The independent check kept every key that way in three runs of three.
A second check found that stopping only those nodes leaves the cluster waiting, since a coordinator remembers their reports until it restarts. So the message says to stop every node first.

**Test.** The tests of A47 in `crates/server/src/coordinator/standby/tests.rs` now require that advice before any word of a rewind. They failed without it.

**Cost.** The wait itself remains, as a cost of A47's fix, and needs an operator. The disks do not tell the two pasts apart. If this release makes the upgrade, the wait ends once every node has started.
