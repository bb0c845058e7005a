# E195. A node writes where its disk was mounted once another has been added

**Open.** An independent check found it on 78e3718b. It is a sibling of [E193](bug-E193-mount-note-is-ignored-once-a-founder-leaves.md), and 3dcb6e1e has it too.
[A19a](bug-A19a-mount-point-vanishes.md) saw that growing voids notes, but weighed only whether a cluster could then be founded.

- **Promise:** "A node waits rather than write to a bare mount point" (P155).
- **Trigger:** a node is added to a running cluster, and so to the config. At an older node's next start, however much later, its disk is absent along with its mount point.
- **How it shows:** the node does not wait. It makes its directory on the file system underneath.
- **Cause:** `fits` (crates/node/src/mount_note.rs:103) needs every node of the config to be in the note, which lists those of the node's last start.
- **Proposed fix:** under `tidemark node`, compare only the shards and this node's own line.
- **Repeated:** 2 of 2, and on three earlier builds. It holds if the node has restarted since the addition.

**Test.** `E195_node_writes_where_its_disk_was_once_another_is_added.py` in `tests/bugs/cases`.

**What to do.** Restart the nodes in turn after adding one.
