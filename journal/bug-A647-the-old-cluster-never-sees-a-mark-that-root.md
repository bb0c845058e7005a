# A647. It never sees a mark that root wrote

**Fixed.** An independent tester of access found it on dc9f5496.

**How it showed.** Root ran `promote` with the umask 027. The old cluster could not read the mark, and confirmed writes for ever.

**Cause.** Entries and their folders got the command's owner and umask.

**Fix.** `bucket/directory.rs` gives each the owner of its folder before it has its name. A user who cannot do that leaves it readable.

**Cost.** None.

**Test.** `A647_*.py` in `tests/bugs/cases`.
