# B132. A rolling restart forgets a watch and its copy

An independent check of the fix for B128 found it. [500](500-watches-outlive-their-worker.md) names the gap, but neither the contract nor the known issues did.

- **Promise:** P78, "`EXEC` runs only if what was read under `WATCH` still holds, through rollbacks, restarts and moves", which P85 extends to the cluster ports.
- **How it shows:** GLIDE watches a stock of 1, and someone else buys it. Three nodes restart cleanly in turn, and the cluster is healthy in between. The transaction then runs, and leaves -1.
  One clean restart of a lone node, which takes under a second, does the same. If only the key's node of three restarts, the transaction is refused.
- **Cause:** `post_watch` (crates/client-core/src/watches.rs:58) makes one copy, in another worker's memory. Once the posting gateway has gone, nobody posts it again, so it ends with that worker.
- **Fix:** such a watch leaves a record in its shard's log, and is answered only once that is committed. [540](540-watches-are-logged.md) has the rule and its costs.

**Tests.** The two cases of B132 in `tests/bugs/cases`, and the store's `tests/stray_watches.rs`.
