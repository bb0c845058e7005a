# A22. A client that was paused, or held the most replies, lost the values that it had popped

**How it showed.** A review judged what [A12](bug-A12-pops-lose-their-replies.md) had left. A client sent `GETDEL` and was paused for a minute. Another needed room for a large reply, so the first was dropped, and its value reached nobody.
When some 10,000 connections left small replies unread, the one that held most was dropped at once, even if it was reading. And with a password, a client whose pipeline ended in `RESET` was dropped after 30 s, with its unread replies.

**Cause.** Each was a bound on what a client may hold, and none asked what the replies were.

**Fix.** A connection that has ever sent a write without a token is not dropped. One that has only read or used tokens can ask again, so it still goes after a minute.
Nobody is dropped at 1 GiB. From there on, a connection gets only what fits its uncounted allowance, so small commands go on and the total stops growing.
After `RESET`, a connection keeps its usual room, and its 30 s begin again while it is owed replies.

**Not chosen.** Dropping a connection whose unsent replies are all to reads. A stock client would send the whole pipeline again, with the writes whose replies had left.

**Tests.** `a_client_that_has_written_keeps_its_connection_however_long_it_is_paused` and the two after it, in `crates/server/tests/gateway/replies.rs`. All failed before the fix.

**Cost.** Writers that stop reading keep their room until they read or their connections end. While they fill a thread's 256 MiB, others' replies of over 64 KiB are refused with `TRYAGAIN`, and at 1 GiB those of over 4 KiB.
A client could already keep its room by writing a byte each minute.

**An independent attempt to break it.** On real processes, up to 15,000 clients wrote once, asked for much and read nothing. The gateway's one thread levelled off at 1.8 GiB, a bystander's small commands ran until the limit on connections, and all was served again once they closed.
The cost above is real: 40 such clients with 8 MiB replies and 200 with 200 kB ones got a bystander's 200 kB replies refused for as long as they stayed. By reading, a client without the password can hold no such room.

A second attempt ran that cost on a gateway alone, as `paused_writers_keep_out_large_replies_until_they_read_and_lose_none_of_their_own`, and found no fix that loses nothing. A popped value's reply is its only copy. The gateway learns that a client has paused only after the pop has run,
and cannot tell it from one that will read in a moment. So enough such clients fill any bound, on memory or on a disk, and it must then drop a value or refuse a new reply. A share for each connection would be 4 KiB at the limit on connections. It is listed as the open bug [E41](bug-E41-paused-writers-keep-replies-out.md).
