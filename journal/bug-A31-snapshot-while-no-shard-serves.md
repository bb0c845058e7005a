# A31. After a start from a snapshot, a token was told that a missing debit was committed

**Found by** an independent check of the operator's tools, on real processes. It is what the fix of [A11](bug-A11-snapshot-accepts-later-tokens.md) left.

**How it showed.** The nodes with data were stopped for a snapshot, and the coordinator ran on. A token debited a player as service resumed. Later the cluster was started from that snapshot.
The token was accepted, its debit was called committed, and its credit committed. That happened in 12 runs of 12.

**Cause.** A token names the era and the progress of its gateway's view, which says nothing of work that is not yet committed. A start from a snapshot rolls such work back if any shard was in service.
If every process was stopped, the work belongs to an era that the snapshot lacks. This snapshot had neither protection, so the same versions were used again in the same world-line.
By reading, so had one that was taken between a claim and the first shard's load.

**Fix.** The swap that puts the first shard into service also begins an era (`leader/stops.rs`). So every answer is given in an era that a record with no shard in service lacks.

**Test.** `a_copy_from_before_any_shard_served_lacks_the_point_of_every_answer` in `crates/server/src/coordinator/leader/tests.rs`. It failed before the fix. Both forms of the independent check's case now get `BADTOKEN`.

**Cost.** A new kind of change in the feed, within protocol 7. Each start of a cluster takes two eras and not one, at about 10 bytes each.

**What would not do.** A rollback at every start with no shard in service would make a clean stop count as one, which was [E1d](bug-E1d-stop-counts-as-a-rollback.md).
Counting a load as progress would make a claim that came to nothing look like another history, which was [D39](bug-D39-claim-from-an-old-disk.md).

**An independent attempt** found [A35](bug-A35-snapshot-while-some-shards-serve.md).

**What no fix can do.** A token that 253b789 wrote names no era, so one from after a snapshot may look just like one from before it. Such tokens must still open, and the last expires one `--session-ttl` after the upgrade.
