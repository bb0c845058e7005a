# D154. With one machine down, a pause of 0.3 s floods the cluster and takes gigabytes

The independent check of mirrors found it on 3dcb6e1e.

**How it shows.** P62: with three machines, one can be lost, and every shard commits meanwhile. P45 and "Size the machines": a machine needs room for `max_memory`, and for its share of a lost machine's data.

Trigger: one machine of three is down, and 4 MiB have since been written to each shard. Another machine's workers then pause for 0.3 s. The links carry 1 Gbit/s, and are all but idle. The cluster holds 13 MB.

**Cause.** A dead machine's copy counts as one that lags (worker/src/mirrors/feeder.rs, `follow`), so mirrors keep MAX_LAG_BYTES of committed log for every shard. When a stream is stopped, `ask_copies` (mirrors/offers.rs) sends all of that to every copy, also to those that have it, with no window. It encodes it all again for each link that it replaces or retries. The links fill, so healthy owners are late too, and their mirrors do the same.

**Fix.** A mirror first asks each copy how much it has, and sends only the rest, within one log window for each replica host. A retry repeats only the question. It keeps 4 MiB in all for copies that are away, and drops the blocks of a stream that has ended and is committed. [450](450-what-is-kept-for-a-copy-that-lags.md) has the choices.

**Cost.** An offer takes one more round trip.

**Test.** `a_mirror_sends_a_copy_only_what_it_lacks_and_a_window_at_a_time` and `a_stream_that_has_ended_and_is_committed_needs_no_copy` in `crates/worker/src/tests/mirrors.rs`. On real processes: `D154_with_one_machine_down_a_short_pause_makes_mirrors_flood_the_cluster.py` in `tests/bugs/cases`.
