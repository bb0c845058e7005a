# A116. After an outage, pops whose time ran out long ago take confirmed jobs, which GLIDE drops

The independent check of the fixes to the ports found it.

- **How it showed:** default GLIDE looped on `blpop([key], 1)` while its gateway was cut off for 15 s. Ten of 20 confirmed jobs were lost (P79).
- **Cause:** the gateway assumed that a client which gives up hangs up. GLIDE keeps its connection, asks again, and discards the late reply. So abandoned pops queued up, and each took a job.
- **Fix:** a pop without a token fails 400 ms after its timeout, or as soon after that as its client is seen to have sent more since the timeout. What it took is put back.
- **Cost:** in a stall, a patient client that sends anything behind an overdue pop, even `PING`, gets an error instead of a late reply.
- **Not covered:** a client that gives up and sends nothing still loses the one late reply. Several consumers that share one connection can still queue pops faster than they end. Both were argued, and not run.

**Tests.** `an_overdue_pop_is_put_back_once_its_client_goes_on_without_it` in the gateway, and `A116_stale_pops_take_jobs_that_glide_drops.py` in `tests/bugs/cases`.
