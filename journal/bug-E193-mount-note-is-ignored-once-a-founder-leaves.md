# E193. A node writes where its disk was mounted once a founder leaves the config

An independent check of D190's fix found it on ba6d2ce1. It is a sibling that the fix missed, and is older than the fix.

- **Promise:** "A node waits rather than write to a bare mount point" (P155).
- **Trigger:** three nodes are founded with `founders` and `copies` left to their defaults. One is drained and taken out of the config. At another's next start its disk is absent, and the system has removed the mount point too.
- **How it shows:** the node does not wait. It makes its directory on the file system underneath, and joins as an empty disk. `status` says that it `has lost its record`, and nothing of the mount.
- **Cause:** `Description::of` (crates/node/src/mount_note.rs:86) uses the default for `copies`, which follows the nodes that are listed now. The note says `copies: 2` and the config now gives 1, so `fits` (line 102) takes the note for another cluster's.
- **Proposed fix:** compare `copies` only if the config sets it.
- **Repeated:** 3 of 3 runs, and 3 of 3 before D190's fix. It holds with `founders = 3`.

**Fix.** The number of copies is compared only if both the config and the note give it.

**Test.** `E193_node_writes_where_its_disk_was_once_a_founder_leaves.py` in `tests/bugs/cases`.

**Cost.** None.
