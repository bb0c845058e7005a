# E727. The web page stays green while the archive is broken

**Open.** An independent tester of the page found it in 0.4.0. No fix has been tried yet.

- **How it shows.** The page stays green while the archive is broken, and calls a paused archiver a paused node.
- **Cause.** The summary has nothing of the archive, and takes any stopped process for its node.
- **Likely fix.** Show the archive's problem, and name the process.
- **Work-round.** Read `tidemark status`, or use the archive's alerts.
- **Test.** `an_archive_that_is_broken_is_shown`, which is expected to fail.
