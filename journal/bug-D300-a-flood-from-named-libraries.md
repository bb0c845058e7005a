# D300. A flood from redis-py or go-redis on the durable port gets little but refusals

**Open.** It is what [the fix for floods](810-a-flooded-gateway.md) left.

**How it shows.** 10,000 connections that name themselves redis-py pipeline without limit on the durable port. They got 3,625 results a second where 20 got 780,000, and the gateway took 6 GB.
The same rule holds on the session port, and for valkey-py and go-redis.

**Cause.** Those libraries have one timeout for a whole write, and then send the pipeline again. So the gateway reads them whatever its load, and after 2.5 s refuses the oldest commands.
With pipelines that never end, that takes nearly all of its thread.

**Why it is not simply paced.** Their writes would time out, and what had run would run twice. A wrong answer is worse than a refusal.
Once every command of a pipeline from some point on is refused, the rest could be counted and discarded without being parsed twice, and its errors written only as they are read. That was not tried.

**Test.** `a_flood_on_the_durable_port_from_libraries_with_a_timeout_is_only_slowed`, in `crates/gateway/tests/gateway/flood.rs`, is expected to fail.

**What to do.** Keep pipelines short.
