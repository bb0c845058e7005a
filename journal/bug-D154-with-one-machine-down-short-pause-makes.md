# D154. With one machine down, a pause of 0.3 s floods the cluster and takes gigabytes

**Open.** The independent check of mirrors found it on 3dcb6e1e.

**How it shows.** P62: with three machines, one can be lost, and every shard commits meanwhile. P45 and "Size the machines": a machine needs room for `max_memory`, and for its share of a lost machine's data.

Trigger: one machine of three is down, and 4 MiB have since been written to each shard. Another machine's workers then pause for 0.3 s. The links carry 1 Gbit/s, and are all but idle. The cluster holds 13 MB.

**Cause.** A dead machine's copy counts as one that lags (worker/src/mirrors/feeder.rs, `follow`), so mirrors keep MAX_LAG_BYTES of committed log for every shard. When a stream is stopped, `ask_copies` (mirrors/offers.rs) sends all of that to every copy, also to those that have it, with no window. It encodes it all again for each link that it replaces or retries. The links fill, so healthy owners are late too, and their mirrors do the same.

**Test.** `D154_with_one_machine_down_a_short_pause_makes_mirrors_flood_the_cluster.py` in `tests/bugs/cases`.
