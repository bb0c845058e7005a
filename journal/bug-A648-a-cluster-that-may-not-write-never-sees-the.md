# A648. It never looks, if it may not write

**Fixed.** An independent tester of S3 and etcd found it on dc9f5496.

**How it showed.** The old cluster's key lost its right to write. It never saw the mark, and confirmed writes for ever.

**Cause.** It looked for a mark only while it had nothing to append.

**Fix.** A thread of its own looks whenever nothing has been appended for 1.5 s, whatever the reason. `put_new` also reads the object after any failure.

**Cost.** One read every 1.5 s while the archive is stuck.

**Test.** `A648_*.py` in `tests/bugs/cases`, and `the_mark_is_seen_by_a_leader_that_may_not_write` in `crates/archive/src/writer/tests.rs`.
