# B923. A switchover after `promote --archive-is-lost` claims writes that the standby lacks

**Fixed.** It came with the fix of D660, and no release had it. An independent tester of the archive found it.

- **How it showed.** A switchover that had lost its store was run again once the standby had been opened without it. It exited with 0, and the standby had 114 of 171 confirmed writes.
- **Cause.** It took any open standby for one that had reached the mark. So did a follower that was started again.
- **Fix.** Both refuse a standby that was opened without its archive. The switchover asks before it begins, and again before it reports success.
- **Cost.** None.
- **Test.** `B923_*.py` in `tests/bugs/cases`.
