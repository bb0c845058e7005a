# E924. Under a leader that began during an outage of the store, `drain` leaves a gap in the archive

**Fixed.** The fix of E658 left it. An independent tester of the archive found it.

- **How it showed.** `drain` said at once that the node could be stopped, and the archive then lacked part of a shard's log.
- **Cause.** A leader that has not read the index knows of no cut, and `drain` took that for no archive.
- **Fix.** If there is an archive, `drain` waits for a cut that is later than the move, whether or not one is known yet.
- **Cost.** `drain` also fails while the config names an archive that has never worked.
- **Test.** `E924_*.py` in `tests/bugs/cases`.
