# B631. A restore from a machine whose clock is behind ends names early

**Fixed.** An independent tester of the operator's tools found it in 0.4.0.

- **How it showed.** A backup with unfinished orders was restored from a machine whose clock was 15 minutes behind. Their names had ten minutes, so they were gone at once, and the orders were paid again.
- **Cause.** The command dated each closing by its own clock.
- **Fix.** It sends no time with a closing, so the shard dates it. The outcome has the new cluster's uptime, as in [B630](bug-B630-one-wrong-clock-makes-an-order-run-twice.md).
- **Test.** The case `B631_a_restore_from_a_machine_whose_clock_is_behind_lets_orders_run_twice.py`.
