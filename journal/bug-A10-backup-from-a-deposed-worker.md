# A10. A backup from a deposed worker reported success, and lacked committed writes

**How it showed.** A shard's owner was cut off, the shard failed over, and more was committed. A backup on the machine that was cut off succeeded, without those writes.

**Cause.** The backup believed the first view that any worker gave it. An idle worker's old view and old data agree with each other.

**Fix.** The backup has its view confirmed, as a client does for a durable read, and otherwise tries the next worker. It does so again before it chooses its cut,
so the time in the manifest is true even if the worker is cut off on the way. The taps need no lease of their own: they must match the confirmed view's world-line and tenures.

**Test.** `no_backup_is_taken_on_the_word_of_a_worker_that_cannot_hear_the_coordinator` in `crates/cli/tests/backup.rs`.

**Cost.** Two round trips to the coordinator. An idle cluster with no leader can no longer be backed up.

**An independent attempt to break it.** A review looked for a confirmation that could overtake the view, come from a deposed leader, or be lost when a link is
replaced, and found none. The script holds.
