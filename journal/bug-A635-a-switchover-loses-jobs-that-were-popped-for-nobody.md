# A635. A switchover loses jobs that were popped for nobody

**Fixed.** An independent tester who followed other testers' leads found it in 0.4.0.

- **How it showed.** A gateway paused with pops in flight, their consumers hung up, and the operator ran `switchover`. The standby opened without the jobs.
- **Cause.** Only the gateway could push them back, and a closed cluster runs no writes.
- **Fix.** A shard that sees its cluster closed [undoes every unclaimed pop](1001-a-shard-returns-a-pop.md) at once, ahead of the closing's last commit.
- **Test.** The case `A635_a_switchover_loses_jobs_that_were_popped_for_nobody.py`.
