# E139. A second restore keeps the first backup's scripts

The independent check of the operator's tools found it on 3dcb6e1e.

**How it showed.** A restore was interrupted, and run again with another backup. A script that only the first had still ran.

**Cause.** The rerun deleted keys and functions, but no scripts.

**Fix.** It deletes those too, in the one function that empties shards for either kind of restore.

**Test.** This bug's case.
