# E822. `restart` refuses to apply the raised limit that a stopped restore needs

**Open.** An independent tester of the operator's tools found it in 0.4.0. No fix has been tried yet.

- **How it shows.** A restore stops at the memory limit. The manual says to raise it, but `restart` waits for a cluster that is closed until the restore ends.
- **Cause.** An unfinished restore gives every shard a problem, so `restart` never finds the cluster healthy.
- **Likely fix.** Treat every closure as a standby's is treated.
- **Work-round.** Stop and start the nodes by hand.
- **Test.** The case `E822_restart_refuses_to_raise_the_limit_that_stopped_a_restore.py`, which is expected to fail.
