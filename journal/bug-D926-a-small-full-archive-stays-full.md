# D926. A small archive that is full may stay full

**Open.** The fix of D671 left it, and an independent tester of the archive found it.

- **How it showed.** A 100 MiB archive filled in 20 s, and the cluster restarted with an `archive_keep` of 4 s. In three runs of four almost nothing was freed, and no cut was added.
- **Cause,** inferred and not confirmed. `expire` deletes only whole periods. If the store fills just after one begins, the last cut still needs the one before, which here held nearly everything.
- **Attempt.** The code was read, and no fix was built in the time left. One would delete those objects of kept periods that no kept entry names, and must spare uploads that are not yet in the index. Until then, give the store more room.
- **Test.** `D926_*.py` in `tests/bugs/cases`, expected to fail.
