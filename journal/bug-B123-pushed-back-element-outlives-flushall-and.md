# B123. A pushed-back element outlives a confirmed FLUSHALL or DEL, loses its deadline, and is reordered

**Open** only for a shard that forgets a removal. The independent check of the fixes to the ports found it.

- **How it showed:** commits stalled, and consumers hung up on their `BLPOP`s. A list was back after a confirmed `FLUSHALL` or `DEL` (P42), another had lost its deadline (P43), and 1 2 3 4 became 3 2 1 4 (P19).
- **Cause:** the [put-back](390-a-blocking-command-has-no-deadline.md) was a bare push, which knew nothing of what had followed its pop.
- **Fix:** the shard [treats the element as if it had never been popped](481-putting-back.md).
- **What is left:** the shard keeps those removals only in memory. It forgets one if it is loaded again before the put-back, or after about a thousand other popped keys or changes to them.
  The element then comes back. So does one that only a trim, or a removal of some ranks or names, would have reached.

**Tests.** `crates/store/src/tests/put_back.rs` compares each case with a store that never popped. Its `a_new_owner_heeds_a_removal_that_the_last_one_ran` is expected to fail.
`B123_a_pushed_back_element_outlives_flushall_and_its_deadline.py` in `tests/bugs/cases` guards the fix.

**Leads.** An independent check saw these once each. The element was dropped after `ZUNIONSTORE K 2 K O`, `ZDIFFSTORE K 2 K O` or `SORT K STORE K`, which would have kept it.
It came back after it had been given a new score, and then removed by `ZPOPMAX` or `ZREMRANGEBYSCORE`.
