# D821. A restore of one shard that does not fit closes the whole cluster for good

**Fixed.** An independent tester of the operator's tools found it.

**How it showed.** The sound shards had grown into a lost one's room. `restore --shards 0` closed the cluster, filled the disk and stopped. Every shard then refused reads and deletions, and a second run met the same disk.

**Cause.** Only a finished restore of those shards opened the cluster again.

**Fix.** `accept lost-shards` takes the place of an unfinished restore of some shards, empties those, commits and opens. That needs neither room nor the backup. The restore's error and `status` name it. If the restore finishes while the operator is being asked, nothing is emptied.

A failed restore does not open the cluster by itself. Clients would see an empty shard, which the operator has not accepted, and a second run would overwrite their writes. The backup's size is still not compared with the room beforehand, since the leader knows no disk's room ([D820](bug-D820-a-drain-fills-the-other-disks.md)).

**Cost.** `accept lost-shards --yes` now also ends a restore of some shards that is still running. **Test.** `a_restore_that_cannot_finish_is_given_up_and_the_other_shards_serve_again`. On real processes, the case of D821.
