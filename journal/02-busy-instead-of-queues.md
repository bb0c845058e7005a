# A worker queues nothing

**Problem.** The starting design has a shard *hold* a request when it is at a bound, when its lease has lapsed, or when
the request is from a newer world-line. Held requests need a bound of their own, must not survive a rollback, and leave
the client unable to say whether they ran.

**Options** (argued).

1. *Hold in the worker.* No extra messages. But the queue is memory that clients control, each rollback must sort it, and
   at the gateway's timeout every held request is `INDOUBT`, although none has run.
2. *Answer `Busy`, and wait in the client.* The client needs a queue anyway, for shards that are out of service.

**Choice.** The second. One answer covers every reason, the worker has no per-request state, and a request that times out
during a stall gets an honest `TRYAGAIN`. The rule that a held request must not match a reused version number is met by
there being none.

**Cost.** A client learns that a shard is ready again by asking: one probe for each shard and client, every 2 to 20 ms,
or at once when its view changes. So the end of a stall is noticed up to 20 ms late.
