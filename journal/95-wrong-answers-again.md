# 95. A second hunt for wrong answers

**Method.** At default settings: redis-py 8.2 (a pool, its transactions, a pipeline with `SESSION WAIT`, and asyncio), ioredis, node-redis, `redis-cli`, and
the Rust `redis` crate 0.32 (blocking, and its connection manager). Each incremented counters of its own on all three ports. Nine raw token sessions and four of our
Python library checked every reply against their own list of surviving operations. In 42 s, workers were killed three times, one was paused for 7 s, a shard
was filled to its memory limit, and the coordinator was paused for 4 s. A second run also killed the stock clients' gateway four times.

| Rule | Gateways live | Gateways killed |
| --- | --- | --- |
| Results given to stock clients | 46,112 | 49,619 |
| A durable answer, or a write that a wait had covered, was lost | 0 | 0 |
| A command ran twice | 0 | 13 |
| `TRYAGAIN` or `INDOUBT` before the timeout, or any other error but `OOM`, on the fast and durable ports | 0 | 0 |
| A connection's error reached the application | 0 | expected |
| A token's reply, `kept`, `issued` or `committed` was wrong | 0 | 0 |
| A `RETRY` got an error but `INDOUBT` or `ROLLBACK` | 0 | 0 |

The 13 are stock clients sending again after their connection really broke, which the contract allows. For the same reason, one of the first check's thirteen scripts
still fails: a default client that reconnects unseen on the session port is told that its *new* session is committed. Only [settings](../clients/stock/README.md) prevent that.

Both runs were repeated at 8ee7356, with twenty sessions more of each of our asyncio and TypeScript libraries. Those gave 69,737 results and told of 214 rollbacks, all
rightly. The table's zeros held, and 68 commands of stock clients ran twice when gateways were killed.

We also went through the contract's sentences on halted connections and plain commands by hand, and found no difference.

**A token's write never gets `TRYAGAIN`** ([entry 75](75-a-repeated-do.md)). That keeps the contract, which says what each error promises and never demands the stronger one.
It has two costs.

- An application cannot give up on a dead shard and go on with the session, say to pay a debit back.
- If the shard comes back full, the `RETRY` gets `INDOUBT` until someone else frees memory, where a `DO` would have got `OOM`. Answering with `OOM` as the command's own error
  would end that, and a `RETRY` that runs out of memory part way already gets it. We left it: the contract allows a `RETRY` no other error about the cluster's state,
  and each such answer takes a receipt when there is no room. Those retries no longer [hold up other clients](94-a-second-hunt.md).
