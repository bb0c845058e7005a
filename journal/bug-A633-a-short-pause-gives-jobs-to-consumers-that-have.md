# A633. A short pause gives jobs to consumers that have left

**Fixed.** An independent tester who followed other testers' leads found it in 0.4.0.

- **How it showed.** A gateway was stopped for 0.3 s while durable pops awaited their commit, and their clients hung up. It woke, and wrote the jobs to the closed connections.
- **Cause.** The poll that the pause interrupted returned no events, so the turn learned of the commit and not of the hang-ups.
- **Fix.** An interrupted poll is made again. And such a reply now leaves only after [a claim](1001-a-shard-returns-a-pop.md), which is sent once the commit is known. So a poll always comes between the two.
- **What it leaves.** A pause between that last poll and the write, which is the moment at which Redis too loses a job.
- **Test.** The case `A633_a_short_pause_gives_jobs_to_consumers_that_have_left.py`.
