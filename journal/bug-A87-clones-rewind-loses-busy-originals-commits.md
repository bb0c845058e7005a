# A87. `rewind` with a clone's config rewinds the running original

**Fixed.** The independent check of the documented limits found it on 3dcb6e1e.

**How it shows.** Promise: committed is for ever (P1, P18), and `rewind` refuses while a node runs.

Trigger: as in A87_a_clones_rewind_rewrites_the_running_originals_record.py, but the live cluster's 1,500 shards are busy, so that etcd often has only a note that the witnesses are ahead. `rewind`, with a config that has other addresses and directories but the same `etcd` and `name`, takes the running cluster back to etcd's record. It is tried until it comes at such a moment, and wins its race with the live leader. The word `rewind` is typed after a warning of later changes, which an operator takes to be about the copy.

**Cause.** `is_running`, crates/node/src/admin/rewind.rs, dials only the addresses in the given config, and not those in the record.

**Fix.** With etcd, `rewind` refuses a record that shows the cluster at other addresses, unless this machine has one of its disks that is no copy. It also refuses if the store moves within a second, or a node on record answers.

**Test.** `A87_a_clones_rewind_loses_a_busy_originals_commits.py`, `A87_a_clones_rewind_rewrites_the_running_originals_record.py` in `tests/bugs/cases`.

**Cost.** A rewind with etcd takes a second longer.
