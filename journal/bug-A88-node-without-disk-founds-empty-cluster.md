# A88. A node whose volume is not mounted founds an empty cluster, and confirms writes that then vanish

**Open.** The independent check of the documented limits found it on 3dcb6e1e.

**How it shows.** Promise: with one copy, "nothing is served from an old or empty disk", and a shard "never starts empty" (P55, P17).

Trigger: a cluster of one `tidemark node`, in a container, with all of `dir` on a volume. The container is made anew, and this time the volume is not mounted. (A new container has none of the old one's notes.) The node founds a new cluster, says `healthy`, gives nil for confirmed keys, and confirms writes. Once the volume is mounted, those are gone, again with no error.

**Cause.** A blank disk and no note is taken for the first day. Nothing in the config says that the cluster exists.

**Test.** `A88_a_node_without_its_disk_founds_an_empty_cluster.py` in `tests/bugs/cases`.
