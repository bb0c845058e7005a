# E15. A native client that keeps changing its id takes a worker past its memory limit

**How it showed.** A client with the password connected again and again under new ids, and sent a write that adds no data but has a large reply, such as `GETEX`. Each
reply stayed until its receipt expired, and nothing stopped the growth. It is what the fix of [C7b](bug-C7b-receipts-from-the-future.md) left.

**Cause.** Such a write in a slot was never refused for memory, so that a full worker can be emptied. That assumes that slots are reused, and a new id has new slots.
A [refused repeat](bug-D4-repeat-at-the-memory-limit.md) took a new slot too, and a slot with a high number takes 40 KB.

**Fix.** Slots have room until the worker is about 5 MiB past its limit and they take a sixteenth of that limit. Then a native client's write is undone and gets `OOM`, if its receipt would add more than the write frees.
A further 8 MiB is kept for writes that remove data, so a client that has just started can delete, and for the short receipts and recorded refusals of clients that the shard knows.
A refusal that has no room is a bare `OutOfMemory`, which a client that has sent twice does not believe. No receipt is dropped, so no write runs twice. Gateways keep their ids, and are exempt.

Expiring the oldest clients early was argued, and not built. It would turn honest clients' lost replies into doubts.

**Tests.** `a_client_that_keeps_changing_its_id_is_held_to_the_memory_limit` and the three after it, in `crates/server/src/worker/tests/memory.rs`.

**Cost.** With a limit, one more lookup for each native write. Such a client can still fill the memory, as any client can, and others' writes get `OOM` until its receipts expire. A new client's repeat then waits for room.
If even the 8 MiB has been used up, a new native client can make only deletions that free more than their receipts take, a few hundred bytes in a low slot. Any deletion still works through a gateway.

**An independent attempt to break it.** It found nothing, with two new tests. `a_request_that_is_not_accepted_leaves_no_trace` undoes random commands of every kind in the store.
`attempts_in_any_order_agree_while_the_room_for_slots_comes_and_goes` sends a worker three attempts at each of 600 requests as its limit changes. None ran twice, or after a recorded refusal, or in part.
That a client believes a bare refusal only of its sole attempt, so that no credit passes a debit, was checked by reading, and the cases of B2 and D4 still hold. No real native client changed its id.
