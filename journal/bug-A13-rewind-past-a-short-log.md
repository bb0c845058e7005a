# A13. `rewind` goes ahead though a log that it read falls short

**How it showed.** On three machines, a shard's logs had all been cut past the old store. `rewind` read the one on its own machine, called the shard
unchecked, and went ahead. The shard never served, and the newest store was then refused as an old copy.

**Cause.** The error was dropped whenever the shard had a copy elsewhere. And for logs on other machines there was no check at all: the first
start showed the witnesses the new mark and loaded the other shards, which cannot be undone.

**Fix.** `rewind` refuses if no local log reaches the position and one of them does more than end too soon. One that ends too soon may only have lagged. The
shards that are left are listed in the store, and a coordinator does not claim it until some node has read each of their logs (`coordinator/log_checks.rs`). If
every copy falls short it refuses to lead. No witness or log has been touched by then, so the newest store can be put back.

**Tests.** `a_rewind_that_a_log_has_been_cut_past_leaves_the_newest_store_usable_wherever_that_log_is` and
`a_rewind_goes_ahead_if_the_only_log_on_its_machine_lags` (`old_store.rs`).

**Cost.** Two messages, and an optional entry in the store, `unchecked`. The first start after a rewind reads those logs once more, and no shard serves until each has been read.

**An independent attempt.** By reading, against the witnesses' terms: a rewind of an earlier rewind, a newer store put back before and after the claim, and a witness
that was away. Those hold. Its refusal did leave [D22](bug-D22-lost-disk-strands-the-other-node.md) with no way out. `rewind` now also says that the witnesses may make it needless.
