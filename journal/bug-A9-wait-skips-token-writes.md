# A9. A wait said committed for a token's write that was then lost

**How it showed.** On the fast or durable port, `SESSION DO token SET k v` followed by `WAITAOF 1 0 300` gave `[1, 0]` at once. A rollback then took the write.

**Cause.** A connection noted only its plain writes, so a wait found nothing to wait for.

**Fix.** A token's write is noted too, when it is answered. Its reply can arrive in the same turn as news of a rollback, so it is judged by the world-line that it ran in.
Tokens' replies come in any order, so each shard keeps its highest version and not its latest. A `RETRY` needs no note, since it is answered only once committed.

**Tests.** `a_wait_covers_the_writes_of_tokens_too` and the two after it, in `crates/server/tests/gateway/plain.rs`. All three fail without the fix.

**Cost.** One lookup in a small table for each token's write on those two ports.

**An independent attempt to break it.** A review of repeats, retries, and replies that arrive with a rollback found nothing.
