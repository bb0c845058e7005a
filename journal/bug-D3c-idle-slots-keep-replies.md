# D3c. Idle slots keep their replies, so one burst leaves an empty cluster out of memory

**How it showed.** After 1,000 connections had each sent one pipeline to a paused worker, only 3 MiB of data fitted in an empty cluster of 64 MiB, for
as long as the gateway was in use.

**Cause.** A slot's receipt keeps any reply under 4 KiB until the slot is used again. Slots are used again newest first, so those of a burst may never
be.

**Fix.** A client notes which slots may hold replies outside their receipts, and tells the shard once such a slot has been free of them for a second
or two. It tells it again after a broken link, a move or a rollback. That message now covers every earlier request in the slot, since a read may have
used it meanwhile and left no receipt.

**Tests.** `a_shard_is_told_to_drop_the_replies_in_slots_that_a_burst_has_left_idle` in the client, and
`a_slot_drops_its_replies_when_that_request_or_a_later_one_is_over` in `dpr`.

**Cost.** One byte written for each reply of over 16 bytes, and one small message for each slot that falls idle.

**What is left.** A client that dies within two seconds of a burst leaves those replies until its receipts expire. A shard that can log nothing
ignores the message, until the next time that it is told.

**An independent attempt to break it.** A review looked for a `Received` that could drop the reply to a request still in doubt. It found none, since such a request keeps its slot and any later one has a higher serial.
