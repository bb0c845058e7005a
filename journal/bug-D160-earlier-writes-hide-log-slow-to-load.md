# D160. After many large writes, changes of a large value's deadline make its shard slow to load

The independent check of data types found it on 3dcb6e1e.

**How it shows.** On a shard that has logged much before, a log that is slow to load is not compacted, so one killed worker is a long outage.

Promise: P20. "Within 30 s of the last fault, with no operator, the cluster is healthy and every surviving operation commits."

Trigger: a shard has taken 5 GB of ordinary overwrites since it was loaded, all long compacted. Then a string of 60 MiB has its deadline set and removed for a while, and the worker is killed once.

**Cause.** Such an effect is weighed, so that `is_slow_to_load` (crates/worker/src/copies/compaction.rs) will cut the log. But `effects_in_log` (crates/worker/src/shard/mod.rs) does not count the log's effects. It multiplies the log's bytes by the average density of the whole epoch, which the earlier writes have thinned a thousandfold. Zero padding is weighed the same way.

**Fix.** A shard counts its weighed effects, and takes off those that a snapshot replaces. A load counts them again, so a restart or a move does not hide them ([470](470-charging-in-the-primitives.md)).

**Test.** `D160_earlier_writes_hide_a_log_that_is_slow_to_load.py` in `tests/bugs/cases`. Also `an_effect_that_is_short_to_log_and_slow_to_apply_counts_as_many_also_after_a_load`.

The story `a_log_with_many_effects_is_cut_before_its_size_calls_for_it` failed once the count was exact. Its logs have about ten effects in 8 KiB, and the estimate had taken their sectors' padding for effects.
It now scales the price of an effect to such logs. Its workload, seeds and assertions are the same.
