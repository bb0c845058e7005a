# D180. `restore --shards` closes the whole cluster for ever if a chain holds a key there

An independent check of [logged holds](480-logged-holds.md) found it on real processes. The last release does not have it.

- **Promise:** the restore "closes the whole cluster until it has committed", and the other shards keep all that they have (docs/recovery.md). P60, and in effect P18.
- **How it shows:** with no fault, players run chains with a step such as `LMOVE`, `LPOP` or `RENAME` on shard 2, which serves. An operator runs `restore --shards 2`. After a minute it says "stopped part way. Run it again".
  So does a rerun, even with the clients stopped and every node restarted. Every shard gives `TRYAGAIN`, a whole `restore` is refused, and so is `backup`. No command was found that reaches any shard's committed data again.
- **Repeated:** 3 of 3, each at the first restore. With `RPUSH` for that step, 0 of 16 restores.
- **Cause:** a deadlock. The restore empties the shard with a plain `FLUSHALL` (node/src/backup/target.rs:160), which waits for any hold that needs its keys unchanged.
  But no chain may take a step or close while a restore is recorded (worker/src/chains/mod.rs:168). Both the hold and the restore outlast restarts.
- **Proposed fix:** run a restore's own requests with `keeps_holds: false` (worker/src/budget.rs:222). That also frees a cluster that is stuck already.
  Then decide what becomes of the chains that were open, since their steps will meet the backup's keys. The warning says that those which began there are never finished, but a shard that was not lost keeps their records.
- **Sibling, from reading:** a second run of a whole restore flushes in the same way (`claim`), and a chain with `LPOP` can hold a key of an empty cluster.

**Fix.** A restore's own requests wait for no hold. The open chains then meet the backup's keys, as the guide's warning says.

**Test.** `D180_restoring_a_shard_that_a_chain_holds_closes_the_cluster_for_ever.py` in `tests/bugs/cases`. It takes 65 s while the bug is open.
