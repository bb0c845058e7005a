# C4b. Strangers fill a gateway's buffers, and a rightful client is dropped

**How it showed.** 5,000 callers with no password sent short lines and read nothing. A client with the password was then dropped whenever it wrote or read 1 MiB.

**The cause.** The strangers' buffers counted toward the thread's one bound, and past it whoever held most was dropped.

**The fix** came with [A12](bug-A12-pops-lose-their-replies.md). A stranger is never read far ahead, and its input stays within what every connection may hold uncounted. No connection is dropped for its input any more. The cost is A12's.

**The test** is `strangers_that_read_nothing_take_no_room_from_a_client_with_the_password`, in `crates/server/tests/gateway/bounds.rs`. It fails on the commit before A12. A first version, with half as many strangers, did not.

**An independent attempt to break it.** It read the bounds on a stranger's input and replies, and added the fuzz target `stranger`, which checks the replies and the time.
