# B52. go-redis ran a pipeline's writes three times while another shard was down

**Found by** an independent check of the clients, on real processes. 253b789 does it too.

**How it showed.** Default go-redis v9.22.0 sent a `GET` for one shard and an `RPUSH` for another in one pipeline, on the fast or durable port. The first shard was cut off for 7 s.
No connection broke and the call gave no error, but every `RPUSH` in flight was committed three times, in five runs of five. That breaks P37.

**Cause.** That library takes `TRYAGAIN` as a pipeline's first reply to mean that none of it ran, and sends all of it again. On these ports an error stops nothing, so the rest had run.

**Fix.** The library looks for that word and a space. A connection that names go-redis now gets `TRYAGAIN:` instead, on every port (`gateway/resp/render.rs`).

**Test.** `go_redis_gets_no_error_that_makes_it_send_a_whole_pipeline_again` in `crates/server/tests/gateway/repeat.rs`, which failed before the fix.

**Cost.** go-redis no longer retries a single read by itself, and its `IsTryAgainError` does not know the error. The fix depends on the library's name, so it does not help if `DisableIdentity` is set.

**Not chosen.** Refusing the rest of such a pipeline would fail commands for sound shards, which have usually run by then anyway.
