# E32. Keys that expired on thousands of shards took one turn of seconds

**How it showed.** One worker had 4,096 shards, and 130 keys of each expired at the same moment. One turn took 2.3 s of processor time, and the first 1.2 s were not [announced](bug-E17-spinning-worker.md).
The worker was not killed, probably since much of that was in the kernel. But it answered nobody meanwhile, and every commit waited.

**Cause.** Each shard might delete 128 keys and sweep as many receipts in a turn, however many shards there were.

**Fix.** At most 128 shards take such a step in one turn, and the next turn goes on from there. Shards with nothing due do not count. In the same case, less than 0.1 s of any turn is now unannounced.

**Test.** `keys_that_expire_on_many_shards_at_once_are_deleted_over_many_turns_and_fairly` in `crates/server/src/worker/tests/long_turns.rs` deleted 76,672 keys in one turn before the fix.

**Cost.** None with up to 128 shards on a worker. With more, expiry takes more turns, and each walks all the shards. No command sees them meanwhile, though `DBSIZE` counts them as before.

**An independent attempt,** by reading and by running its test again, found nothing. Each pass goes on to the last shard before it starts again, so a shard that moves meanwhile can miss only one pass. Commands judge expiry by the time, and not by this sweep.
