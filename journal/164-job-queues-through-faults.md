# Job queues through faults

**The problem.** Blocking commands, messages and `WATCH` keep state outside the log, so the existing workload, which only reads and writes keys, could not find their faults.

**A second workload.** `sim --queues` and `chaos --queues` add three queues, in databases 0, 1 and 2, each with producers, consumers, subscribers and watched counters on the fast and durable ports.
Each client is one state machine, which both runners drive. Fitting these into the history checker's operations was rejected: it would have needed a model of messages and of waiting. Instead the data is its own
witness. A push also appends to a log and publishes, in one script or transaction, and each `BLMOVE` has a destination of its own. So the final state says which pop took which job, and in what order messages were due.

**What it found.**

| Fault | Cause | Fix |
| --- | --- | --- |
| One `BLMOVE` took two jobs | Two attempts were in flight on one link. The client took the first's `Blocked` for the last's and gave up the slot, and the last then popped | `Blocked` says whether it answers a first attempt |
| A subscriber missed a message and was not disconnected | A link broke while its subscription was being confirmed, and the worker took it for a newer one | The new link says which subscriptions are old |
| Two messages came in the wrong order | The first that a gateway heard of a shard came from its new owner, before the last from its old one | The late ones are dropped. Nobody is owed them |

The checker at first allowed no hole after the first message that a subscriber heard. The contract owes only what is published after `SUBSCRIBE` is answered, and a shard that moves before then can leave a hole.
So the checker now allows holes among the earlier messages, though still no repeat and no change of order.

It catches five planted bugs. A sixth, a pop for a client that has left, survived 400 seeds, so only the gateway's own tests cover that. "block without a receipt" takes a few hundred seeds, so it is not among the tests: use `sim --queues --plant`. The order in which waiters are served is tested only on real processes.

**Real libraries.** [These tests](../clients/stock/test_libraries.py) run BullMQ, rq and the socket.io adapter, unmodified, in database 1, while its worker is killed twice with `--on-crash rollback`. One run:

| | Port | Jobs accepted | Lost | Run twice |
| --- | --- | --- | --- | --- |
| BullMQ | durable | 124 | 0 | 0 |
| BullMQ | fast | 337 | 5 | 3 |
| rq | durable | 31 | 0 | 0 |
| rq | fast | 64 | 1 | 0 |

BullMQ found one fault. It half-closes a connection that is blocked, and took the gateway's `TRYAGAIN` for an error. Such a client now gets no reply, as with Redis.
