# A634. Jobs that nobody was given are lost with their gateway

**Fixed,** but for [A880](bug-A880-a-job-is-lost-with-its-gateway-and-its-shard.md). An independent reader of the contract's limits found it in 0.4.0.

- **How it showed.** Commits stalled, consumers hung up with no byte of a reply, and their gateway was killed. All eight confirmed jobs were gone.
- **Cause.** The shard kept only hashes of what was popped. The elements were in the gateway, which alone could push them back.
- **Fix.** A pop whose reply waits for its commit leaves its push with the shard, in the log. The shard runs that unless the gateway claims the pop within two seconds of the commit. [1001](1001-a-shard-returns-a-pop.md) has the options.
- **Cost.** Such a pop logs its elements once more, and takes one more round trip to its shard.
- **Tests.** `a_withheld_pop_is_either_claimed_or_returned_by_its_shard_even_after_a_failover`, and the case `A634_a_job_that_nobody_was_given_is_lost_with_its_gateway.py`.
