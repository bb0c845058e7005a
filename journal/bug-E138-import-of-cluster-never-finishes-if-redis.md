# E138. `import` of a cluster never finishes if Redis closes idle connections

The independent check of the operator's tools found it on 3dcb6e1e.

**How it shows.** `import` of a Redis Cluster fails every time, if reading one master takes longer than the source's `timeout` for idle clients.

Promise: "It copies one server or every master of a cluster".

Trigger: plain use, with `timeout` set at the source, and enough keys. Here it is 1 s, with 150,000 keys on the first master. The usual 60 to 300 s take that many times more keys.

**Cause.** `Sources::connect` (crates/import/src/lib.rs) connects to every master at the start, a pass reads them one after another, and `Server::pipeline` (server.rs) neither keeps a connection alive nor makes a new one. A rerun reads the first master all over again.

**Fix.** A connection to the source is made again, and its reads repeated. If the server's `run_id` has changed, the import stops: a source that restarted empty would otherwise have `--overwrite` delete the only copy.

**Test.** `a_source_that_closes_its_connection_is_read_on_unless_it_has_restarted`. On real processes: `E138_import_of_a_cluster_never_finishes_if_redis_closes_idle_connections.py` in `tests/bugs/cases`.
