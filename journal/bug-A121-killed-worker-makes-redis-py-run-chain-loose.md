# A121. If a worker dies under redis-py's chain, the credit commits without the debit

An independent check of the clients found it.

- **Promise:** P73, P74 and P8. `docs/clients.md` says to give a chain one `target_nodes`, and that if that worker has gone, "redis-py raises an error and sends nothing".
- **Trigger:** default `RedisCluster` sends a chain in just that way, and the worker process is killed before it answers. That worker is also the client's default node, as one always is.
  The buyer has no gold, and the seller gains 30. By reading, a chain that had already run runs again, and a token's queued commands run outside their session.
- **Cause:** B74's guard is the reply to `COMMAND GETKEYS MULTI CHAIN` (`is_bracket`, crates/gateway/src/catalog.rs:316). After a broken connection, redis-py sends each command of the pipeline again by itself, and asks its default node for the keys.
  That question fails with `ConnectionError`, which redis-py takes as the result of `MULTI`. It goes on: `DEBIT` fails, `INCRBY` commits, and only `EXEC` raises.
- **Repeated:** 4 of 4 at b27e8722, and 22 times in 45 s of random kills under 12 clients. Control (the worker lives) 0 of 1. It held when another worker than the default node died, and through clean stops, drains, pauses and cuts.

**Fix.** `COMMAND` gives the two words of `MULTI CHAIN` as its keys, and they lie in two slots. redis-py keeps that table, so it raises without asking anyone, and sends no step.
A token's transaction held in the same scene, since redis-py cannot route a bare `MULTI`. A key specification would not do: it cannot name a command's first word, and with no keys a pipeline is scattered.

**Test.** `A121_a_killed_worker_makes_redis_py_run_a_chain_loose.py` in `tests/bugs/cases`.
