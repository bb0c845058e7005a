# A38. A resumed session counted writes that the cluster lacked as committed

**Who found it.** The independent check of the fix for [E46](bug-E46-resume-blocks.md), which caused it.

**How it showed.** A C session committed three `INCR`s after a snapshot, and the cluster was started from that snapshot. A new client resumed the token, and `tidemark_issued` and `tidemark_committed` both gave 3,
though the data had none. They still did after a wait had got `TIDEMARK_BAD_TOKEN`. An application that sees the two agree has no reason to wait.

**Cause.** A session that is resumed without waiting takes on its token's state before the token is judged, and `known_committed` read that state.

**Fix.** The count is 0 until the token is judged good. It is also 0 once a token or a point has been judged to be of another history. A session whose client ends as *replaced* keeps the count that its own cluster confirmed.

**Test.** `a_token_counts_nothing_as_committed_until_it_is_judged_good` in `crates/client/tests/sessions.rs`, which failed before the fix. The independent check's script now gets 0 before and after the wait, and 3 when the cluster keeps its own disks.
No test reads the count of a session that was never unjudged and then lost its history.

**Cost.** A good token that the client cannot judge alone counts nothing until the session's first command or wait.

**An independent attempt.** A check reran the first case, and made eight kinds of call on tokens that a snapshot lacked. Each counted 0 before and after the verdict.
