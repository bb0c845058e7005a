# D202. A lost store is not written again if the other nodes' names resolve late

**Open.** An independent check found it on d55f2ff4. [A161](bug-A161-new-cluster-takes-over-another.md)'s fix brought it in.

- **Promise:** P20, and recovery.md: "A store that is missing, empty or old is written again from the witnesses".
- **Trigger:** the config has host names. Every machine comes back at a new address, and the only coordinator's has an empty disk. It starts before the others' names resolve.
- **How it shows:** nothing is served. `status` says that the caller `has none of this config's nodes`, and advises listing nodes that are listed already.
- **Cause:** a node leaves out a name that does not resolve when it starts. So `Site::lists` (crates/coordinator/src/site.rs) is false for every worker that has the record.
- **Repeated:** 3 of 3. It holds if the names resolve from the start, and before that fix.

**A fix that was undone.** A worker counted as listed if the config had its node at an address that did not resolve, and both configs had the same `name`. That lost data: [A166](bug-A166-unresolved-name-lets-a-cluster-take-over.md).
The coordinator should look the names up again while it refuses. Until then, restart its node.

**Test.** `D202_a_lost_store_is_not_written_again_if_names_resolve_late.py` in `tests/bugs/cases`.
