# E51. A good token that was resumed unjudged expired inside its session

**Who found it.** The independent check of the fix for [E46](bug-E46-resume-blocks.md), which caused it.

**How it showed.** A C client was cut off during a change of leader, and resumed a good token. Its first command came after the session TTL, and got `TIDEMARK_BAD_TOKEN`.
A session whose token is judged at once does not expire so, and the caller cannot tell which kind it has. Nothing was lost or run.

**Cause.** The token's age was taken when it was judged, and not when it was resumed.

**Fix.** The time for which the session has held the token does not count as idle.

**Test.** `a_token_is_judged_by_its_age_when_it_was_resumed` in `crates/client/tests/sessions.rs`, which failed before the fix. It also checks that a token which had already expired is refused. In the independent check's script the command now runs.

**Cost.** That time is measured by the client's monotonic clock, so a jump of it can make the expiry late, which runs nothing twice. A session that hands its token on unjudged still gives the old one, with its old date.

**An independent attempt.** A check reran the first case, and held six unjudged tokens for three times their time to live, through rollbacks. The two that were committed went on, and the four with lost writes were refused.
