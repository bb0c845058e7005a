# A94. `WAITAOF` confirms a write that was redirected, and then lost

The independent check of ports found it on 3dcb6e1e.

**How it shows.** On the fast cluster port, a pipeline of SET and WAITAOF returns OK and [1, 1], and the write is then lost.

Promise: P1 and P39, which P85 extends to the cluster ports. docs/clients.md says to "send it in the same pipeline() as its writes". clients/stock/README.md warns that a cluster client chooses the connection, but here it does send both on one.

Trigger: the key's shard has moved since the client last used it, here by a drain. Its new machine is then cut off, or lost, before the write commits. ioredis's Cluster, with default settings.

**Cause.** The old worker answers the SET with MOVED, and the WAITAOF behind it with [1, 1], since it has no write to wait for. The client resends only the SET. `start_wait` (gateway/src/plain/mod.rs) has a guard for a wait whose writes went elsewhere, but `start_plain_in` sets `has_sent_data` before `admit_slot` redirects, and nothing notes that a write was sent away.

**Fix.** A worker [forwards](350-forwarding.md), and redirects only a client that asks. If a write does get `MOVED` or `CLUSTERDOWN`, its connection's next wait gets `ERR`.

**Test.** `A94_waitaof_confirms_a_write_that_was_redirected.py` in `tests/bugs/cases`. Also `a_wait_does_not_speak_for_a_write_that_was_redirected`.
