# B134. `import` says that all is verified, but misses a master that has keys and no slot

An independent check of the operator's tools found it on 15991d7d.

- **Promise:** P181, it copies every master of a cluster. P183, exit status 0 means that all was compared. The guide forbids only moving slots *during* the import.
- **Trigger:** a master was once added to the Redis Cluster, and the move of its first slot was abandoned half way. Redis still serves every key, by `ASK`.
- **How it shows:** of 100 keys, `imported 50 keys; all are committed, and verified against the source`, and status 0. The rest are lost when Redis is retired.
- **Cause:** `Sources::connect` (crates/import/src/lib.rs:153) finds masters by `CLUSTER SLOTS`, which leaves out one that owns none.
- **Proposed fix:** ask each master for `CLUSTER NODES` in each pass. Refuse while its own line shows an open slot, and name `redis-cli --cluster fix`.
- **Repeated:** 2 of 2. It holds if the move was finished.

**Fix.** Each pass refuses a source that has a slot half moved, and names the command that finishes it.

**Test.** `B134_import_misses_a_master_with_keys_and_no_slot.py` in `tests/bugs/cases`.
