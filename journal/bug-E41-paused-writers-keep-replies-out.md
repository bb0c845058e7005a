# E41. Writers that have stopped reading keep other clients' large replies out

**Open.** It came with the fix for [A22](bug-A22-paused-client-loses-pops.md), and was listed as a limit that no fix can remove. A review of the journal numbered it, since it breaks P48 and P67.

**How it shows.** Forty clients pop 8 MiB each and 300 pop 200 kB, and none reads its reply. On that gateway thread, another client's `GET` of 200 kB gets `TRYAGAIN` for as long as they stay. Replies of up to 64 KiB are served.
Clients that have only read can [do the same](bug-E4b-greedy-readers-halt-a-bystander.md) to replies of about their own size, but they are dropped after a minute.

**How far the argument goes.** A22 shows that enough such clients fill any bound, and that the gateway must then lose a popped value or refuse a reply. That is sound, and losing the value is worse. But it does not show that the bound must be as low as 256 MiB.
Writing unread replies to a disk would raise it, and is a new feature. So is a setting that drops a writer after some time.

**Narrowed.** The last 32 MiB are now kept for connections that have not written without a token. Those can be dropped, so nobody keeps that room for good, and they get replies of up to 2 MiB whatever the writers do.
A bystander that has written cannot be told from one that is about to pause, so the argument above still holds for it. Writers now have 224 MiB.

**Narrowed again.** A bystander can be told from those that have already paused, because it goes on sending. So the last 32 MiB of those 224 are for writers that have sent something a second or more after the rest filled.
Any number of clients that pause together, as on one frozen machine, now leave other writers replies of up to 2 MiB. The bound on memory is the same. In that first second, writers share 192 MiB.

More clients that pause later can still fill that part. Each further part would only put that off, so the bug stays open.

**Tests.** In `crates/gateway/tests/gateway/replies.rs`, `paused_writers_leave_room_for_a_client_that_only_reads` and `paused_writers_cost_a_bystander_nothing` guard the two parts.
`nor_do_more_that_pause_while_the_first_are_still_there` is expected to fail.

**What to do.** End the clients that have stopped reading, or use another gateway.
