# D177. A full btrfs disk still serves no reads in the default layout

An independent check of the fixes found it on b2099de7. D153's case keeps the store on another disk, so its fix missed this.

- **Promise:** P57 ("On a full disk, reads, backups and drains work").
- **Trigger:** one node with no etcd, and with files that this release made. The store shares the btrfs disk, as it does by default, and something else keeps that full. Within seconds no read is answered.
- **Cause:** the write that gets `ENOSPC` is that of the 16 bytes of `coordinator/witness` (crates/node/src/stores/embedded.rs:210). It has `FS_NOCOW_FL`, but btrfs keeps so small a file inline, with no block to overwrite.
- **Proposed fix:** make that file a whole written page or more. With that file padded to 8 KiB by hand, reads went on, also through 19 kills, restarts and rewinds on the full disk. Check every other small file that is overwritten.
- **Repeated:** 9 of 9, on disks of 200 to 1,500 MiB. With the store on another disk, 0 of 2.

**Fix.** The file is padded to 4 KiB when it is opened.

**Test.** `D177_a_full_btrfs_disk_that_has_the_store_serves_no_reads.py` in `tests/bugs/cases`.
