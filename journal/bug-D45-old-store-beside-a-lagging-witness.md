# D45. With two nodes, an old store beside a witness that lagged is held back

**Open, and much narrower than it was.** It came with the fix for [A28](bug-A28-old-disk-of-an-only-witness.md). The simulator found it: one seed in 85,376 at 7248782, and two with the first form of that fix.

**How it shows.** There are two nodes, one copy and no etcd. The first node's worker is stalled or dead, the power fails, and the store comes back from an old copy that is no older than that worker's last record.
The coordinator then says that the machine may have an old disk, and waits for an operator. Nothing is lost. That breaks P20, though P54 allows it, and 253b789 refused every old store.

**Cause.** The second node has a change that the store and the witness beside it both lack. A snapshot of the whole machine leaves just the same files, and that machine may have gone on to confirm writes alone.

**What is fixed.** A change was offered to both witnesses at once, and then waited for the first node's for up to a second. It now goes to that witness first, so the second cannot get ahead while it waits.
That also goes for the change by which a larger cluster drains down to two nodes, which seed 1027980 showed to have been left out.

**What is left.** When that witness is given up on, the change that was waiting goes to the second node, and the change that drops the witness follows. A blackout between those two, which is one round trip, still leaves that state.
Making them one change would end it. That would put a second change on top of one that was never announced, which the witnesses' proof does not allow for, and it has not been built.

**Why A28's rule stays.** Without it, that snapshot is served, and confirmed writes are missing with no error. That is worse than this wait.

**Tests.** In `sim/tests/old_store.rs`, `so_is_one_from_a_blackout_while_a_change_waited_for_that_witness` plants the old behaviour, and requires that to fail. `so_is_one_from_a_blackout_just_as_that_witness_is_dropped` is expected to fail.
The story that they share now takes the moment of its blackout as an argument, and looks for that moment every 100 µs.

**Cost.** With two nodes, one copy and no etcd, the second witness gets each change one sync later. A commit waits for that too while the first node may not accept alone. That was not timed.

**An independent attempt.** A tester hung the first node's worker, cut the power 0.2 to 1.6 s later, and put the old store back. All 14 clusters started by themselves, against five of eight before the change.
