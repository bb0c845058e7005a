# D53. `RETRY` of a committed write never ended if a version outlasted the timeout

**Found by** an independent check of the operator's tools, on real processes. 253b789 does the same.

**How it showed.** With `checkpoint_ms` and `min_checkpoint_ms` at 4000, and no fault, every `RETRY` of a committed write got `INDOUBT`. Its session was stuck. That breaks P20 and P24.

**Cause.** A retry is answered once its receipt's pin is committed. But every retry waited for the open version, even if an earlier one had made the pin. So each started the wait again, and each timed out.

**Fix.** A receipt remembers the version that pinned it, and a retry waits for that. The version is not logged, since whatever a shard loads is committed. No format changes.
Refusing such settings was not chosen. It would stop configs that start today, and slow disks can make commits as long.

**Test.** `a_later_retry_waits_for_no_newer_version_than_the_pins` in `crates/dpr/tests/rules.rs`, which failed before the fix.

**Cost.** A token's receipt takes 8 bytes more in memory.

**The attack.** An independent check of the fix retried 15,271 writes through 96 faults, and saw no violation.
The independent check also asked about a dead worker's tail, whose pins have lost their version and may not be committed. By reading, no retry can meet such a pin.
An adopter only turns the tail into blocks. It has no receipts, runs no request, and is not kept as data for the next tenure (`worker/adoption.rs`).
Receipts are read back only by a load (`worker/disk/recovered.rs`), which stops at the committed position, and uses no snapshot that ends later. So a pin that is loaded is committed.
A shard that stays in memory, through a rollback or for a new tenure, undoes its uncommitted pins and keeps the version of the rest.

**What it left.** A retry that had no receipt still waited for the open version: [D54](bug-D54-retry-of-a-read.md).
