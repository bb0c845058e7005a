# 992. A shorter manual

The manual had 42,100 words, and said many things in several places. This entry keeps what left it.

## Redis's own tests

`docs/commands.md` had this table, which describes one run and not the present. It was measured on a development build of 0.2.0, on a busy machine, against database 9 on the fast port, ignoring encodings.
Of the 1,473 tests of data types, keys, expiry, transactions, scripts and messages that Redis 7.0.15 passes, 1,389 passed (94.3%). These are the other 84.

| Why | Tests | Which |
| --- | --- | --- |
| Nothing spans two databases | 16 | *MOVE* (5), *COPY* (4), *SWAPDB* (3), *SELECT inside Lua* (2), *Flushall while watching*, *WATCH is able to remember the DB* |
| The only keyspace notification is `expired`, and the pattern `*` [does not get it](../docs/clients.md#messages) | 15 | Every *Keyspace notifications* test |
| A command is missing | 13 | `DUMP` and `RESTORE` (5), `INFO errorstats` (3), `CLIENT UNBLOCK` (2), `CLIENT REPLY OFF`, `SAVE`, `SHUTDOWN` |
| Settings cannot be changed by a command | 10 | Those that set `maxmemory` (8), *not enough good replicas*, *MULTI with config error* |
| A script that runs too long is undone, so nobody gets `BUSY` or kills one | 10 | *Timedout…* (6), *…and script timeout* (4) |
| They look at how Redis is built | 7 | *XADD* and *XTRIM with LIMIT*, *SETBIT/BITFIELD only increase dirty*, *SCRIPTING FLUSH ASYNC*, *trim on SET*, *PFADD / PFCOUNT cache invalidation*, *GEORADIUSBYMEMBER crossing pole search* |
| We answer as Valkey does | 5 | *ZSCORE* and *ZMSCORE* (4), *BITCOUNT syntax error* |
| They expect one thread's order between two connections. Which of them fail varies | 2 | *Blocking XREADGROUP* (2). In other runs also some of `UNSUBSCRIBE`, `BRPOPLPUSH` and `BLMOVE` (here the move comes after the push's reply) |
| That build took over 60 s | 3 | *EVAL does not leak in the Lua stack* (2), *Fuzzing dense/sparse encoding* |
| One of the above left a client blocked or in another database | 2 | *BLPOP: with 0.001 timeout*, *WATCH will consider touched expired keys* |
| A refused `WATCH` aborts its transaction | 1 | *WATCH inside MULTI is not allowed* |
