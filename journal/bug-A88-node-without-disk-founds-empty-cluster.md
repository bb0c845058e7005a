# A88. A node whose volume is not mounted founds an empty cluster, and confirms writes that then vanish

The independent check of the documented limits found it on 3dcb6e1e.

**How it shows.** Promise: with one copy, "nothing is served from an old or empty disk", and a shard "never starts empty" (P55, P17).

Trigger: a cluster of one `tidemark node`, in a container, with all of `dir` on a volume. The container is made anew, and this time the volume is not mounted. (A new container has none of the old one's notes.) The node founds a new cluster, says `healthy`, gives nil for confirmed keys, and confirms writes. Once the volume is mounted, those are gone, again with no error.

**Cause.** A blank disk and no note is taken for the first day. Nothing in the config says that the cluster exists.

**Fix.** Blank nodes with a blank store wait, and `status` says to check the mounts. Only `tidemark init` founds a cluster, and only while every node and the store answer and are blank (`coordinator/founding.rs`). Its request lapses after 2 s unless it is repeated, so a refused or interrupted one founds nothing later. `up` and `TIDEMARK_INIT=1` found as before.

**Cost.** One more step when a cluster is deployed.

**Test.** `crates/cli/tests/init.rs`. On real processes: `A88_a_node_without_its_disk_founds_an_empty_cluster.py` in `tests/bugs/cases`.
