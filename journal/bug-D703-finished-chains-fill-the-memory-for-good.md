# D703. Finished chains fill the memory for good

**Fixed.** An independent tester of the system's limits found it in 0.4.0.

- **How it showed.** On thousands of shards, plain chains left a cluster with no keys and `OOM` for new data. No flush or restart freed the memory.
- **Cause.** Each shard kept a floor for every home that had ever sent it a step, only to refuse a late step whose receipt had gone. It also logged each rise of each floor.
- **Fix.** Two to four seconds after its last receipt of a home has gone, a shard forgets that home, and raises one logged version. A step carries its home's committed version, and one with no receipt is refused if that is lower. A floor is logged only where it drops a receipt.
  Forgetting at once was rejected, since quick homes would then raise the version past every attempt on a slow link. `models/one_floor.py` passes the rule and fails three others.
- **Cost.** A few bytes in each step, and a new kind of log entry. Steps from a home whose commits lag the cluster's by over two seconds wait for them. Floors that an earlier release left go in the first seconds.
- **Tests.** `a_shard_keeps_nothing_for_long_of_the_chains_that_are_over` and `a_forgotten_home_takes_no_memory_and_its_late_steps_are_refused_after_a_load_too`. The tester's scene now ends with 4 of 24 MiB in use.
