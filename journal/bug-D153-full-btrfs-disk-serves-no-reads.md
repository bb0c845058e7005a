# D153. A full btrfs disk serves no reads

The independent check of the operating system, names and TLS found it on 3dcb6e1e.

**How it shows.** When a btrfs disk fills, reads and backups stop too, and `status` suggests that the disk may be gone for good.

Promise: P57 ("On a full disk, reads, backups and drains work"). No document names a file system.

Trigger: one node, whose disk something else fills and keeps full, as a runaway log does.

It needs mkfs.btrfs.

**Cause.** Every lease needs the witness to write, and crates/log/src/fs/mod.rs assumes that writing over a file's own sectors "needs no free space" (also worker/src/witness/slots.rs, records.rs). A copy-on-write file system needs some.

**Fix.** The witness's files and the store's are made with `FS_NOCOW_FL`, so btrfs overwrites them in place. They lose btrfs's checksums, and have their own. The flag can be set only on an empty file, and ZFS has none, which leaves [D175](bug-D175-full-disk-that-copies-on-write.md).

**Test.** `D153_a_full_btrfs_disk_serves_no_reads.py` in `tests/bugs/cases`.
