# E824. Restoring one shard of thousands closes a live cluster for over a minute

**Open.** An independent tester of the operator's tools found it in 0.4.0. No fix has been tried yet.

- **How it shows.** With 4,096 shards, `restore --shards` of one empty shard kept the cluster closed for over a minute.
- **Cause.** By reading: the restore asks the shards for their scripts and functions one after another.
- **Likely fix.** Ask them all at once.
- **Work-round.** Plan for the wait.
- **Test.** The case `E824_a_restore_of_one_shard_of_thousands_closes_the_cluster_for_long.py`, which is expected to fail.
