# B125. After a node is drained, ioredis and GLIDE run a third of their transactions without their `WATCH`

An independent check of the clients found it.

- **Promise:** P78 (`EXEC` runs only if what was read under `WATCH` still holds, through restarts and moves), P85, P243. Also "pipelined commands on one slot keep their order".
- **Trigger:** no fault. A default ioredis `Cluster` or GLIDE client has listed the slots, and one of three nodes is drained. A clean stop or a kill does the same. Only afterwards does the client send `WATCH`, `GET` and, once a rival has changed the key, `MULTI` … `EXEC`.
  About a third of those run, and the stock is -1. Nothing gives an error, and no connection breaks between the `WATCH` and the `EXEC`. GLIDE still did so after 25 s. By default ioredis has no timer that would end it.
  Likewise ioredis's `Promise.all([set(k, 1), set(k, 2), set(k, 3)])` left 1 or 2 in 16 of 100 tries, and never without the drain.
- **Cause:** a library that has no connection to a slot's listed owner sends each request to a master that it picks at random (`getSampleInstance` in ioredis). It counts on `MOVED` to correct that, and to make it list the slots. An idle connection that closes does not make it list them.
  `admit` (crates/gateway/src/cluster/admission.rs:67) forwards every such request. So the `WATCH` and the `EXEC` go to different workers.
  B116's guard misses both ways: a watch is posted only by a worker that once held the shard (`has_lost`, cluster/stray_watches.rs:67), and a transaction is checked only against what is posted at the worker that received it (line 98).
- **Repeated:** 7 of 7 at b27e8722, for both libraries. Control (no drain) 0 of 2. A Valkey cluster holds in the same scene. By reading, it came with forwarding (4f617765).

**Fix.** Every watch of such a library is posted at its shard's owner, and a transaction without one looks there, wherever it was sent. And a command that comes alone to a worker that it was never
listed at gets `MOVED` once, so that the library lists the slots. [500](500-watches-outlive-their-worker.md) has the options, the costs and what is left.

**Test.** `B125_after_a_drain_transactions_run_without_their_watch.py` in `tests/bugs/cases`. Also `a_transaction_is_refused_whichever_other_worker_has_its_watch` and `a_library_that_picks_workers_at_random_is_told_the_new_owner_once`.
