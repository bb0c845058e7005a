# D3d. No receipt expired while shard 0 was out of service

**How it showed.** With shard 0 out, another shard that was full of receipts kept giving `OOM` long after the session TTL.

**Cause.** A stamp was shard 0's place in the cut, so it stood still, and nothing grew old.

**Fix.** A stamp is the highest version in the cut. That never goes back either, and is never below an earlier release's stamp. [B3](bug-B3c-write-runs-after-oom.md) needs this too,
since a shard that has closed the current stamp refuses tokens until the stamp moves.

**Test.** `receipts_expire_while_another_shard_commits_nothing`, in `crates/dpr/tests/receipts.rs`.

**Cost.** A client passes over the cut once more for each view that it is fed, and keeps the result.

**An independent attempt to break it.** A review of old releases' stamps and of lagging gateways found nothing.
