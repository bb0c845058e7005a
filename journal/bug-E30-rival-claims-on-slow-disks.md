# E30. Rival claims on slow disks depose each other for minutes

**How it showed.** `one_of_several_coordinators_comes_to_lead_though_every_sync_takes_seconds` failed after a change that only moved the simulator's dice. With syncs of three seconds, 9 seeds of 40 took over a minute to find a leader, and one took 111 s.

**Cause.** A claim takes several syncs. A standby waited at most about four seconds for a rival's, and then deposed it with a claim of its own.

**Fix.** A coordinator whose claim has waited a quarter of a second for the witnesses tells the others, and they take no term meanwhile. If it fails, they follow one rank at a time. It stops after 20 s, in case it cannot finish, and says nothing while it waits for its store.

**Test.** `a_slow_claim_is_left_to_finish_whichever_coordinator_begins_it`, in `sim/tests/old_store.rs`. Three of its eight seeds took 51 to 111 s before the fix, and it allows 35. Of 40 seeds, the slowest now takes 25 s.

**Cost.** One new message between coordinators. A claim that loses its witnesses, and still reaches the other coordinators, holds them back for up to 20 s. One that dies after it has spoken holds each rank back 0.6 s longer than the one before.

**What was passed over.** Waiting longer for every rival would also wait longer for one that has died.

**An independent attempt.** By running the story over 40 seeds at each of five speeds, and by cutting a claimant from its witnesses. The story's failures had nothing to do with D33's fallback, which none of them reached.
The fix held up to syncs of four seconds. It failed at six, and its limit of 20 s delayed a takeover by that much. [D35](bug-D35-slow-claims.md) mends both, and replaces that limit and the waits by rank.
