# B541. In a flood and an outage, a pipeline that has written is left in silence

**Fixed,** before any release had it. It came with [pacing](810-a-flooded-gateway.md). [A check](993-staging-the-new-mechanisms.md) saw the silences, and a second run showed that they followed writes that had run.

- **Promise:** no pipeline that has written is left without a byte for over one and a half timeouts. After 5 s, default redis-py sends all of it again.
- **Trigger:** 10,000 connections pipeline 400 `INCR`s each on the durable port, and the whole cluster hangs for 10 s.
- **How it showed:** 4,017 pipelines had some results and then heard nothing for over 5 s. The longest silence was 6.4 s. The clients were plain sockets, so the repeat itself was not staged.
- **Cause:** a command's time starts again when it gets its share, so the wait for the share and a whole timeout added up. And a queued connection had no alarm.
- **Fix:** a silence in which a connection has queued ends at the last moment that go-redis, sessions and tokens already have. If it is still queued then, one command goes ahead and is refused.

A pipeline that has started no write may still wait for longer. Its writes are then refused, so it is safe to send again.

**Test.** `no_pipeline_that_has_written_is_left_in_silence_while_it_queues_in_an_outage`, in `crates/gateway/tests/gateway/flood.rs`.
