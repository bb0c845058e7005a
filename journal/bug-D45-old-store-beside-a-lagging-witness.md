# D45. With two nodes, an old store beside a witness that lagged is held back

**Fixed.** It came with the fix for [A28](bug-A28-old-disk-of-an-only-witness.md). The simulator found it: one seed in 85,376 at 7248782, and two with the first form of that fix.

**How it showed.** There were two nodes, one copy and no etcd. The first node's worker was stalled or dead, the power failed, and the store came back from an old copy that was no older than that worker's last record.
The coordinator then said that the machine might have an old disk, and waited for an operator. Nothing was lost. That breaks P20, though P54 allows it, and 253b789 refused every old store.

**Cause.** The second node had a change that the store and the witness beside it both lacked. A snapshot of the whole machine leaves just the same files, and that machine may have gone on to confirm writes alone.

**The first part of the fix.** A change was offered to both witnesses at once, and then waited for the first node's for up to a second. It now goes to that witness first, so the second cannot get ahead while it waits.
That also goes for the change by which a larger cluster drains down to two nodes, which seed 1027980 showed to have been left out.
An independent check then hung the first node's worker, cut the power 0.2 to 1.6 s later, and put the old store back. All 14 clusters started by themselves, against five of eight before.

That left the time from giving up on that witness to the change that drops it.

**The second part.** It is rule 3 in `coordinator/alone.rs`.

- When the first node's witness is given up on, the second node's copy of the change has a note, the entry `passed-over`. A28's rule does not apply to a record with that note.
- From the moment that the note may be sent, the first node accepts nothing alone. That lasts until a later change with no note has been announced, which the second node must therefore have.
  The leader makes such a change as soon as the first witness has caught up. A new leader needs both witnesses for its claim, which has no note.
- So if the second node's newest record has the note, nothing was announced after it. An old disk of the first node is then judged by that record's positions, as it is by a record that has dropped its witness.
- The first witness is passed over only if the others answer, and could announce the change without it. Otherwise the change goes on waiting for it, and it can still go on alone.

Three siblings were found by reading. A claim was offered to both witnesses at once. So was a change while the other witnesses were all drained. A node that was only about to become a witness was also shown a change after a second. All now wait for the first node's witness.

**What would not do.** The note alone. The first node's disk could recover just as the second node died, and it would then confirm writes alone while the second node's record still excused a snapshot of it.
Dropping the witness in the same change would put a second change on top of one that was never announced, which the witnesses' proof does not allow for.

**Tests.** They are in `sim/tests/old_store.rs`, and the first four plant the old behaviour and require that to fail.

- `so_is_one_from_a_blackout_while_a_change_waited_for_that_witness`
- `so_is_one_from_a_blackout_just_as_that_witness_is_dropped`, which was expected to fail
- `so_is_one_from_a_blackout_while_a_claim_waited_for_that_witness`
- `a_note_that_the_stores_witness_was_passed_over_excuses_no_disk_that_went_on_alone`, which cuts the second node's power at twelve moments around the note
- `the_stores_witness_is_not_passed_over_for_one_that_has_gone_or_whose_disk_stalls`

The other two siblings have no test of their own. Rule 3 is not in the witnesses' model.

**Cost.** All of it falls on clusters with one copy and no etcd, and none was timed.

- With two nodes, the second witness gets each change and each claim one sync later. A commit waits for that too while the first node may not accept alone.
- If the second node is lost just as the first node's witness is passed over, nothing is served until it is back. That was already so a moment later, once the first had been dropped.
- An optional entry in the witnesses' records. The protocol is the same.

**An independent attempt.** A check of the second part made 53 rounds with a hung witness, and found nothing. Those rounds may not have hit the short window that it closes.
The independent check judged the tests that changed to be as strict as before, or stricter.
