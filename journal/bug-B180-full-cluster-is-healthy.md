# B180. A cluster that refuses every write for memory is `healthy`

**How it showed.** With every worker at `max_memory`, 100 writes of 100 got `OOM`. `status` said `healthy` and named no problem. No metric had the limit, so no alert could fire.

**Cause.** Only the worker knew its limit, and it did not report it.

**Fix.** Each worker reports its count, its limit and whether it is full (`worker/memory.rs`). `status`, three metrics and `TidemarkMemoryFull` show that. [Entry 740](740-a-full-worker.md) has the rule.

**Tests.** The case `B180`, which also restarts the full cluster and empties it. Three unit tests of the rule in `worker/memory.rs`, and one of the alert in `deploy/alerts.test.yml`.
