# D24. A client that only wrote took the room for other clients' replies

**How it showed.** It came with the fix for [B5c](bug-B5c-long-pipeline-deadlocks.md), and a review found it. One client wrote commands and never read. After some 40 million of them,
another client's `GET` of 1 MiB found no room. The first was never dropped for neglect, since it went on writing.

**Cause.** Shedding lets the gateway read for ever, and it keeps a note for each run of commands of one kind. Those count among the thread's replies, and nothing bounded them.

**Fix.** A connection is not read while it has three million such notes, which take 16 MiB. It then waits as it did before B5c, and after a minute can be dropped if others need its room.

**Test.** `a_client_that_only_ever_writes_takes_no_room_from_others` in `crates/server/tests/gateway/intake.rs`.

**Cost.** A single pipeline that is written before it is read can again stand still, but only after 64 MiB of it and a further million transactions.

**An independent attempt to break it** was by reading, and found nothing. The bound only stops reading, and no note is dropped, so every command still gets its reply.
