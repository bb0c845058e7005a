# A175. After a break, node-redis sends the rest of a long pipeline

**Open.** It was found while [ending halts](711-a-halt-ends-by-itself.md), and is older than that.

- **Promise:** P96, "a client that reconnects unseen makes no gap". Also P8.
- **Trigger:** default node-redis makes more calls at once than its socket takes, on the session port, and the connection breaks.
- **How it shows:** the calls that it had sent fail. Those behind them run in a new session, so a credit commits without its debit.
- **Cause:** node-redis repeats nothing, but it keeps what it has not yet written, and sends that when it has reconnected. The new connection has the same bytes as a program that only credits.
- **Proposed fix:** set `resends_unanswered` for node-redis in `libraries.rs`. Its writes would then get `NOSESSION`, and the guesses of [A165](bug-A165-clean-restart-cuts-an-arriving-pipeline.md) could go. That breaks every default node-redis program on the session port, so it was not done. The other choice is to state it as a limit.

**Test.** `A175_node_redis_sends_the_rest_of_a_pipeline_after_a_break.py` in `tests/bugs/cases`. With `--valkey` it runs on Valkey.
