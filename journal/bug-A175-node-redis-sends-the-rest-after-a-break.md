# A175. After a break, node-redis sends the rest of a long pipeline

This is a [limit](../docs/contract.md#limits-that-no-fix-can-remove). It was found while [ending halts](711-a-halt-ends-by-itself.md), and is older than that.

- **Promise:** P96, "a client that reconnects unseen makes no gap". Also P8.
- **Trigger:** default node-redis makes more calls at once than its socket takes, on the session port, and the connection breaks.
- **How it shows:** the calls that it had sent fail. Those behind them run in a new session, so a credit commits without its debit.
- **Cause:** node-redis repeats nothing, but it keeps what it has not yet written, and sends that when it has reconnected. The new connection has the same bytes as a program that only credits.

**Why it is a limit.** The first connection delivers no write, so no reply to it can help, and the second is that of a harmless program. The same script makes the same 30 gold on Valkey 9.1.
A server could only refuse all of node-redis's writes, as it does [ioredis's](710-refusing-libraries-that-resend.md). That would break every default node-redis program on the session port.

**Checked by a second reader.** The argument holds, and the script made 30 gold on both servers. But the scene needs no long pipeline, as this entry first said.
A debit, and a credit that is called before node-redis has noticed the break, are enough: that credit ran in 2 of 2 tries on each server, and in none with the advice.

**The advice.** With `disableOfflineQueue: true`, a break fails every call that has been made.

**Test.** `A175_node_redis_sends_the_rest_of_a_pipeline_after_a_break.py` in `tests/bugs/cases` guards the advice. `--default` shows the limit, and `--valkey` shows it on Valkey.
