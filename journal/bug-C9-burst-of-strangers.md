# C9. A burst of strangers gets a rightful client reset

**How it showed.** `strangers_cannot_take_every_place_at_a_gateway` failed about once in 240 runs on an overloaded machine, with "Connection reset by peer" for the client that had the password. It was the test for which CI refused the work that is set aside.

**The cause** was in the gateway, and not in the test. A serving thread admitted new connections for as long as they kept coming, before it read or closed any. Strangers that it had shed kept their places until the turn ended,
so the accepting thread found the gateway full and turned the next client away. And a client could be shed as a stranger, by those that came behind it, before its password had been read.

**The fix.** One turn admits at most a quarter as many connections as there may be strangers.

**The tests** are the two in `crates/server/src/gateway/driver.rs`. Both fail every time without the fix, the first with that same error. The old test is unchanged.

**The cost.** None was found. With the usual limit on descriptors, a turn may still admit hundreds.

**An independent attempt to break it.** By reading, a worker's and a coordinator's listeners also take few callers in a turn, and shed the commonest kind. It found nothing.
