# B75. A move between `WATCH` and `EXEC` lets the transaction run unguarded

The independent check of ports found it on 3dcb6e1e.

**How it shows.** On a cluster port, a transaction runs although its watched key has changed, if its shard moves first.

Promise: P78, "EXEC runs only if what was read under WATCH still holds, through rollbacks, restarts and moves", which P85 extends to the cluster ports. docs/clients.md: "EXEC also gives nil if ... the shard restarted or moved". These clients work unmodified.

Trigger: a buyer with a client of its own does WATCH stock, and GET stock (1). Someone else buys the last one. The shard moves, here by `tidemark drain`, and elsewhere by the balancer. The buyer does MULTI, DECR stock, EXEC. No fault, and no connection breaks.

**Cause.** The old worker has the connection's watches, but `in_transaction` (gateway/src/data.rs) and `exec_plain` (gateway/src/plain/mod.rs) call `admit_slot` without looking at them. So the reply is MOVED, and not nil. GLIDE and ioredis do as they are told, and send MULTI..EXEC to the new worker, on a connection that watches nothing.

**Fix.** A worker [forwards](350-forwarding.md), and redirects only a client that asks. Nothing is sent away under a watch, and a drain closes no connection within one.

**Test.** `B75_a_move_lets_a_watched_transaction_run_unguarded.py` in `tests/bugs/cases`. Also `a_drain_closes_the_workers_ports_once_its_watches_have_ended` and `a_watched_transaction_is_never_sent_away`.
