# E70. A step of the wall clock could halt a session on a healthy cluster

**Found by** the independent check of the fix for [E68](bug-E68-suspended-session-is-not-held-back.md), on real processes. That fix had caused it, and no release had it.

**How it showed.** With `--checkpoint-ms 8000 --max-loss-ms 30000`, the wall clock was set a minute ahead between two writes. The second got `TRYAGAIN`, and the session was halted, in three runs of three.

**Cause.** The step held the session until its first write was committed, and nothing asked for that commit. So it waited for a checkpoint that came after its timeout.

**Fix.** A session that only the wall clock holds back now asks for the commit, as a wait does.

**Test.** `a_session_that_only_the_wall_clock_holds_back_asks_for_its_commit` in `crates/client/tests/core/lanes.rs`. It failed before the fix.

**Cost.** One early checkpoint for each such step. Where waiting does not hasten commits, as with a `min_checkpoint_ms` above the timeout, the command can still time out. That is a cost of E68's fix, since a step looks just like a suspension.

**What is left.** A second reader saw that a token carries the step as plain age, so its session is held and does not ask. A token's command got `INDOUBT` in that scene before E68's fix too, and `RETRY` settles it.
