# D152. A program that keeps the disk full drains the store's reserve

**Open.** The independent check of the operating system, names and TLS found it on 3dcb6e1e.

**How it shows.** On an ext4 disk that another program keeps full, the store leaks its whole reserve in 20 s. Then reads and backups stop.

Promise: P57 ("On a full disk, reads, backups and drains work").

Trigger: the default layout with no etcd, so the store shares the disk, and a program that keeps appending, as a runaway log does. The leak begins once the store needs a new block. That can happen by itself; the script kills the coordinator.

**Cause.** After any failed commit, crates/node/src/stores/embedded.rs drops the file and writes a new one. redb's new file is sparse, so its next commits need blocks again. Each round releases 128 KiB (stores/reserve.rs), and the other program takes what is left of that, and the old file's blocks.

**Test.** `D152_a_log_that_keeps_the_disk_full_drains_the_stores_reserve.py` in `tests/bugs/cases`.
