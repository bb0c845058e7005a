# B128. A clean stop ends a watch unseen, and the transaction runs unguarded

An independent check of the clients found it.

- **Promise:** P78 ("through rollbacks, restarts and moves"), P85 and P16. [353](353-postings.md) admits this for a worker that has died. The contract does not, and nothing dies here.
- **Trigger:** GLIDE or default ioredis sends `WATCH` and `GET` to a cluster port. A rival changes the key. Its node is stopped cleanly, as in a rolling restart. `MULTI` … `EXEC` then runs elsewhere with no error, and the stock is -1.
  A pause or a cut of that node does the same to ioredis, with the `slotsRefreshInterval` that `clients/stock/README.md` advises (one run of each).
- **Cause:** `stop` (crates/gateway/src/connection/closing.rs:13) closes a connection that has a watch, which a drain's `retire` never does. And a watch is posted only once its shard has left, and not if the connection is over (cluster/stray_watches.rs:67-68).
- **Repeated:** 5 of 5 at b27e8722. Control (no stop) 0 of 1.

**Fix.** A copy of each such watch is posted on another node, where the next owner finds it. The transaction gets `EXECABORT`. That also held when the machine was lost, and when the worker alone was killed.
[500](500-watches-outlive-their-worker.md) has the options, the costs and what is left.

**Test.** `B128_a_clean_stop_lets_a_watched_transaction_run_unguarded.py` in `tests/bugs/cases`.
