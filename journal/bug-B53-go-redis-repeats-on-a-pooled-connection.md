# B53. go-redis was told that a write had not run, after repeating it on a pooled connection

**Found by** an independent check of the clients, on real processes. The entry of [B43](bug-B43-repeated-write-told-not-run.md) had suspected it.

**How it showed.** go-redis v9.21.0 gave up on a pipeline during an outage, and sent it again on another connection from its pool. A write then got `HALTED not executed`, and was in the committed data, in three runs of three. That breaks P29.

**Cause.** B43's fix doubts only a connection's first pipeline, and that connection had been used before.

**Fix.** Every write of a connection that names go-redis is taken as a possible repeat (`gateway/repeat.rs`).

**Test.** `any_write_of_go_redis_may_be_a_repeat` in `crates/server/tests/gateway/repeat.rs`, which failed before the fix.

**Cost.** Where a fault keeps a write of go-redis from running, it always gets `INDOUBT`, and never `TRYAGAIN` or `HALTED`.

The write can still run twice, as any can that a client sends again. Up to v9.21 the library's default timeout is no longer than the gateway's, which the contract requires it to be. [The settings](../clients/stock/README.md#go-redis) say so.
