# E922. A clean stop exits with 0 without its archive, if the last leader has stepped down

**Fixed.** The fix of A645 left it. An independent tester of the archive found it.

- **How it showed.** With the archive away, three nodes were stopped, the leader's ten seconds after the others. All exited with 0, and the archive had none of 100 confirmed writes.
- **Cause.** Only a leader that was stopping told the archivers that the archive was behind. One that had lost its witnesses said nothing.
- **Fix.** The leader says so in each answer to an archiver, which remembers it until the index grows. One that stops with that in mind, and hears no leader, fails.
- **Cost.** A single node can exit with 1 if the archive is behind and an election takes over two seconds.
- **Test.** `E922_*.py` in `tests/bugs/cases`.
- **What is left.** [E927](bug-E927-a-stop-can-exit-with-0-though-the-archive-is-behind.md).
