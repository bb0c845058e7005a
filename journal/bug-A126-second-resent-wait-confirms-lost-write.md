# A126. Of two waits that ioredis resends, the second confirms a lost write

An independent check of the clients found it.

- **How it showed:** two tasks shared one default ioredis client. Each had a `SET` answered by a machine that was cut off, and then sent a wait. ioredis repeated both on a new connection. The first got `ERR`, and the second `[1, 1]`, though its write was lost (P39).
- **Cause:** the fix for A97 took only a connection's first wait for a possible repeat.
- **Fix:** if that one fails, so does every wait that arrives within 250 ms of it.
- **Cost:** a new wait in that time fails too. Two tests that sent one at once now let it pass first.
- **Not changed:** on an unbroken connection only the first wait is told of a loss, as the contract says.

**Tests.** `the_waits_that_may_have_been_repeated_with_the_first_fail_with_it` in the gateway, and `A126_a_second_resent_wait_confirms_a_lost_write.py` in `tests/bugs/cases`.

**A test that changed.** The stock clients' `test_a_wait_in_the_pipeline_of_its_writes_speaks_for_them` demanded that second confirmation on a new connection. Its connection now pauses first, and its assertions are the same. [An independent check](611-tests-that-are-gone.md) agreed.

A stock test of a new connection's first wait, `test_a_new_connection_is_told_of_its_loss…`, was added and then removed. It required `ROLLBACK`, but the documented `ERR` comes if [the write happens to survive](646-changed-tests-judged-a-third-time.md#the-stock-test-that-raced).
