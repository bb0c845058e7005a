//! Writes `docs/commands.md`, and the clients' table of commands, from the families' tables.

use tidemark_command::{Access, Keys};

use crate::commands::{Definition, FAMILIES};

const PREAMBLE: &str = "\
# Commands

<!-- Generated from the command table: UPDATE_DOCS=1 cargo test -p tidemark-store manual -->

These are the commands that a shard executes. Unless a row says otherwise, each is one operation of its
session, and its replies and error texts are those of Redis 7.0. Newer commands and options are as
in Valkey 9.1, and so are scores, which have the fewest digits that read back as the same number.
Tests compare with both on random sequences. The `SESSION` commands, [`CHAIN`](contract.md#chains) and
[`CHAIN ONCE key seconds`](contract.md#a-trade-happens-once) are in [the contract](contract.md). Commands about the
connection, such as `HELLO`, `AUTH` and `MULTI`, are answered by the gateway.

For all of them:

- In database 0, the keys of one command must be in one slot, as in Redis Cluster. Use `{tags}`.
  In databases 1 to 15 any keys can be used together, and a command marked *every shard* runs on one.
- A command marked *grows* is refused with `OOM` at the memory limit, and also if it would end more
  than 2 MiB past that limit. So is any other that would add a deadline, a longer name, a set, a consumer or a
  pending entry beyond those 2 MiB. `XREADGROUP` first gives fewer entries, so a group that acknowledges can go on. Nothing is evicted.
- A command marked *every shard* has no key, and cannot share a transaction with one that has.
- A command marked *own connection* is for a stock client. Our session libraries share their connections, and have no method for it.
- A key's deadline is judged by the clock of the shard's machine. An expiry is a logged delete, so
  a key that has been seen to expire does not come back when a clock does.
- The same holds for a hash's field, and a hash goes with its last field. When thousands of its fields expire
  together, they are removed between requests. No command sees them meanwhile, but the key exists until then,
  and with more than 500,000 left to remove, a command on the whole hash, even `HLEN`, is too much work.
- A string holds at most 64 MiB, and the reply to one command or transaction 128 MiB. One whose reply
  would be longer gets an error, and changes nothing.
- A command or transaction that would take [too much work](#too-much-work) is refused, and changes nothing.
- Numbers are decimal and shorter than 5 KiB, and an argument is read whole.
  Redis also happens to accept hexadecimal
  floats, a space before a bound on scores, and an option that goes on after a zero byte.
- The order of a hash's fields or a set's members can change in a rollback or a restart. A cursor
  of `SCAN` or its relatives stays good across both, and across a move of its shard. It means
  nothing to a cluster that was restored, copied or rewound, or that has a new key for tokens.

Not supported: `DUMP`, `RESTORE`, `MOVE`, `SWAPDB` and `BYPOLYGON`.

## Too much work

A command runs to its end while its worker's other requests wait, as in Redis. Here every other
worker's commits wait too, so a command or transaction may do only a few hundred milliseconds of
work. Work is counted and not timed, so the bound is the same on any machine and under any load.
Only [Lua](#lua) is timed too, by the processor time that it uses, since not all of its work can be counted.
Past it, the command or the whole transaction is undone and gets `ERR too much work…`. That is its
own error: it takes one number in its session, and `SESSION RETRY` of a write gives it again.

| With short elements, one command can | Up to about | Beyond that |
| --- | --- | --- |
| Delete, rename, overwrite or expire a key, or `FLUSHALL` | Any size | |
| Read a list, set or sorted set whole | 5,000,000 elements, or half that with scores or values | Read ranges, or `SSCAN`, `HSCAN`, `ZSCAN` |
| Add, remove or copy elements, or delete keys by name | 1,000,000, or half that in a sorted set or with deadlines | Split it |
| `LTRIM` or `ZREMRANGEBY…` | As many removed, or as many kept if most are removed | Remove a part at a time |
| Combine sets or sorted sets | 1,000,000 members read, or half that if stored. A union of sorted sets may read 2,000,000 to store 300,000 | Combine in the application, with `SSCAN` |
| `KEYS` | 2,000,000 keys on a shard | `SCAN`, which looks at 262,144 keys at most, whatever its `COUNT` |
| Match a pattern | 30,000,000 characters compared | Use a shorter pattern, or fewer `*` |
| Add a stream's entries | 500,000, or 70,000 delivered or claimed, or 10,000,000 small ones trimmed | Use `COUNT` or `LIMIT` |
| Run a script | 60,000,000 instructions, or 200,000 simple commands | Split it |
| Run a transaction | 500,000 simple writes, or 100 MiB written | Split it |

Long names and values count by their bytes, and a long key name counts again for each element. Pipelined commands are judged one by one.

## Lua

Scripts are Lua 5.1 with `redis`, `cjson`, `cmsgpack`, `struct` and `bit`, as in Redis. A script is one
operation: it commits or rolls back whole.

- In database 0 it may use any key in the slot of the keys that it declares, and must declare one. In
  databases 1 to 15 it may use any key. It cannot `SELECT`, `FLUSHALL`, or ask the gateway for `INFO` and the like.
- One that does too much work, or takes more than 128 MiB of Lua's memory, is undone and refused. Work
  includes half of its processor time, if that is more than was counted. Its source may have 1 MiB.
  One that deletes many keys may take up to twice the work and time.
- One that fails by its own error keeps what it had done, as in Redis.
- At the memory limit a script may read and delete. One that adds more than it frees is undone and gets `OOM`, whatever its flags.
  But one whose first change removes something or moves a list's element, as a queue's consumer does, may use the 2 MiB past the limit.
  Between scripts, each worker keeps up to 8 MiB for Lua outside that limit.
- `SCRIPT LOAD` and `FUNCTION LOAD` visit every shard in turn, and on the fast port too they are answered only once
  committed. What they load is in backups, and outlives restarts and `FLUSHALL`. Neither takes a token, or is allowed
  in a transaction. After `INDOUBT`, `ROLLBACK` or a broken connection, send it again. Until then a script may be
  missing from some shards. A change to the functions reaches all of them within seconds, or none.
- Loaded scripts may take 8 MiB in all, and so may functions. A worker with less than 2 GiB free allows
  a 256th of what is free, or 128 KiB. Every shard keeps a copy, and a worker's copies must fit in half of its free memory plus 1.5 MiB.
- `EVAL` stores nothing. Each thread of a gateway remembers the last 500 scripts that it was sent, up to 4 MiB, so
  `EVALSHA` finds them on the same connection. With a pool of connections or a native client, load the script or use `EVAL`.
  Only the thread that gets `SCRIPT FLUSH` forgets them.
- `pairs` finds nothing in `_G` or a library's table, and the settings of `cjson` last for one script.
  `redis.log`, `redis.set_repl` and `collectgarbage` do nothing, and there is no debugger.
- A table with more than 1,024 keys outside its array part gives them in an order that differs from run to run.
  Keys of over 1 KiB come in another order than in Redis.
- A library's variables are only a cache. Each worker has its own, and they start afresh at any time, as when a call is undone.
- A reply nests at most 28 deep. RESP3's booleans, big numbers and verbatim strings become integers and strings.
";

/// What follows the tables.
const EPILOGUE: &str = "
## Redis's own tests

[`scripts/redis-suite.py`](../scripts/redis-suite.py) runs Redis 7.0.15's tests of its data types, keys,
expiry, transactions, scripts and messages against database 9 on the fast port. It leaves out those that
the suite marks as needing `DEBUG` or replication, and ignores encodings. Of the 1,473 that Redis passes,
1,389 pass here (94.3%), as measured on a development build of 0.2.0 on a busy machine. These are the other 84.

| Why | Tests | Which |
| --- | --- | --- |
| Nothing spans two databases | 16 | *MOVE* (5), *COPY* (4), *SWAPDB* (3), *SELECT inside Lua* (2), *Flushall while watching*, *WATCH is able to remember the DB* |
| The only keyspace notification is `expired`, and the pattern `*` [does not get it](clients.md#messages) | 15 | Every *Keyspace notifications* test |
| A command is missing | 13 | `DUMP` and `RESTORE` (5), `INFO errorstats` (3), `CLIENT UNBLOCK` (2), `CLIENT REPLY OFF`, `SAVE`, `SHUTDOWN` |
| Settings cannot be changed by a command | 10 | Those that set `maxmemory` (8), *not enough good replicas*, *MULTI with config error* |
| A script that runs too long is undone, so nobody gets `BUSY` or kills one | 10 | *Timedout…* (6), *…and script timeout* (4) |
| They look at how Redis is built | 7 | *XADD* and *XTRIM with LIMIT*, *SETBIT/BITFIELD only increase dirty*, *SCRIPTING FLUSH ASYNC*, *trim on SET*, *PFADD / PFCOUNT cache invalidation*, *GEORADIUSBYMEMBER crossing pole search* |
| We answer as Valkey does | 5 | *ZSCORE* and *ZMSCORE* (4), *BITCOUNT syntax error* |
| They expect one thread's order between two connections. Which of them fail varies | 2 | *Blocking XREADGROUP* (2). In other runs also some of `UNSUBSCRIBE`, `BRPOPLPUSH` and `BLMOVE` (here the move comes after the push's reply) |
| That build took over 60 s | 3 | *EVAL does not leak in the Lua stack* (2), *Fuzzing dense/sparse encoding* |
| One of the above left a client blocked or in another database | 2 | *BLPOP: with 0.001 timeout*, *WATCH will consider touched expired keys* |
| A refused `WATCH` aborts its transaction | 1 | *WATCH inside MULTI is not allowed* |
";

/// The reference for users, in Markdown.
fn manual() -> String {
    let mut text = String::from(PREAMBLE);
    for family in FAMILIES {
        text += &format!("\n## {}\n\n", family.title);
        text += "| Command | Kind | What it does | Unlike Redis |\n| --- | --- | --- | --- |\n";
        text.extend(family.commands.iter().map(row));
    }
    text + EPILOGUE
}

fn row(Definition { spec, syntax, difference, .. }: &Definition) -> String {
    let usage = format!("{} {}", spec.name.to_uppercase(), syntax.replace('|', "\\|"));
    let access = match spec.access {
        _ if spec.keys == Keys::Nested => "as its commands",
        Access::Read => "reads",
        Access::Write => "writes",
        Access::Grow => "grows",
    };
    let reach =
        if matches!(spec.keys, Keys::Shard | Keys::Everything) { ", every shard" } else { "" };
    let reach = if spec.needs_own_connection() { ", own connection" } else { reach };
    format!("| `{}` | {access}{reach} | {} | {} |\n", usage.trim(), spec.summary, difference)
}

/// The source of `tidemark_command::SPECS`.
fn specs() -> String {
    let mut text = String::from(
        "//! Generated from the store's tables: UPDATE_DOCS=1 cargo test -p tidemark-store manual\n\n\
         use crate::Access::*;\nuse crate::Keys::*;\nuse crate::Spec;\n\n\
         /// Every command that a shard executes, family by family.\n\
         pub static SPECS: &[Spec] = &[\n",
    );
    for command in FAMILIES.iter().flat_map(|family| family.commands) {
        text += &format!("    {:?},\n", command.spec);
    }
    text + "];\n"
}

#[test]
fn the_manual_and_the_table_for_clients_are_current() {
    for (path, text) in [("docs/commands.md", manual()), ("crates/command/src/specs.rs", specs())] {
        let path = format!("{}/../../{path}", env!("CARGO_MANIFEST_DIR"));
        // `UPDATE_DOCS` writes the manual afresh. It is off so that a stale one fails this test. Set it
        // after changing a command's description. No journal entry covers it, and no gain was measured.
        if std::env::var_os("UPDATE_DOCS").is_some() {
            std::fs::write(&path, &text).unwrap();
        }
        let is_current = std::fs::read_to_string(path).unwrap() == text;
        assert!(is_current, "run: UPDATE_DOCS=1 cargo test -p tidemark-store manual");
    }
}
