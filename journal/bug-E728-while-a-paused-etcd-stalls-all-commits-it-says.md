# E728. The web page says that nothing holds commits back while etcd does

**Open.** An independent tester of the page found it in 0.4.0. No fix has been tried yet.

- **How it shows.** While a paused etcd stalls all commits, the page says that nothing holds the commit point back. With no leader it gives no lag, and dead nodes stay green.
- **Cause.** It asks for its verdict with no earlier status, and redraws the last cluster that it was given.
- **Likely fix.** Judge by the time since the last commit, and mark the nodes that do not answer.
- **Work-round.** Read `tidemark status`.
- **Test.** `a_cut_that_has_stood_for_long_behind_persisted_versions_is_called_held_back`, which is expected to fail.
