# D159. Renewed field deadlines make a 16 MiB shard take over 30 s to load

The independent check of data types found it on 3dcb6e1e.

**How it shows.** Renewing the deadline of a large hash field builds a log that takes minutes to load, so one killed worker is a long outage.

Promise: P20. "Within 30 s of the last fault, with no operator, the cluster is healthy and every surviving operation commits."

Trigger: HEXPIRE (or HPERSIST, or HGETEX with a time) is sent again and again for a field with a large value, as a sliding expiry does. Later the shard is loaded: here its worker is killed once. The renewals may be spread over any time. This script sends them at once.

**Cause.** `FieldTable::set_deadline` (crates/store/src/data/fields.rs) copies the field's whole value for every change of its deadline, and the log has some 20 bytes for it. `Db::make` (crates/store/src/db.rs) calls `changes.weigh` for a key's deadline and for padding, but not for `Effect::FieldDeadline`. So `is_slow_to_load` (crates/worker/src/copies/compaction.rs) sees a short, cheap log, nothing is compacted, and a load makes every copy again.

**Fix.** A deadline is renewed in place. The copy that remains, when one comes or goes, is weighed where effects are applied, and so is a long key name ([470](470-charging-in-the-primitives.md)).

**Test.** `D159_renewed_field_deadlines_make_a_shard_slow_to_load.py` in `tests/bugs/cases`. Also `an_effect_that_is_short_to_log_and_slow_to_apply_counts_as_many_also_after_a_load`.
