# D175. A full disk that cannot overwrite in place serves no reads

**Open.** It is what the fix for [D153](bug-D153-full-btrfs-disk-serves-no-reads.md) leaves, and its author found it.

**Cause.** Every lease needs a witness to overwrite a file. btrfs does that in place only if the file had `FS_NOCOW_FL` while it was empty, and earlier releases did not set it. ZFS never does, by its documents; it was not tried.

**What is fixed.** When a node starts, its supervisor replaces each such file by a copy that has the flag (`log/src/fs/in_place.rs`). It holds the directory's lock and has started no worker, so no promise can be lost.
The coordinator does the same for the store's second file, which is also its lock. The store itself was already written afresh at each start. Reads now go on with an earlier release's files, or with files from `cp`.

**Why it is open.** No flag helps on ZFS, or for blocks that a snapshot shares. Nor can the copies be made on a disk that is full already. Those need a leader that takes office and grants leases with no write.
A ballast file would not do, since whatever fills the disk takes any block that is freed.

**Tests.** In `tests/bugs/cases`, `D175_a_full_btrfs_disk_with_an_earlier_releases_files_serves_no_reads.py` holds. `D175_a_full_disk_that_must_copy_on_write_serves_no_reads.py` is expected to fail.
