# B115. After a second restore, a loaded function misses a node whose clock is ahead

The independent check of the operator's tools found it on 3dcb6e1e.

**How it showed.** After a restore had been run twice, a confirmed `FUNCTION LOAD` never reached a node whose clock was two minutes ahead.

**Cause.** The rerun flushed each shard's functions separately, so each dated its empty catalog by its own clock.

**Fix.** Versions are counted, and a restore gives every shard one catalog that follows the newest. See [371](371-the-newest-functions.md).

**Test.** This bug's case.
