# A928. A replaced cluster opens on another URL, or on none, if its coordinator's node has no memo of the first

**Open.** A test of switchovers showed it in one run of twelve. An independent reader of that test's change called it a bug.

- **How it showed.** A cluster ran for a fifth of a second, and its standby was promoted. Started with no archive, it opened, so it could confirm writes that the standby never gets.
- **Cause.** The record has only a digest of each URL. The URL itself is in a memo that a node's archiver writes at its first answer, and a write that fails is ignored. The leader may add cuts before that.
- **Attempt.** None was built. To hold the first cut for an archiver would leave a failed write, or a replaced disk. The record could keep the URL itself.
- **Until then,** never start a replaced cluster with another `archive`.
- **Test.** `A928_*.py` in `tests/bugs/cases`, expected to fail.
