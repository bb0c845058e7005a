# E180. A zone that restarts at once still costs two rollbacks

An independent check found it on real processes. It is a sibling of E152. The cause is from reading.

**How it shows.** P87: machines that fail within a third of a lease of each other cost one rollback.

Six machines in three zones. Both of one zone are killed at one instant, and started again at once. About one time in twenty there are two rollbacks, 40 to 70 ms apart, one for each machine. The second may log that a shard "had no mirror", so P88 and P89 are at risk too, though no session was seen to lose work on another machine.

**Cause.** A new worker that has joined, but has not yet sent its first report, is neither failed nor missing. `unadmitted` (coordinator/src/leader/context.rs:249) leaves it out until `has_answered`. But `is_missing` (roster.rs:370) takes its link and its join for a sign that the node lives. So `may_more_have_failed` (failures/mod.rs) stops waiting just as the second machine joins, and the flush can end before that machine's report.

**Fix.** `is_missing` counts only workers that have answered. The rollback then waits for that report, and still for a lease at most.

**Tests.** `a_machine_is_missing_until_a_worker_that_has_joined_reports` in the leader's tests. `E180_a_zone_that_restarts_at_once_costs_two_rollbacks.py` in `tests/bugs/cases` showed it only by chance.
