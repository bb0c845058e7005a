# A106. Restoring a shard leaves out its scripts

The independent check of the operator's tools found it on 3dcb6e1e.

**How it showed.** After `restore --shards 0`, `EVALSHA` gave `NOSCRIPT` there, and on every shard of a cluster made from the next backup.

**Cause.** A restored or emptied shard was given only the functions. A whole restore took its scripts from the backup's first shard.

**Fix.** Both gather every script from every shard. See [371](371-the-newest-functions.md).

**Tests.** This bug's case, and `cli/tests/lost_shards.rs` for a shard that starts empty.
