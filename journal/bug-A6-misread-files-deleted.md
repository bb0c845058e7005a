# A6. A killed worker's successor deleted files that it had misread

**How it showed.** With one copy, a worker was killed, and its successor read one bit of the snapshot wrongly. The snapshot was deleted, and
the shard never served again. A misread spool lost its marker in the same way.

**Cause.** A copy swept its useless files, and removed the markers of other spools, whenever a stream opened. That assumed that the owner had
loaded the shard. The owner of an adopted shard has loaded nothing.

**Fix.** A copy is swept only after a load, or once it holds the committed position and has reached its owner's tip. It is not enough that it
found some position. It may have found only a newer snapshot, which a rollback can undo. Or it may lack a block that the dead worker had
reported, and that is yet to be committed. Every spool that has been read keeps its marker until then, whatever is filed meanwhile.

**Tests.** In `crates/log/tests`: `an_owner_that_has_loaded_nothing_causes_no_misread_snapshot_to_be_deleted`,
`a_misread_snapshot_is_kept_while_the_one_that_follows_it_may_be_rolled_back` and `a_marker_stays_until_the_copy_is_known_to_be_whole_without_its_spool`.

**Cost.** `Open` also carries the committed position. A copy that lags keeps a dead worker's spool, and any unfinished snapshot, until it has caught up.

**An independent attempt to break it.** A review followed each deletion (sweep, prune, an abandoned refill, a marker) for a misread snapshot, segment and spool,
under an owner that has loaded nothing. Each needs a route to the committed position first. Both scripts still hold.
