# E171. A few durable reads make the fast port wait for etcd

The independent check of the core's fixes found it. B73's fix caused it, and no release had it.

**How it shows.** While durable reads wait for their grant, the same gateway's other commands for that worker wait too.

**Cause.** A link may have two batches unanswered, and a held reply counted as unanswered.

**Fix.** The worker at once sends a reply that says `Held`. The link counts it, and the client otherwise ignores it.

**Test.** `a_durable_read_waits_for_a_grant_that_was_asked_for_after_it`.
