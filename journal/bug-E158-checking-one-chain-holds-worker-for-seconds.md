# E158. Checking one large chain holds a worker for seconds

**Open.** The independent check of chains, scripts, queues and messages found it on 3dcb6e1e.

**How it shows.** Promise: a request's work is "about half a second, in which its worker's other clients wait" (docs/clients.md, Limits), and nothing that a client sends costs a rollback or harms another client (P48).

Trigger: no fault. One chain within the stated limits: 16 commands and under 16 MiB, each a `ZINTERSTORE` of a million absent keys. Its worker answers nobody for several seconds.

**Cause.** `check` (crates/worker/src/chains/begin.rs) tries every command in one turn, up to eight times each. Each trial (crates/store/src/chain.rs) may do 100 units of work for each of its bytes, and nothing bounds their sum.

**Test.** `E158_checking_one_chain_holds_a_worker_for_seconds.py` in `tests/bugs/cases`.
