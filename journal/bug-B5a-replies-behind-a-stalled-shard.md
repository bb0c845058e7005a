# B5a. Replies that piled up behind a stalled shard got connections dropped

**How it showed.** With one worker paused, a pool's pipelines of one `INCR` and 48 large `GET`s were dropped. redis-py sent them again, and 40 `INCR`s added 77.

**Cause.** Each connection could hold 32 MiB of replies out of turn, however short of memory its thread was.

**Fix.** As for [A12](bug-A12-pops-lose-their-replies.md). Once a thread holds 64 MiB, a connection may reserve only 16 KiB ahead of its turn, and leave only 64 KiB unsent. The command at its front can always go on.

**Test.** `replies_that_wait_behind_a_stalled_shard_get_no_connection_dropped` in `crates/server/tests/gateway/replies.rs`.

**Cost.** While the thread is short of memory, a connection's large replies are fetched one at a time.

**An independent attempt to break it.** A review of the reservations found no cycle of waits, and no reservation that outlives its request. 600 simulator seeds were clean with each connection's room cut to two commands and 24 bytes.
