# A122. GLIDE's cluster client scatters a chain, so the credit commits without the debit

**Open.** An independent check of the clients found it.

- **Promise:** P73 and P74, for a chain "on any port". P243: GLIDE's cluster client works unmodified.
- **Trigger:** no fault. `MULTI CHAIN`, `DEBIT`, `INCRBY` and `EXEC` go in one `ClusterBatch(is_atomic=False)`, which is GLIDE's pipeline. The buyer has no gold, and about half of the credits commit.
  By reading, it can also leave a chain open on a shared connection, where other writes then get `QUEUED`.
- **Cause:** GLIDE routes each command of a batch by itself, from its own tables. It never asks `COMMAND GETKEYS`, so B74's guard (`is_bracket`, crates/gateway/src/catalog.rs:316) does not reach it. Each worker runs what it gets as a plain command.
- **Repeated:** 5 of 5 at b27e8722. Control (a route) 0 of 1.

**Why it is open.** The seller's worker gets one `INCRBY` on a new connection, byte for byte what a plain one is. It may get that before any worker has the `MULTI CHAIN`. These were argued, not built:

| Option | Why not |
| --- | --- |
| Refuse `MULTI CHAIN` from GLIDE | The credit still runs, and batches with a route, which are sound, would break |
| A plain `CHAIN` as one command | It is a feature, and leaves this batch as it is. A token's `CHAIN` is one command already |
| Hold each of GLIDE's writes while every worker is asked for open chains | No delay is long enough, and each write would depend on every worker |
| List one master for all slots to GLIDE | It would work, but all of a client's load would go through one worker, in two hops |

**Test.** `A122_glide_scatters_a_chain_and_credits_without_the_debit.py` in `tests/bugs/cases`.
