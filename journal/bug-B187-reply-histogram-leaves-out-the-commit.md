# B187. The histogram of replies leaves out the wait for the commit

It was found on 17b4b48b.

**How it shows.** Replies took 100 ms on the default port, and `reply_seconds` had them all under 25 ms.

**Cause.** The client stopped its clock at the shard's answer, which the gateway then kept. Chains and retries were not timed at all.

**Fix.** The gateway tells its client which replies it keeps, and those are timed until their commit ([750](750-true-figures.md)).

**Test.** `B187_reply_histogram_leaves_out_the_wait_for_the_commit.py` in `tests/bugs/cases`.
