# D64. A full disk refused a `DEL` of a few hundred keys

**Found by** an independent check of the fix for [D55](bug-D55-short-command-logs-much.md), on real processes. That fix caused it, and it was in no release.

**How it showed.** With 3 MB free, 44 of 48 `DEL`s of 500 keys got `TRYAGAIN`, while `status` said that deletions were served. `DEL`s of 20 keys ran.

**Cause.** Only 2 KiB of the size of a request that adds no data counted, so the other names were excess, and the disk had nothing to lend.

**Fix.** The whole size of each `DEL` and `UNLINK` counts, also inside a transaction. So they have no excess, however many keys they name.

**Test.** `a_disk_with_no_room_to_lend_takes_a_deletion_of_many_keys` in `crates/server/src/worker/tests/logs.rs`. It fails without the fix. The independent check's script now passes.

**Cost.** A request of over 2 KiB that adds no data has its commands read once more. A long `HDEL`, `SREM` or `ZREM` is still held to the allowance.
