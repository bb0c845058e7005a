# B123. A pushed-back element outlives a confirmed FLUSHALL or DEL, loses its deadline, and is reordered

The independent check of the fixes to the ports found it.

- **How it showed:** commits stalled, and consumers hung up on their `BLPOP`s. A list was back after a confirmed `FLUSHALL` or `DEL` (P42), another had lost its deadline (P43), and 1 2 3 4 became 3 2 1 4 (P19).
- **Cause:** the [put-back](390-a-blocking-command-has-no-deadline.md) was a bare push, which knew nothing of what had followed its pop.
- **Fix:** the shard [treats the element as if it had never been popped](481-putting-back.md). At first it noted removals only in memory, and so forgot them in a failover,
  or after a thousand others. [Now each pop is logged as a loan](591-loans.md), which a removal cancels.
- **Siblings** that an independent check found: the element was dropped after `ZUNIONSTORE K 2 K O`, `ZDIFFSTORE K 2 K O` or `SORT K STORE K`, which would have kept it.
  It came back after it had been given a new score, and then removed by `ZPOPMAX` or `ZREMRANGEBYSCORE`. Both are fixed.

**Tests.** `crates/store/src/tests/put_back.rs` compares each case with a store that never popped, also with a failover before and after the removal.
`B123_a_pushed_back_element_outlives_flushall_and_its_deadline.py` in `tests/bugs/cases` has real processes.
