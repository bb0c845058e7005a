# A51. A50 remained if the disk underneath stalled

**Found by** a reader of the fix for [A50](bug-A50-disk-is-forgotten-too-soon.md), and then shown on real processes.

**How it showed.** A disk was mounted over a running node with one copy, took a confirmed write, and was unmounted. The file system underneath was frozen, and 8 s later the machine lost power.
Its next start was `healthy`, and served the old value. That breaks P1.

**Cause.** The note of the disk was deleted 5 s after the unmount, whether or not the node had written its files underneath.

**Fix.** The note also stays until the leader calls the cluster healthy (`follow_mounts` in `node/mount_note.rs`). The 5 s remain, since a worker takes about a second to find that its files are out of date.

**Test.** `a_disk_that_has_gone_is_not_forgotten_while_the_one_underneath_takes_no_writes` in `crates/cli/tests/wrong_disks.rs`. It failed before the fix, and needs root. In the first case, the node now waits for the disk.

**Cost.** If the cluster is unhealthy for any reason from the unmount until the node stops, an operator must choose between the two directories at its next start.
