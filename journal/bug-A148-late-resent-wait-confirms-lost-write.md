# A148. A wait that is resent over a minute late confirms a lost write

[An independent check of the limits](645-the-arguments-and-limits-checked.md) found that this one has a fix. It is what the fix of [A97](bug-A97-resent-wait-confirms-lost-write.md) left.

- **Promise:** P39 and P18.
- **How it showed:** default ioredis on the fast port sends two `SET`s and `WAITAOF`. Its connection breaks after the first reply, and a rollback takes that write. It gets through again 65 s later, and repeats the other two.
  The application got `OK`, `OK` and `[1, 0]`.
- **Cause:** a first wait was doubted only for a minute after a rollback, and only for three libraries. A client that gave no name needed no delay.
- **Tried first:** [a record of each loss](658-a-record-of-lost-writes.md). It missed a wait that reached another gateway, came from another address, or followed a neighbour's.
- **Fix:** [the fast ports refuse every wait that has no token](720-a-wait-never-speaks-for-memory.md).

**Tests.** `crates/gateway/tests/gateway/waits.rs`, and `A148_a_wait_that_is_resent_alone_confirms_a_lost_write.py` in `tests/bugs/cases`.
