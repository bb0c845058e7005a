# 312. go-redis, StackExchange.Redis and Jedis

None had ever run against Tidemark. go-redis 9.24.1, StackExchange.Redis 3.4.35 and Jedis 3.10 were run by hand at their default settings. No test runs them, since their packages are out of CI's reach. Lettuce was not run.

On all five ports each gave the right results, with one surprise, and the server needed no change.

| Client | What it ran |
| --- | --- |
| StackExchange.Redis, also with RESP2 on two ports | Eleven conditions, contended compare-and-set, locks, scripts, batches, both kinds of channel, streams and `Keys` |
| go-redis | Pipelines, transactions, contended `Watch`, scripts, both kinds of channel, a blocking pop, streams, `Command` and `ClusterShards` |
| Jedis | `WATCH` and a pipeline, or on the cluster ports counters and scripts |

The surprise: StackExchange.Redis's `GetServers` includes the seed, which answers for the whole cluster. So a sum of `Keys` over all of them counts each key twice.

Each then counted on four shards of the durable cluster port, once through each fault. Every counter ended at its last reply.

| Fault | StackExchange.Redis | go-redis | Jedis |
| --- | --- | --- | --- |
| Two drains | One call failed without running | No error | No error |
| A killed worker | One call failed. The longest took 2.9 s | No error, and some writes ran twice | The same |
| A lost machine | Two failed. The longest took 5.6 s | One call and one pipeline failed | No error |

That failure in a drain is [310](310-order-without-ask.md)'s cost: the client follows only one redirection. It had connected a few seconds before. Our guess is that its handshake got the earlier `MOVED`.
