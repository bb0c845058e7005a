# D152. A program that keeps the disk full drains the store's reserve

The independent check of the operating system, names and TLS found it on 3dcb6e1e.

**How it shows.** On an ext4 disk that another program keeps full, the store leaks its whole reserve in 20 s. Then reads and backups stop.

Promise: P57 ("On a full disk, reads, backups and drains work").

Trigger: the default layout with no etcd, so the store shares the disk, and a program that keeps appending, as a runaway log does. The leak begins once the store needs a new block. That can happen by itself; the script kills the coordinator.

**Cause.** After any failed commit, crates/node/src/stores/embedded.rs drops the file and writes a new one. redb's new file is sparse, so its next commits need blocks again. Each round releases 128 KiB (stores/reserve.rs), and the other program takes what is left of that, and the old file's blocks.

**Fix.** On a full disk the store gives no block back. Its file is allocated with room to grow, and redb sees it through a backend that then does not shrink it. The reserve is a second such file. A new store is written *in* the reserve, and on a full disk the two then exchange names. So no error has to be recognised as a lack of space, and a quota is no different.

A first try never shrank the file. `a_damaged_store_is_refused` then failed, since cutting the file in half took only unused pages.

**Cost.** The files take 2 MiB each, where the reserve took 4. A store that outgrows its allocation while the disk is full still fails.

**Test.** `D152_a_log_that_keeps_the_disk_full_drains_the_stores_reserve.py` in `tests/bugs/cases`. `crates/node/src/stores/reserve.rs` tests the backend.
