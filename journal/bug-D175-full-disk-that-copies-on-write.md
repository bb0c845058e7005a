# D175. A full disk that cannot overwrite in place serves no reads

**Open.** It is what the fix for [D153](bug-D153-full-btrfs-disk-serves-no-reads.md) leaves, and its author found it.

**Cause.** Every lease needs a witness to overwrite a file. btrfs does that in place only if the file had `FS_NOCOW_FL` while it was empty, and earlier releases did not set it. ZFS never does, by its documents; it was not tried.

**Why it is open.** The old files could be copied to new ones. But a node's workers share `marks` and `stamp`, and a copy could lose what another has just promised, which could lose commits. It needs a moment at which no worker runs, or leases that need no write.

**Test.** `D175_a_full_btrfs_disk_with_an_earlier_releases_files_serves_no_reads.py` in `tests/bugs/cases`.
