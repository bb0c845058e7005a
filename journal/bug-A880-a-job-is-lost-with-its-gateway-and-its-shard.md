# A880. A job that nobody was given is lost if its pop's gateway and its shard fail together

**Open.** It is what the fix of [A634](bug-A634-a-job-that-nobody-was-given-is-lost-with.md) leaves, and was found while that was designed.

- **How it shows.** A durable blocking pop waits for its commit. One machine has both its gateway and its shard, and is lost. The pop then commits, and its element is gone. The same holds if the gateway dies and its rollback undoes later work on that shard, or the disk is full, or the reply has over 16 MiB.
- **Cause.** A claim is answered from memory. So a shard that has lost the end of its log cannot tell whether a pop was claimed, and returning it might give one job to two consumers.
- **What was tried.** [1001](1001-a-shard-returns-a-pop.md) has three designs. Waiting for the claim's commit passes this scene, but only moves the window, and doubles every pop's wait.
- **The fix that is left.** Let the reply wait until its claim is mirrored, and have each recovery record the shards that lost nothing mirrored. Those may return every unclaimed pop. It changes the leader's stored record.
- **Work-round.** Use `BLMOVE` or a stream's group.
- **Test.** The case `A880_a_job_that_nobody_was_given_is_lost_with_its_gateway_and_its_shard.py`, which is expected to fail.
