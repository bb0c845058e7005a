# E380. A pipeline times out while its writes wait for a copy

**Fixed.** `tidemark sim --seed 8511 --on-crash rollback` showed it at 35db004a.

**How it showed.** With a timeout of 500 ms and a `max_loss` of 100, the third command of a pipeline got `TRYAGAIN` with no fault. It had not run.

**A wrong guess.** The seed passed with `--plant "ignore a grant"`, so we blamed pacing, and named this file for it. That only shifted the run. The trace of frames shows 380 ms of `Deferred`, and no grant.

**Cause.** Large writes [wait for a copy that they have outrun](441-copies-that-are-outrun.md), until they are near their deadlines. Near meant nine tenths of `max_loss`, which was 90 ms here.
The whole pipeline had to run in those, on a shard that such a `max_loss` also makes pause.

**Fix.** Near is at least 400 ms. Nothing changes at the defaults, where it is 900.

**Test.** `a_short_max_loss_leaves_a_deferred_request_no_less_time_to_run`. The sweep has its seed again.
