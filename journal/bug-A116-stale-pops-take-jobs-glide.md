# A116. After an outage, pops whose time ran out long ago take confirmed jobs, which GLIDE drops

**Open.** The independent check of the fixes to the ports found it.

- **Promise:** P79 (an element is lost only if its client or gateway dies).
- **Trigger:** default GLIDE loops on `blpop([key], 1)` at the durable port. Its gateway is cut off from the other nodes for 15 s. 20 jobs are pushed and confirmed elsewhere, at the end of that. Ten are lost: one for each 1.5 s of the outage. A pause of the coordinator for 12 s lost 8 of 20.
- **Cause:** 0117b712 assumes that a client which gives up hangs up. GLIDE fails a blocking call at its timeout + 0.5 s, keeps the connection, and discards the late reply. blocking/mod.rs:127 (`last_moment`) gives a pop no end, so the later calls queue behind the first. Line 170 starts each one's timeout only when it reaches the front, so each takes a job, up to 14 s after its time was up. Nothing is put back. docs/clients.md's "its reply is sent and never read" does not cover it: Redis never pops for a command whose time is up.
- **Idea:** a pop that has not yet run should not take anything once its timeout, counted from when it was read, has passed. Refuse it as not run.
- **Repeated:** 2 of 2 at c5ff1759 (10 lost each), and 1 of 1 with the pause. Control 0 of 1. **Much worse than the last release,** which loses 1 in the cut (2 of 2) and 2 in the pause.

**Test.** `A116_stale_pops_take_jobs_that_glide_drops.py` in `tests/bugs/cases`.
