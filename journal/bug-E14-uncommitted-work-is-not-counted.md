# E14. `max_memory` leaves out uncommitted work and buffers

**Open.**

**How it shows.** A worker [reached 569 MiB](94-a-second-hunt.md) under a limit of 128 MiB, as large values were written and deleted on 128 shards.

**Cause.** The limit is weighed against data and receipts. Uncommitted log and undo, and the links' buffers, have bounds of their own, which do not follow from it.

**What would fix it.** Make writes wait for a commit while the total is past the limit. `OOM` would be the wrong answer, since that memory is about to be freed. It changes
how a full worker admits writes, deletions included, and was not built.

**Test.** `uncommitted_work_counts_toward_the_memory_limit` in `crates/server/src/worker/tests/memory.rs` is expected to fail. It does not cover buffers.
