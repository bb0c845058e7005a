# B114. `import` does not compare streams' idle times

The independent check of the operator's tools found it on 3dcb6e1e.

**How it shows.** `import --overwrite` calls a stream verified although its pending entries' idle times are those of the first run. `XAUTOCLAIM` then takes a job from a consumer that has just renewed its claim, which the source would not do.

Promise: it keeps "streams' groups". It "rewrites what differs", and all "has been compared with the source".

Trigger: between the two runs of the guide, a consumer renews its claim with `XCLAIM ... JUSTID`, and the stream has no other change.

**Cause.** Idle times, `entries-read`, `entries-added` and `max-deleted-entry-id` are in `Contents::afterwards`, which `matches` leaves out (crates/import/src/contents.rs, stream.rs).

**Fix.** Each pending entry's time of delivery is bracketed by the importer's own clock, and compared to within a second. Counters are compared if the source has them. A pending entry that was trimmed is now trimmed in the copy too, since deleting it changed `max-deleted-entry-id`.

**Test.** `a_streams_idle_times_and_counters_catch_up`. On real processes: `B114_import_does_not_compare_a_streams_idle_times.py` in `tests/bugs/cases`.
