# D158. Abandoned watches take a gigabyte

The independent check of chains, scripts, queues and messages found it on 3dcb6e1e.

**How it shows.** Promise: a worker stays near `max_memory` (P45; docs/operations.md, Size the machines), and nothing that a client sends harms another (P48).

Trigger: no fault. Clients `WATCH` keys, find that there is nothing to change, and `UNWATCH`. Each such key leaves about 500 bytes on its shard for ten minutes, even once its connection has closed, and `max_memory` counts none of it. A worker of 32 shards, as the defaults give, takes 1 GiB with no data and a limit of 32 MiB. That needs 3,500 such keys a second for ten minutes, or one client for a few seconds.

**Cause.** `UNWATCH`, `DISCARD` and a closed connection tell the shard nothing (crates/gateway/src/local.rs). The only bound is 65,536 watches for each shard (crates/store/src/observers.rs), and `Keyspace::memory_bytes` leaves them out.

**Fix.** A watch takes 192 bytes, and a worker holds its watches to the memory that its data leaves free ([471](471-one-count-of-memory.md)). The oldest go first. A full worker keeps about 1,300, so there a transaction can get nil for want of room.

**Test.** `D158_abandoned_watches_take_a_gigabyte.py` in `tests/bugs/cases`. Also `only_the_shards_with_most_watches_lose_any`.
