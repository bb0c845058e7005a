# A122. GLIDE's cluster client scatters a chain, so the credit commits without the debit

An independent check of the clients found it. [700](700-a-chain-is-one-command.md) ended it by making a chain one command. The old bytes are a limit.

- **Promise:** P73 and P74, for a chain "on any port". P243: GLIDE's cluster client works unmodified.
- **Trigger:** no fault. `MULTI CHAIN`, `DEBIT`, `INCRBY` and `EXEC` go in one `ClusterBatch(is_atomic=False)`, which is GLIDE's pipeline. The buyer has no gold, and about half of the credits commit.
  By reading, it can also leave a chain open on a shared connection, where other writes then get `QUEUED`.
- **Cause:** GLIDE routes each command of a batch by itself, from its own tables. It never asks `COMMAND GETKEYS`, so B74's guard (`is_bracket`, crates/gateway/src/catalog.rs:316) does not reach it. Each worker runs what it gets as a plain command.
- **Repeated:** 5 of 5 at b27e8722. Control (a route) 0 of 1.

**Why the old form cannot be mended.** The seller's worker gets one `INCRBY` on a new connection, byte for byte what a plain one is. It may get that before any worker has the `MULTI CHAIN`. These were argued first:

| Option | Why not |
| --- | --- |
| Refuse `MULTI CHAIN` from GLIDE | The credit still runs, and batches with a route, which are sound, would break |
| A plain `CHAIN` as one command | This is what was built in the end. It leaves this batch as it is, but `MULTI CHAIN` now always fails in it, so nobody ships it |
| Hold each of GLIDE's writes while every worker is asked for open chains | No delay is long enough, and each write would depend on every worker |
| List one master for all slots to GLIDE | It would work, but all of a client's load would go through one worker, in two hops |

**The attempt.** The last of those was then built, in about 25 lines. A worker listed itself to GLIDE, a seed chose one by the client's host, and either answered as the senior.

| | Each owner listed | One master |
| --- | --- | --- |
| Gold made by 20 chains, in two runs | 420 and 360 | 0 and 0 |
| Each of three workers' processor time for a batched `SET`, in µs | 1.7, 1.7, 1.7 | 2.2, 1.3, 1.1 |

It works, but it trades one promise for another, so it was not kept. P114 says that the list names each worker, which answers its slots in one trip. No GLIDE client would have that, with chains or without,
and one worker would bound all of a host's GLIDE clients however large the cluster. A route to a slot's owner would mean nothing, so B116's case could no longer set its scene.

**No fix of the old form keeps the contract.** Suppose that GLIDE is given each slot's owner (P114), and that a sound owner does not redirect its own slot's commands.

1. GLIDE routes `MULTI CHAIN` as if `CHAIN` were a key, and never fails to route it (`base_routing` and `get_connection`, in 2.7). Take a seller whose key has another owner than that word, and than the buyer's key.
2. GLIDE writes each owner's part of a batch without waiting for any other's reply (`collect_and_send_pending_requests`). `EXEC` joins a part at random. So the seller's owner may get `INCRBY` alone.
3. In one run, that is a plain `INCRBY`, and nothing else is sent. It must commit, at some time t.
4. In another it is the chain's, and the other parts are delayed until after t. Up to t, every process has had the same input. So the credit commits, and the debit then fails.

One way round step 4 is to answer each write with `ASK`, since GLIDE resends only once every part is answered. That gives up the second premise, and doubles every write's round trips.
Valkey 9.1 has the same flaw: of 20 increments between `MULTI` and `DISCARD` in such batches, 12 ran.

**Checked by a second reader.** The argument holds. With `--valkey`, 20 aborted transactions paid 480 gold, and nothing with a route. With `--limit`, 20 refused chains paid 600.
That variant first showed nothing, because of where its seller lived, and now has another seller.

**Test.** `A122_glide_scatters_a_chain_and_credits_without_the_debit.py` in `tests/bugs/cases`. Its `--limit` variant sends the old form, and `--valkey` does so to Valkey.
