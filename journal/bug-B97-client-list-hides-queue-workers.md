# B97. `CLIENT LIST` shows only its own connection, so BullMQ finds no workers

The independent check of real applications found it on 3dcb6e1e.

**How it shows.** BullMQ's getWorkers() and getWorkersCount() say that a queue has no workers while they run, with no error.

Promise: BullMQ works unmodified in a numbered database.

Trigger: plain use, as by a health check or a dashboard. BullMQ names each worker's connection, and looks for it in CLIENT LIST.

**Cause.** CLIENT LIST is answered as CLIENT INFO, with the asking connection alone, whatever its filter (crates/gateway/src/local.rs).

**Fix.** `CLIENT LIST` has every connection of its process, and takes `ID` and `TYPE`. Named connections are also [posted](353-postings.md) at shard 0's owner, so it has other gateways' too.

**Test.** `B97_client_list_hides_queue_workers.py` in `tests/bugs/cases`. Also `client_list_has_a_gateways_own_connections_and_the_others_named_ones`.

**Cost.** Two messages for each named connection. `CLIENT LIST` gets `TRYAGAIN` while shard 0 is out of reach.
