# B149. A restart parts a transaction from its watch on a gateway's ports

**Fixed on the session port,** which refuses ioredis's writes on a connection that has not sent `SESSION BEGIN`. On the fast and durable ports it is **a limit,** as [721](721-three-wrong-answers-that-are-limits.md#b149) argues.
A clean stop now [waits for a watch](bug-A637-a-planned-restart-makes-ioredis-overwrite-confirmed-writes.md), so that takes a break or 9 s of idleness. An independent check found it on 06706720.

- **Promise:** P78 ("through rollbacks, restarts and moves") and P243. clients/stock/README.md says that the gateway makes an unseen reconnection harmless, and that reconnection is welcome on the durable port.
- **Trigger:** default ioredis sends `WATCH` and `GET`. A rival changes the key. The node is stopped and started, and the client sends `MULTI` … `EXEC`.
- **How it shows:** the transaction commits with no error, and the stock is -1. By its protocol Redis would do the same, but the manual makes no such exception.
- **Cause:** `Connection::stop` (crates/gateway/src/connection/closing.rs) closes a connection that has a watch. The records that mended [B128](bug-B128-clean-stop-lets-watched-transaction-run.md) are kept only at workers' ports (`as_watcher` in cluster/recorded_watches.rs).
- **Repeated:** 3 of 3 on the durable port, and 1 of 1 on the session port. With no restart, `EXEC` gives nil.

**The new connection shows nothing.** A proxy's cut does the same as a restart, also with `maxRetriesPerRequest: 0`, and for a plain `Redis` client at `P+7`.
ioredis 6.2.0 then sent the same 292 bytes as a new client whose transaction never had a watch. So only a record of the old connection can tell.

**Tried: record ioredis's watches on the fast and durable ports,** in database 0. After a cut, and after a killed gateway, `EXEC` got `EXECABORT`. But a record names only a host, library, user and name,
so new connections' transactions that watched nothing failed too. With four gateway threads:

| Unwatched transactions on the slot that failed | Without records | With them |
| --- | --- | --- |
| No fault, beside another connection's open watch on a changed key | 0 of 8 | 6 of 8 |
| After the gateway was killed with a watch open | 0 of 10 | 10 of 10 |

The first row is plain use, so this was dropped. By reading, its cause is that only connections of one thread are known to be neighbours.
A fix may still be possible. It needs that knowledge across threads and gateways, removal of records on the session port, and a stored record that names its database.

**The advice.** With `retryStrategy: () => null`, the transaction fails after a cut, on the session and durable ports. ioredis's `Cluster` got `EXECABORT` after its gateway and worker were killed.

**Tests.** `B149_a_restart_parts_a_transaction_from_its_watch_at_a_gateway.py` guards the session port. It shows the limit with `--limit`, and on Valkey with `--valkey`. `clients/stock/test_parted.py` guards the advice.
