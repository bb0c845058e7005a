# B82. `BLPOP` gives nil for a list that has a job, while another gateway is paused

**Who found it.** The independent check of recorded histories found it on 3dcb6e1e.

**How it shows.** Breaks P19, P16. The contract: "The surviving operations on each key are linearizable." Pausing a node may cost time, but never a right answer. docs/clients.md: others wait for a woken waiter "unless it is silent for 250 ms".

Idle consumers wait with BLPOP at node 2, whose gateway has 8 threads, as it does by default on 16 cores. That gateway is paused. A job is pushed at node 0, and confirmed. On the durable port of node 0, one client then sends LRANGE, BLPOP with a timeout of 1 s, and LRANGE. Both reads show the job, and the pop between them gives nil. Redis would give it the job at once.

**Cause.** When a pop's time is up and it does not have its turn, `run_blocking` (crates/worker/src/shard/blocking.rs) answers nil without looking at the list. Silent waiters are passed one link at a time (`pass_over_silent_links` in requests/waiters.rs), so that lasts 250 ms for each of the gateway's threads.

**Fix.** A command whose time is up stays in its queue while its keys have anything. When one link proves silent, one waiter of every other link in its queues is woken, so they time out together.

**Test.** `B82_a_blocking_pop_finds_nothing_in_a_list_that_has_a_job.py` in `tests/bugs/cases`. Also `a_pop_whose_time_is_up_waits_out_all_silent_links_at_once` in the worker's tests.

**Cost.** Behind a paused gateway, a pop can take half a second longer than its timeout.
