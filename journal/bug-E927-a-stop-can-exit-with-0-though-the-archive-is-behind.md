# E927. A stop can exit with 0 though the archive is behind, if the cluster never opened or its index is refused

**Open.** It is the rest of E922, and an independent tester of the archive found it.

- **How it showed.** A stop failed since the archive was away. The node was started and stopped again, and exited with 0 and a warning. By the code, a stop also exits with 0 if the index is refused, as after a rewind, or if the last leader steps down before it has seen any problem.
- **Cause.** `Indexing::finish` owes nothing for a cluster that has not opened, and no record says whether the run before was archived.
- **Attempt.** Failing every such stop was tried and taken out, since `a_leader_that_starts_on_a_bare_mount_point_begins_no_second_archive` stops a cluster whose run was archived. A node could remember the last progress that it knew to be archived.
- **Test.** `E927_*.py` in `tests/bugs/cases`, expected to fail.
