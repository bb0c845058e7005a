# E188. A copy that is left behind twice stays failed

**Open.** The simulator's sweep with every feature found it, in 1 seed of 6,400. It has not been shown on real processes.

**How it shows.** In seed 1000097, with `--on-crash rollback`, three nodes return from a blackout under load. Six seconds later one copy is called slower than its shard's writes,
and ten seconds after the last fault the cluster is not healthy. An earlier commit failed in the same way in seed 1000386.
So does seed 2 with only `--chains`, which passed at 79861336. A later fix may therefore have made this likelier.

**Cause.** Not found. Writes wait for a copy that follows the log ([441](441-copies-that-are-outrun.md)), so one guess is that this one falls behind during its refill.

**Tried.** The fix of E179 was the suspect. But the seed still fails with each of that fix's four conditions on waiting taken out, and with all of them.

**Test.** `E188_a_copy_that_is_left_behind_twice_stays_failed.py` in `tests/bugs/cases`. The sweep in `.ci/run` leaves that one seed to it, and the tests of chains leave seed 2 to `a_copy_catches_up_soon_after_the_last_fault`. Most changes to the product give a seed another scene,
so if this one comes to pass, sweep again before calling the bug fixed.
