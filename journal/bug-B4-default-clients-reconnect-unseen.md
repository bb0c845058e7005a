# B4. A default client commits a credit whose debit was rolled back

**How it showed.** redis-py at its default settings debited on the session port. The machine died before the commit. redis-py reconnected without
a word, credited, and `SESSION WAIT` said that all was committed. 100 coins had become 130.

**Cause.** A session ends with its connection, and the new connection's session had lost nothing.

**Fix.** A connection that sends `CLIENT SETINFO` before its first operation is given a reply only once that operation is committed
(`gateway/withheld.rs`). The new `SESSION BEGIN` asks for answers from memory again, and the documented settings send it. `SESSION RESET` and
`SESSION WAIT` do not count as asking, because default clients send those too.

We recorded what clients send as they connect. redis-py 5.3 and 8.2 (asyncio too), ioredis 6.2, and node-redis 4.7 and 6.4 send `CLIENT SETINFO` before any command.
redis-py 4.6, ioredis 4.31 and 5.3, `redis-cli` and `redis-benchmark` do not, so they are answered from memory as before. [B20a](bug-B20a-older-node-libraries-reconnect-unseen.md) later covered ioredis.

**Rejected.** Treating such a connection as one to the durable port. That would run a pipelined credit behind a refused debit, which the session port never did.

**Tests.** `crates/server/tests/gateway/withheld.rs`, and `test_a_debit_is_answered_from_memory_only_with_the_settings_which_ask_for_a_session` in
`clients/stock`, which runs the three libraries.

**Cost.** With unmodified redis-py on a busy machine, a write took 5.5 ms and a read 2.7 ms, where each took under 0.2 ms. A pipeline of 50,000 writes took
2.6 s, against 2.5 s. While commits are stalled, such a connection gets `INDOUBT` and is halted, for a read too. Tokens and other connections pay a few tests of a flag.

**An independent attempt to break it.** A review of withheld replies with shedding, deferred replies, sweeps and rollbacks found nothing. Reads on a full disk were answered. See also the runs described under [A12](bug-A12-pops-lose-their-replies.md).

**A second check.** It checked the README against the code and against ioredis's sources, in which 5.8 is the first to name itself. The README now gives the rule for every other library, and for one whose naming is turned off. The tests' helpers that now send `SESSION BEGIN` get what they got before, so none is eased.
