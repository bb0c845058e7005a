# A148. A wait that is resent over a minute late confirms a lost write

**Open.** [An independent check of the limits](645-the-arguments-and-limits-checked.md) found that this one has a fix. It is what the fix of [A97](bug-A97-resent-wait-confirms-lost-write.md) left.

- **Promise:** P39 and P18.
- **How it showed:** default ioredis on the fast port sends two `SET`s and `WAITAOF`. Its connection breaks after the first reply, and a rollback takes that write. It gets through again 65 s later, and repeats the other two.
  The application gets `OK`, `OK` and `[1, 0]`. If it gets through at once, the wait gets `ERR`.
- **Cause:** a first wait was doubted only for `RECONNECT_TIME` after a rollback, and only for three libraries (`crates/gateway/src/plain/parted.rs`). By reading, any other library that repeats in this way needs no delay.
- **Narrowed:** a gateway now [records each such connection's loss](658-a-record-of-lost-writes.md), and fails one later first wait from that host for it. The case above gets `ERR`, however late it comes.
- **What is left:** over a minute after the rollback, the wait still passes if it reaches another running gateway, or comes from another address, or another new connection of its host has waited first.
  A library that the gateway does not know is never doubted.
- **A whole fix:** doubt every connection's first wait while a rollback is on record. [391](391-a-wait-that-may-be-a-repeat.md) turned that down for its cost: each new connection's first wait would get `ERR` for a day. It was not built.

**Tests.** `a_late_repeat_is_refused_though_another_client_of_its_host_came_first` in `crates/gateway/tests/gateway/parted.rs` shows what is left.
The three before it guard the rest, as does `A148_a_wait_that_is_resent_a_minute_late_confirms_a_lost_write.py` in `tests/bugs/cases`.
