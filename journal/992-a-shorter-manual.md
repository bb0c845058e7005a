# 992. A shorter manual

**Problem.** The README and `docs/` had 42,200 words by `wc -w`, and the changelog 6,000. They read like a compressed specification, and said many things in several places. The aim was under 28,000, in readable prose, with no fact lost that still holds.

**Result.** About 33,200 words, so **the aim is missed.** Some 2,800 of those are the markup of tables and lists. The changelog has 1,900.

| Page | Before | After | How |
| --- | --- | --- | --- |
| README | 1,741 | 1,000 | One line for each known issue. Its work-round is at the end of its entry |
| Commands | 6,153 | 2,800 | The generator lists each family's syntax by kind, and then only what differs from Redis. `COMMAND DOCS` still gives each one-line summary |
| Design | 4,581 | 2,700 | Two diagrams became numbered steps. Rules that a module's opening comment has were left to it, and the glossary went to the tour |
| Promises | 2,602 | 1,300 | A row only names a rule that another page states. All 89 numbers remain |
| Contract, clients, operations, recovery, monitoring | 18,586 | 17,000 | Each rule stands once. Terms and reasons were added, which cost words |

**What stops it.** Those last five pages are half of the manual, and little in them is now said twice. They are the product's edge cases: five kinds of port, a dozen stock libraries that resend in different ways, and 36 kinds of problem with their cures.
Each is something that a user can meet, so 28,000 needs a product with fewer cases, or a manual that hides some.

| Option | Why not |
| --- | --- |
| Write tables without spaces around their bars | It takes over 2,000 from the count, and nothing from the reading |
| Move pages or tables out of `docs/` | The same |
| Shorten the sentences further | That is what made the manual hard to read |
| Drop the commands' syntax, about 900 words | It is the only list of which options exist |

**Left to the code or the journal.**

| Detail | Where |
| --- | --- |
| Dependencies name only shards | `dpr/src/deps.rs` |
| Parts, marked replies, and changing a mirror | `dpr/src/mirror`, `worker/src/mirrors`, [E151](bug-E151-machine-lost-after-large-write-takes-other.md) |
| What followers apply, and where they go | `worker/src/followers`, `placement/followers.rs` |
| The life of a chain's holds and name | `worker/src/shard/checks.rs`, `names.rs`, [940](940-chain-once.md) |
| Grants; groups and entries of two hops | `worker/src/grants`, `hop_choice.rs`, `client-core/src/entries.rs`, [871](871-two-hops.md) |
| Snapshots and blocks for a slow copy | `log/src/writer/snapshots.rs`, `catch_up.rs` |
| Thresholds for a slow etcd, for moving shards from a full worker, and for watches' memory | `store_timing.rs`, `placement/room.rs`, `worker/src/memory.rs`. The manual links to each |
| Where a mount's note lies | `node/src/mount_note.rs` |

The changelog's lists of fixes and of earlier releases' features were dropped. The bugs' entries and the manual have those. It keeps every upgrade step that a later release has not overtaken.

**Checks.** A script compared the old and new pages' quoted names and sizes, and looked for each quoted setting, flag, metric, alert and message in the source. Three programs read `docs/commands.md`, and get the same 187 or 209 names from its new lists.

## A second reading

Someone who did not write it compared each page with its text at 8998c96e, and the changelog with each change to the contract. No upgrade step was missing whole, but shortening had dropped conditions:

| Where | What had gone |
| --- | --- |
| Promises that read as stronger | A failed machine spares the others only with mirrors on. BullMQ waits out a fault only while its client is there. A lost token leaves a trade unfinished too. An earlier release's chain that had run no step is refused. Our libraries must keep to simple steps too |
| Promises that read as weaker | `RETRY` runs once however late another attempt is. `CONFLICT` changes nothing. A rolling upgrade costs no rollback. One session's tokens, and one shard's plain commands, keep their order |
| Advice that prevents a loss | Await a debit on the durable port. Never send `SESSION BEGIN` from a hook. Rewind `--without` only if there is no newer store. With no password, anyone can skip logging in. Add `-function` to users of `@write` |

Those are back, and some forty sentences that a newcomer could not follow were reworded. That costs about 500 words, and with the last changes to the product the manual has about 33,900.
A search for sentences that share most of their rare words found only definitions, one example and short advice twice, each where a reader needs it. So nothing large was cut, and the aim is still missed.

The patterns of the three programs that read `docs/commands.md` give, old on the old text and new on the new, the same names and kinds. The others that read the manual use the tutorial, the cookbook and the README's known issues, and still find what they need.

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
