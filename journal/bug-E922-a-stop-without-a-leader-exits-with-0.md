# E922. A clean stop exits with 0 without its archive, if the last leader has stepped down

**Fixed.** The fix of A645 left it. An independent tester of the archive found it.

- **How it showed.** With the archive away, three nodes were stopped, the leader's ten seconds after the others. All exited with 0, and the archive had none of 100 confirmed writes.
- **Cause.** Only a leader that was stopping told the archivers that the archive was behind. One that had lost its witnesses said nothing.
- **Fix.** The leader says so in each answer to an archiver, which remembers it until the index grows. One that stops with that in mind, and hears no leader, fails.
- **Cost.** A single node can exit with 1 if the archive is behind and an election takes over two seconds.
- **Test.** `E922_*.py` in `tests/bugs/cases`.
- **What is left.** A stop still exits with 0 if the index is refused, as after a rewind, or if the last leader steps down before it has seen any problem. So does, with a warning, a cluster that is stopped before it has opened. Failing that was tried and taken out: it cannot tell whether the run before was archived, and `a_leader_that_starts_on_a_bare_mount_point_begins_no_second_archive` stops one whose run was.
