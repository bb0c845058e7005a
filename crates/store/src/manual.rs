//! Writes `docs/commands.md`, and the clients' table of commands, from the families' tables.

use tidemark_command::{Access, Keys};

use crate::commands::{Definition, FAMILIES};

const PREAMBLE: &str = "\
# Commands

<!-- Generated: UPDATE_DOCS=1 cargo test -p tidemark-store manual -->

Shards run these commands as Redis 7.0 does, with the same replies and error texts, except where this page says otherwise.
Newer commands and options are as in Valkey 9.1, and so is the printing of scores. Tests compare with both on random sequences.
`COMMAND DOCS name` says what each does. [The contract](contract.md) has `SESSION` and `CHAIN`, and
[the gateway itself answers](clients.md#other-commands) commands about the connection.
There is no `DUMP`, `RESTORE`, `MOVE`, `SWAPDB` or `BYPOLYGON`.

| A command listed under | Means |
| --- | --- |
| *Grows* | It gets `OOM` at the memory limit, or if it would end over 2 MiB past it. Other writes get `OOM` only if they would add a deadline, longer name, set, consumer or pending entry beyond those 2 MiB. `XREADGROUP` first gives fewer entries |
| *Every shard* | It has no key, and cannot share a transaction with a command that has. In a [numbered database](contract.md#numbered-databases) it runs on one shard |
| *Own connection* | It needs a stock Redis client, since our libraries share their connections |

- A string holds 64 MiB, and the reply to a command or transaction 128 MiB. One whose reply would be longer fails, and changes nothing.
- Deadlines follow the clock of the shard's machine. An expiry is logged as a deletion, so a clock that goes back revives no key that was seen to expire.
- Hash fields expire likewise, and a hash goes with its last field. Thousands that expire together are hidden at once and removed between requests, and the key exists
  until then. While over 500,000 remain, any command on the whole hash, even `HLEN`, is too much work.
- Numbers are decimal and under 5 KiB. Redis also accepts hexadecimal floats, a space before a score's bound, and bytes after a zero byte in an option.
- A rollback or restart can reorder a hash or set. A scan's cursor survives both, and a move of its shard, but not a restore, copy, rewind or new key for tokens.

## Too much work

While a command runs, its worker's other requests wait, and so do all commits. So a command or transaction may do only a few hundred milliseconds of work.
Past that it is undone, and gets `ERR too much work…` as its [own error](contract.md#sessions). Work is counted and not timed, so the bound is the same on any machine.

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

Scripts are Lua 5.1 with `redis`, `cjson`, `cmsgpack`, `struct` and `bit`. A script commits or rolls back whole. As in Redis, one that fails by its own error keeps what it had done.

- **Keys.** In database 0 a script must declare a key, and may use any in that slot. It cannot run `SELECT`, `FLUSHALL` or the gateway's commands, such as `INFO`.
- **Limits.** Its source may have 1 MiB. It is undone if it takes over 128 MiB of Lua's memory, or does too much work. Since not all of Lua's work can be counted,
  half of its processor time counts if that is more. A script that deletes many keys may take twice as much.
- **At the memory limit,** a script that adds more than it frees is undone with `OOM`, whatever its flags. So that queues can drain, one whose first change
  removes something or moves a list's element may go 2 MiB past the limit. Each worker keeps up to 8 MiB for Lua outside that limit.
- **Loading.** `SCRIPT LOAD` and `FUNCTION LOAD` are answered once committed, on every port. What they load is in backups, and outlives restarts and `FLUSHALL`.
  After `INDOUBT`, `ROLLBACK` or a broken connection, send them again, or some shards may lack a script. A change to the functions reaches all shards within seconds, or none.
- **Room.** Loaded scripts may take 8 MiB in all, and so may functions. A worker with under 2 GiB free allows a 256th of that, or 128 KiB.
  Every shard keeps a copy, and a worker's copies must fit in half of its free memory plus 1.5 MiB.
- **`EVAL` stores nothing.** A gateway's thread only remembers its last 500 scripts, up to 4 MiB, until that thread gets `SCRIPT FLUSH`.
  So `EVALSHA` finds them on the same connection, but a pool or a native client must load them.

Unlike in Redis:

- `pairs` finds nothing in `_G` or a library's table. It gives keys of over 1 KiB in another order, and over 1,024 keys outside a table's array part in no fixed order.
- `redis.log`, `redis.set_repl` and `collectgarbage` do nothing, `cjson`'s settings last for one script, and there is no debugger.
- Each worker has its own copy of a library's variables, and may reset it at any time.
- A reply nests at most 28 deep. RESP3's booleans, big numbers and verbatim strings become integers and strings.
";

/// What follows the families.
const EPILOGUE: &str = "
## Redis's own tests

[`scripts/redis-suite.py`](../scripts/redis-suite.py) runs Redis 7.0.15's tests against a numbered database, except those that need `DEBUG` or replication.
A build of 0.2.0 passed 1,389 of 1,473. [The other 84](../journal/992-a-shorter-manual.md#rediss-own-tests) mostly need two databases, more keyspace notifications,
settings that a command can change, a script that can be killed, or a missing command such as `SAVE`, `SHUTDOWN`, `CLIENT UNBLOCK` or `INFO errorstats`.
";

/// The reference for users, in Markdown. Each family lists its commands by kind, and then how they differ from Redis's.
/// The Python and TypeScript libraries' tests read those lists, and so does `scripts/performance`.
fn manual() -> String {
    let mut text = String::from(PREAMBLE);
    for family in FAMILIES {
        text += &format!("\n## {}\n\n", family.title);
        for (kind, usages) in grouped(family.commands.iter().map(|it| (kind(it), usage(it)))) {
            text += &format!("- **{kind}:** {usages}\n");
        }
        let unlike_redis = family.commands.iter().filter(|it| !it.difference.is_empty());
        for (difference, names) in grouped(unlike_redis.map(|it| (it.difference, name(it)))) {
            text += &format!("\n{names}: {difference}\n");
        }
    }
    text + EPILOGUE
}

/// Each label in the order in which it first comes, with a list of its items as code.
fn grouped<L: PartialEq>(items: impl Iterator<Item = (L, String)>) -> Vec<(L, String)> {
    let mut groups: Vec<(L, String)> = Vec::new();
    for (label, item) in items {
        match groups.iter_mut().find(|(it, _)| *it == label) {
            Some((_, list)) => *list += &format!(", `{item}`"),
            None => groups.push((label, format!("`{item}`"))),
        }
    }
    groups
}

fn name(command: &Definition) -> String {
    command.spec.name.to_uppercase()
}

fn usage(command: &Definition) -> String {
    format!("{} {}", name(command), command.syntax).trim().to_owned()
}

fn kind(Definition { spec, .. }: &Definition) -> String {
    let access = match spec.access {
        _ if spec.keys == Keys::Nested => "As its commands",
        Access::Read => "Reads",
        Access::Write => "Writes",
        Access::Grow => "Grows",
    };
    let reach =
        if matches!(spec.keys, Keys::Shard | Keys::Everything) { ", every shard" } else { "" };
    let reach = if spec.needs_own_connection() { ", own connection" } else { reach };
    format!("{access}{reach}")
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
