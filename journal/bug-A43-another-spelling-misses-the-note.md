# A43. Another spelling of a directory missed its note, and founded an empty cluster

**Found by** an independent check of the operator's tools, on real processes. It is a hole in the fix of [A3](bug-A3-empty-cluster-founded.md).

**How it showed.** `up --dir /mnt/d` had run on a mounted disk. With the disk not mounted, `up --dir /mnt/d/` founded an empty cluster, and so did a path with `..` or a symbolic link. That breaks P16 and P18.

**Cause.** The note was named by a hash of the path as it was typed.

**Fix.** A start reads every note of its supervisor's name, and takes those whose directory resolves to the same place (`node/mount_note.rs`). Links are followed even where their targets are missing, as they are without the disk.
A config that is a link is followed too. At first a start removed the notes of other spellings, which was [A46](bug-A46-a-link-deletes-the-usual-note.md).
The independent check then showed the same with a config that had been copied to another directory. So a note that lies beside the config gets a link in the user's state directory, if that can be written.

**Tests.** `up_waits_for_its_disk_however_the_directory_is_spelled` and `a_node_waits_for_its_disk_though_its_config_is_given_from_another_directory`, in `crates/cli/tests/wrong_disks.rs`. Both failed before the fix, and need root.

**Cost.** A start lists up to four directories.
