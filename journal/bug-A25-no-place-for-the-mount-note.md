# A25. A node with a read-only config and no state directory keeps no note of its disk

**How it showed.** It was found by reading, during the fix of [A19a](bug-A19a-mount-point-vanishes.md). A service's config is often read-only, and its home unset or on the data disk. It wrote no note, so it founded
an empty cluster when that disk was missing, as in [A3](bug-A3-empty-cluster-founded.md). If neither place was on another disk, it did not even warn.

**Fix.** The last resort is `/var/tmp/tidemark-UID`, which is used only if that user owns it. A node warns whenever it has a disk to note and cannot.

**Test.** `no_cluster_is_founded_in_a_mount_point_by_a_node_with_a_read_only_config_and_no_home` in `crates/cli/tests/wrong_disks.rs`. It failed before the fix, and needs root.

**Cost.** One more directory outside `dir`. A node that can keep nothing on any other disk, or whose `/var/tmp` is cleared, cannot tell a missing disk from its first day.

**An independent attempt.** By reading, and by rerunning its test. Nothing was found. A node with no note sees just what it saw on its first day, when it had to found a cluster. Refusing to run without one would not help where the note
is written and then lost, as in a container. [guarantees.md](../docs/contract.md#limits-that-no-fix-can-remove) states this limit.
