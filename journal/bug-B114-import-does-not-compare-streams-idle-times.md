# B114. `import` does not compare streams' idle times

**Open.** The independent check of the operator's tools found it on 3dcb6e1e.

**How it shows.** `import --overwrite` calls a stream verified although its pending entries' idle times are those of the first run. `XAUTOCLAIM` then takes a job from a consumer that has just renewed its claim, which the source would not do.

Promise: it keeps "streams' groups". It "rewrites what differs", and all "has been compared with the source".

Trigger: between the two runs of the guide, a consumer renews its claim with `XCLAIM ... JUSTID`, and the stream has no other change.

**Cause.** Idle times, `entries-read`, `entries-added` and `max-deleted-entry-id` are in `Contents::afterwards`, which `matches` leaves out (crates/import/src/contents.rs, stream.rs).

**Test.** `B114_import_does_not_compare_a_streams_idle_times.py` in `tests/bugs/cases`.
