# E681. A few writes upload the whole cluster every ten minutes

**Fixed.** An independent tester who followed other systems' public reports found it on dc9f5496.

**How it showed.** Eight `INCR`s made the archive store a snapshot of the whole cluster every ten minutes.

**Cause.** The rule that bounds a restore's requests counted the index's entries, and not the shard's runs.

**Fix.** It counts runs. A new leader counts from 0, so it may take a snapshot later than before, but no later than each quarter of `archive_keep`.

**Cost.** None.

**Test.** `a_shard_that_is_seldom_written_is_not_due_for_a_snapshot` in `crates/archive/src/writer/tests.rs`.
