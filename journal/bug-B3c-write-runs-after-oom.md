# B3c. A write that got `OOM` ran later

**How it showed.** A credit's first attempt waited in a paused gateway, and its repeat got `OOM`. The session refunded the debit. Memory was freed, and the first attempt ran.

**Cause.** `OOM` left no trace in the shard.

**Fix.** A token's `OOM` is the command's own error, with a number and a receipt. Those receipts may take the worker 3 MiB past its limit, or a quarter of a small limit. Beyond that
the shard *closes* the request's stamp: it logs the stamp with each such answer, never undoes it, and gives the same error to every new write that is no newer.
With one closed stamp, a stream of refused writes would keep every token from deleting. So writes that may grow the data have one, and the rest another. All attempts at a write are of the same kind.

**Tests.** `a_tokens_write_that_got_oom_never_runs_whether_or_not_there_was_room_for_its_receipt`, `the_receipts_of_refusals_keep_to_their_reserve` and
`a_closed_stamp_outlives_a_rollback_and_is_logged_with_each_refusal`. The simulator catches "keep no receipt of a token's OOM" and "run a write whose stamp is closed".

**Cost.** The reply changes from `-OOM` to `[token, -OOM]`, which Python and TypeScript raise as `CommandError`. Each refusal is logged. After a shortage that used up the reserve,
a token from before its end gets `OOM` on that shard once more, or until the next commit, though there is memory.

**An independent attempt to break it.** A review of closed stamps through rollbacks, adoption and moves found nothing. Two runs on real processes gave tokens 20,000 `OOM`s among killed workers and cut links, and every later reply matched a model.
