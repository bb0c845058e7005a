# E172. `import --config` fails while the first node is paused

The independent check of the fixes to users, scripts and import found it on 4cd9b001.

**How it shows.** The other nodes serve every shard, but the import exits with 1 after 20 s.

**Cause.** E166's fix took the first gateway to accept a connection, which a paused node's kernel does.

**Fix.** Every gateway is asked for `DBSIZE` at once, which needs all shards, and the first to answer is taken. The probe's own timeout is gone.

**Test.** The case `E172_import_fails_while_the_first_node_is_paused`.
