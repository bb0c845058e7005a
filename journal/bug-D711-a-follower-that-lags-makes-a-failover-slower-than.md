# D711. A follower that lags makes a failover slower than a load

**Open.** An independent tester of failovers found it in 0.4.0. No fix has been tried yet.

- **How it shows.** After a worker is killed, shards whose followers lag take no write for up to 6 s. With no followers it is under 2.
- **Cause.** A follower applies a large copy member by member, and the load waits for that whole job.
- **Likely fix.** Prefer a follower only if what it lacks costs less than a load.
- **Work-round.** Raise `follow_above` if clients keep copying large collections.
- **Test.** The case `D711_a_follower_that_lags_makes_a_failover_slower_than_a_load.py`, which is expected to fail.
