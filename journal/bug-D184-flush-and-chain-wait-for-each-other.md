# D184. On an outgrown disk, a flush and a chain wait for each other

An independent check of [logged holds](480-logged-holds.md) found it on real processes.

- **Promise:** an outgrown shard is "serving only reads and deletions", and the cure is to delete keys (docs/monitoring.md, P57).
- **How it shows:** the data outgrows a disk while chains such as `DEBIT; INCR; LPOP queue` run. Even once their clients have stopped, every `FLUSHALL` gets `INDOUBT` and leaves that shard as it is. So does a `DEL` of any such queue.
  Deleting other keys by name ends it. If the held keys were the large ones, only more space would.
- **Repeated:** 6 of 8 runs, one of them with three nodes and two copies. With `LTRIM` for `LPOP`, 0 of 3. A chain must be under way as the room ends.
- **Cause:** a deadlock. A check reserves memory, but no room on the disk, so a begun chain's growing step waits for room (`can_log`, worker/src/chains/mod.rs:177). Its hold no longer lapses, and keeps out every flush and any removal of its keys (store/src/holds/access.rs:76).

**Fix.** A chain now waits for room only in its check, when it holds nothing. The check takes its steps' size, or the growth that it has rehearsed, from the shard's room, and what is reserved counts as on its way to the disks.
Its steps may then use the disks' reserve, all but the last 1.25 MiB. So may what a step logs beyond its own size, up to its worker's share.

**Cost.** A step that logs much and adds nothing, such as `RENAME` of a large key, may take the room that a snapshot needs. Deleting keys then frees it. A step that does not fit even in the reserve still waits, with its holds, until other keys are deleted or the disk has more room.

**Tests.** `a_chain_that_has_begun_ends_although_the_disk_is_outgrown_meanwhile` in the worker, and `D184_on_an_outgrown_disk_a_flush_and_a_chain_wait_for_each_other.py` in `tests/bugs/cases`.
