# D72. A transaction of `COPY`s on each worker overran a healthy disk

**Found by** an independent check of the operator's guide, on real processes. The fix for [D66](bug-D66-one-command-gets-only-a-share.md) caused it.

**How it showed.** Eight workers had 92 MiB free, and each was sent a `MULTI` of eight `COPY`s of 2 MiB. All were answered, and then rolled back.

**Cause.** One request could take half of the room that the others' largest shards left. But a request can log many times its shard, so every worker took that half.

**Fix.** Such a request may log only its shard's size, a quarter more, and 256 KiB. That is about what the others keep room for. Padding is not logged, and is allowed as before.

**Test.** `one_request_may_pass_its_workers_share_only_by_the_size_of_its_shard` in `crates/server/src/worker/tests/logs.rs`. It fails without the fix. The independent check's transactions now time out, with no rollback.

**Cost.** A request that logs more than that, and more than its worker's share of the room, times out even if the other workers are idle, as it did before D66.

**What is left.** The same commands as a plain pipeline: [D73](bug-D73-idle-workers-give-out-the-same-room.md).

**Review.** An independent check attacked this fix, and found nothing wrong with it.
