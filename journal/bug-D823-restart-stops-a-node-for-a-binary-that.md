# D823. In an upgrade, `restart` stops a node whose new binary cannot run

**Open.** An independent tester of the operator's tools found it in 0.4.0. No fix has been tried yet.

- **How it shows.** The new binary was copied only in part. `restart` stops the node, which cannot start again. If it has the only coordinator, nothing is served.
- **Cause.** `RestartOrders::give` looks only at the file's mode, and the old binary judges the new config.
- **Likely fix.** Have the node run the program on disk in a mode that only checks, before it takes the order.
- **Work-round.** Run `tidemark --version` on each machine first.
- **Test.** The case `D823_restart_stops_a_node_for_a_binary_that_cannot_run.py`, which is expected to fail.
