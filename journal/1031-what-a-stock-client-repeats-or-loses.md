# 1031. Two limits that were choices

[721](721-three-wrong-answers-that-are-limits.md) kept a wrong answer if Valkey gave it too. Valkey promises neither of these.

## A watch

A stop closed ioredis's connection within a watch (A637).

| Option | Outcome |
| --- | --- |
| Wait for the watch, within the stop's 9 s | Chosen. Three rounds of restarts lost 27 to 72 additions before, and none now |
| Refuse `WATCH` from ioredis until it says that it never reconnects | It would end breaks too. But every program that watches would fail at once, also those with the manual's settings, and they have no other port to go to. Not built |
| Record such watches, as workers' ports do | [Tried before](bug-B149-restart-parts-a-watch-at-a-gateway.md). With no fault, it failed 6 of 8 of a neighbour's transactions |

The end of a watch needed no new timer. A stop already holds back the last reply until the client pauses, so the client hears of its `EXEC` only once the connection is over, and its next `WATCH` is unanswered and is sent again.
A watch that has a record is not waited for, since it guards on any connection.

## A long pipeline

The fast ports slowed `redis.asyncio` until it sent everything again (B140). The blocking client gives the same name, and only waits.

| Option | Outcome |
| --- | --- |
| Treat the fast ports exactly as the durable one | Written first, and dropped on reading D300's test. Those ports read all such connections ahead, so in a flood most commands are refused |
| Keep the fast ports' pacing, and refuse the excess of whoever is read ahead | Chosen. In a flood a pipeline must also have reached 1 MiB, since a shorter one fits its socket |
| A setting of the cluster for loaders | One loader would turn the guard off for every service |
| A client's name | Chosen. All three libraries set it on each connection, so it survives a reconnection |

The case's `INCR` ran nine times before, and runs once. **Cost:** a load of the blocking redis-py that is 112 MiB ahead after 2.5 s gets errors until it is named `no-resend`.
