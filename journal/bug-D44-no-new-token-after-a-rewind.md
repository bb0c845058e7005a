# D44. After a rewind, every new token was bad

**Found by** the independent check of the fix for [A33](bug-A33-session-ahead-of-its-view.md), which caused it, on real processes. The author of another fix met it in a test at the same time.

**How it showed.** After `tidemark rewind`, the first command of any token from `SESSION NEW` got `BADTOKEN`, so no token session could begin.

**Cause.** A new token began at the default point, in the first era. Since A33's fix a point that the view lacks is kept, and a rewind drops every earlier era.

**Fix.** A new token begins at its gateway's point.

**Test.** `a_rewind_asks_first_and_then_uses_no_world_line_or_token_again` in `crates/cli/tests/old_store.rs` failed with A33's fix, and passes again. That fix had landed without it being run.

**Cost.** None.

**An independent attempt.** A check used 210 new tokens across gateways, kills, restarts and two rewinds. All were accepted, and every token from before a rewind was refused.
