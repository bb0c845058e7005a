# E570. After a rollback, a sound copy can be called damaged

**Open.** Only the log's line is wrong. Nothing is lost, and another copy serves.

**How it shows.** A worker that is given a failed shard logs once, as an error, `cannot serve: … is damaged or incomplete: nothing intact leads to byte X, and X is committed`. The two numbers are equal.
On 128 machines, 9 of a lost zone's 344 shards did so. On eight local nodes two shards did, whose owner had been cut off from their other copies.

**Cause.** The error is `Behind` only if the copy's log ends before the committed offset, and only that is excused for ten seconds, in `worker/src/loads.rs`.
But a rollback may end partway through a version, at a mirror's offer. A copy that was not needed for that offer can hold the owner's whole block instead, which ends later.

The test shows that such a copy gives this error. We did not read the disks in either run, so that it was the cause there is inferred.
The nine were in a zone that had returned a minute before, so their shards may still have had a fourth copy. With only three, both survivors must have kept the offer.

**The likely fix** is to report a log as behind whenever no block ends at the committed position, and the walk back therefore stops at once. A hole further back would still be damage.

**Test.** `a_copy_that_has_a_whole_block_in_place_of_a_mirrors_part_is_not_called_damaged` in `crates/log/tests/files.rs`.

**What to do.** Ignore the line if its two numbers are equal and the shard serves.
