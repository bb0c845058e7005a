# E666. An interrupted `promote` cannot be run again

**Fixed.** An independent tester of the archive found it on dc9f5496.

**How it showed.** A `promote` that was killed while it loaded the last cut asked for a URL when it was run again.

**Cause.** Its own restore deleted the follower's note, whose key went by the restore's id.

**Fix.** `promote` loads as a follower does. The note's key goes by the cluster's id, and is written again as soon as its shard has been emptied.

**Cost.** None.

**Test.** `E666_*.py` in `tests/bugs/cases`.
