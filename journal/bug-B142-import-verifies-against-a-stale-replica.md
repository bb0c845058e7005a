# B142. `import` calls a copy verified against a replica that has lost its master

An independent check of the operator's tools found it on 17b4b48b.

- **Promise:** operations.md, Import from Redis: "Move the clients once it exits with 0". P183 holds only to the letter, since the replica is the named source. No document warns against one.
- **Trigger:** to spare a lone master, the operator names its replica. The link between them breaks before the last run.
- **How it shows:** `all are committed, and verified against the source`, and status 0, but the target lacks every write since the break. Those are lost when Redis is retired. A replica that is in its first sync gives `imported 0 keys` and status 0.
- **Cause:** `import` (crates/import/src/lib.rs:116) refuses a Sentinel and a Tidemark, but never reads `INFO replication`, which says `master_link_status:down`.
- **Repeated:** 2 of 2. It holds while the link is up.

**Fix.** Before and after each pass, `import` asks the replica's master for its offset, and waits up to 30 s for the replica to reach it (import/src/sources.rs). It follows a chain of replicas to its head. Otherwise it refuses, and names the master.
Reading `master_link_status` alone would not do: that says `up` while a replica lags, and for a minute after a silent cut.

**Cost.** A replica is refused unless its master can be reached with the same credentials.

**Test.** `B142_import_verifies_against_a_stale_replica.py` and `B142_import_verifies_against_a_replica_that_is_silently_cut_off.py` in `tests/bugs/cases`.
