# A3. A restart founds a new, empty cluster

**How it showed.** A machine started before the disk that holds its whole `dir` was mounted. Or a founder lost its disk, and the
other nodes came up over ten seconds after it. Either way the cluster said `ready`, gave nil for committed keys, and confirmed writes
that later vanished.

**Cause.** The coordinator waited only ten seconds for nodes that are not founders. And the note that says where a disk was mounted
lay in `dir/run`, so it was unmounted along with `dir`.

**Fix.** A cluster is founded only when every node in the config has joined with a blank disk. A second note, for `dir` itself, lies
beside the config or in the user's state directory (`node/mount_note.rs`). With one copy, and under `up`, the node waits for its disk. With
two it starts, so that a dead disk is still refilled, but it does not say that it is blank, so no cluster is founded on bare mount points.
The systemd unit has a second state directory for the note, since its config is read-only.

A sibling: an embedded store that was still empty wrote itself over the real one, if that was mounted in its place. It now reads it instead.

**Tests.** `no_cluster_is_founded_while_a_node_in_the_config_is_away_however_long_that_is` (the standby's),
`no_cluster_is_founded_in_the_mount_point_of_the_disk_that_holds_the_whole_directory` and `up_waits_for_the_disk_that_holds_its_directory`
(`wrong_disks.rs`), and `an_empty_embedded_store_is_not_written_over_one_that_is_mounted_in_its_place` (`stores.rs`).

**Cost.** A new cluster does not begin while a node in its config is away. One small file is written outside `dir`. An operator who
means to do without the disk deletes that note. [A19a](bug-A19a-mount-point-vanishes.md) and [A19b](bug-A19b-bind-mount-from-the-same-device.md) were left, and are fixed since.

**An independent attempt.** By reading, against witnesses that are empty, that hold only a record or a promise, or that stand in for an unmounted disk, and with two
coordinators that found at once. On real processes the machine with the store came back empty while the others were paused or down. No cluster was founded.
