# More Redis libraries

**The problem.** Fourteen libraries were known to work, and there was a list of missing commands. Nobody knew which of those mattered, or what else did.

**The trial.** Each library ran a short scenario at its defaults against `redis-server` 7.0 and against three clusters: database 1 on the fast port, database 1 on the durable port, and database 0 on
the fast port. We compared what they printed. The scenarios are not in the repository.

| Works in | Libraries |
| --- | --- |
| Any database | Flask-Session, Flask-Caching, Flask-Limiter, FastStream, coredis, Valkey GLIDE, connect-redis, rate-limiter-flexible, rate-limit-redis, redis-semaphore, graphql-redis-subscriptions, socket.io's streams adapter, Rails's cache, phpredis and its sessions, Predis, Symfony's cache, lock and messenger, redis-rs, fred, `redis-cli --bigkeys`, `--memkeys`, `--scan`, `--stat`, `--latency` and `--pipe`, `redis-benchmark` |
| A numbered one | Sidekiq 6, Laravel's queue and cache, django-redis, Django's own cache, channels_redis, walrus, taskiq, saq, docket, aiocache, dogpile.cache, APScheduler, keyv, node-resque, Bottleneck, rsmq |

No Java or Go client was tried. The scenarios for TaskTiger and Moleculer failed on Redis too, and prove nothing. redis_exporter runs, and lacks some 90 of its series, such as hits, misses and each command's count.

**Wrong answers.** The scenarios found one of these, and reading the clients' code found the worse one.

| Wrong answer | Cause | Now |
| --- | --- | --- |
| With 128 shards, a scan by node-redis 4 found 10,472 of 20,000 keys, and then went round for ever | It reads a cursor as a floating-point number. Ours had the shard above bit 48, so from shard 32 on it lost its low bits | The hash's bits are reversed, and the shard is the remainder. A cursor is about as large as 65,536 times the shards times the table's segments |
| `CLIENT LIST TYPE pubsub` listed everyone, and nobody had subscriptions | The filter was ignored | Both are true |

**Missing commands.** In a numbered database, only `DUMP` in walrus stopped a library's own feature. The rest was asked for by tools, or by our own calls. So we built what was cheap and costs a request nothing: `WAIT`,
`CLIENT KILL` and `UNBLOCK`, `COMMAND GETKEYS`, `INFO` in a transaction, `LASTSAVE`, `MODULE LIST` and `LATENCY LATEST`. `DUMP`, `RESTORE` and the ACL categories of single types are still missing.

| Keyspace notifications | |
| --- | --- |
| All of them | Every write would have to name its event, and the setting would have to reach every shard. No library here asked for them |
| None | Applications do use `expired` as a timer |
| **Only `expired`, always on** | Two places in the store. It costs one look at the subscriptions for each batch of expiries. `CONFIG SET` still refuses the other classes, and `PSUBSCRIBE *` hears nothing new |

**Database 0.** The commonest need by far is a transaction on unrelated keys, often only because redis-py wraps every pipeline in one. We could run it slot by slot, and half of the second row would then work. But
the application would believe it atomic. It stays an error, which says what to do.

**Through faults.** Sidekiq, taskiq, saq, channels_redis, node-resque and rate-limiter-flexible ran together in database 1 while its worker was killed three times. None saw an error, and all went on.

| `--on-crash` | Port | Accepted | Lost | Repeated |
| --- | --- | --- | --- | --- |
| `recover` | fast | 953 | 0 | 0 |
| `recover` | durable | 786 | 0 | 0 |
| `rollback` | fast | 1,038 | 3 | 2 |
| `rollback` | durable | 1,227 | 0 | 0 |

**A wrong guess.** saq aborted a job on the durable port, and we suspected our blocking moves. Its sweeper takes a job that has been moved but not yet marked as active for a stuck one. A later run showed the same on Redis.
