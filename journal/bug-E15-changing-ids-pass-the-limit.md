# E15. A native client that keeps changing its id takes a worker past its memory limit

**Open.** It is what the fix of [C7b](bug-C7b-receipts-from-the-future.md) left.

**How it shows.** A client with the password connects again and again under new ids, and sends a write that adds no data but has a large reply, such as `GETEX`. Each
reply stays until its receipt expires. Others' writes get `OOM` meanwhile, and nothing stops the growth.

**Cause.** Such a write in a slot is never refused for memory, so that a full worker can be emptied. That assumes that slots are reused, and a new id has new slots.

**What would fix it.** Refuse a slot that has no receipt yet while receipts have their share of memory. But a repeat's refusal must itself be recorded in its slot
([D4](bug-D4-repeat-at-the-memory-limit.md)), and a client that has just started must still be able to delete. It was not built.

**Test.** `a_client_that_keeps_changing_its_id_is_held_to_the_memory_limit` in `crates/server/src/worker/tests/memory.rs` is expected to fail.
