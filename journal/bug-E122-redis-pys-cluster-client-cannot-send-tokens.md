# E122. `RedisCluster` cannot send a token's chain, transaction or script

The independent check of ports found it on 3dcb6e1e.

**How it shows.** Through `redis.RedisCluster`, a token's chain, transaction or script fails with "TTL exhausted" for most keys, every time.

Promise: "token commands and chains are routed by their first key". This client works unmodified, and with tokens. With w workers, only about one key in w can be reached.

Trigger: `SESSION DO token CHAIN ...` as docs/clients.md gives it, or TRANSACTION, or EVAL. No fault.

**Cause.** `Entry::write_info` (gateway/src/catalog.rs) tells clients that the key of `session|do` is its fourth argument, and says "any other is redirected". Here that is a count of words, or the script. redis-py does not send a command to the address in MOVED. It notes that slot, routes the command again by the same wrong argument, and gives up after 16 tries. COMMAND GETKEYS has the right key, but is not asked, since the command lacks the flag `movablekeys`.

**Fix.** A worker [forwards](350-forwarding.md), and redirects only a client that asks. So it no longer matters which argument a client routes by.

**Test.** `E122_redis_pys_cluster_client_cannot_send_a_tokens_chain.py` in `tests/bugs/cases`. Also `a_worker_forwards_every_kind_of_command_for_a_client_that_has_not_asked`.
