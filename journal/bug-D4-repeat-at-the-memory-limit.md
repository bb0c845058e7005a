# D4. At the memory limit, a repeated write never ended

**How it showed.** `SESSION RETRY` got `INDOUBT` for ever at a full shard. A native client's resent writes kept all 1,024 of its slots, so it could not even delete.

**Cause.** `OOM` said nothing of an earlier attempt, so a client that had sent twice could only send again.

**Fix.** A token's `OOM` is final, as in [B3c](bug-B3c-write-runs-after-oom.md). A slot's repeat that finds no memory records that in its slot, even past the limit, and gets the
new outcome `Refused`. Every other attempt finds the record. A client that has sent twice believes that outcome, and still not a bare `OutOfMemory`.

**Tests.** `a_slots_repeat_that_finds_no_memory_is_refused_for_good` and `a_tokens_write_that_got_oom_never_runs_…` in the worker, and
`a_refusal_that_the_shard_has_recorded_ends_a_doubtful_request` in the client. A worker no longer gives a repeat a bare `OutOfMemory`, so the simulator's planted bug
"believe OOM of a doubtful request" is replaced with "keep no receipt of a refused repeat", which breaks the same promise.

**Cost.** A new outcome on the wire. A refused repeat is logged, and takes its slot's 40 bytes past the limit.

**An independent attempt to break it.** A review found nothing. In two runs at the memory limit, with killed workers and cut links, every repeat ended.
