//! Writes `docs/commands.md` from the command table.

use crate::command::{Access, Keys, Spec};
use crate::commands::FAMILIES;

const PREAMBLE: &str = "\
# Commands

<!-- Generated from the command table: UPDATE_DOCS=1 cargo test -p tidemark-store manual -->

These are the commands that a shard executes. Each is one operation of its session. Unless a row
says otherwise, its replies and error texts are those of Redis 7.0, and a test compares the two on
random sequences. The `SESSION` commands are in [the contract](contract.md). Commands about the
connection, such as `HELLO`, `AUTH` and `MULTI`, are answered by the gateway.

For all of them:

- The keys of one command must be in one slot, as in Redis Cluster. Use `{tags}`.
- A command marked *grows* is refused with `OOM` at the memory limit, and also if it would end more
  than 2 MiB past that limit. So is any other that would add a deadline, a longer name or a set
  beyond those 2 MiB. Nothing is evicted.
- A command marked *every shard* has no key, and cannot share a transaction with one that has.
- A key's deadline is judged by the clock of the shard's machine. An expiry is a logged delete, so
  a key that has been seen to expire does not come back when a clock does.
- A string holds at most 64 MiB, and the reply to one command or transaction 128 MiB. One whose reply
  would be longer gets an error, and changes nothing.
- A command or transaction that would take [too much work](#too-much-work) is refused, and changes nothing.
- Numbers are decimal and shorter than 5 KiB, and an argument is read whole.
  Redis also happens to accept hexadecimal
  floats, a space before a bound on scores, and an option that goes on after a zero byte.
- The order of a hash's fields or a set's members can change in a rollback or a restart. A cursor
  of `SCAN` or its relatives stays good across both, and across a move of its shard. It means
  nothing to a cluster that was restored, copied or rewound, or that has a new key for tokens.

Not supported: blocking commands, scripts and functions, `WATCH` (use `SET … IFEQ` or `DEBIT`),
streams, pub/sub, bitmaps, HyperLogLog, geo commands, `SORT`, `LCS`, `OBJECT`, `DUMP` and
`RESTORE`, and databases other than 0.

## Too much work

A command runs to its end while its worker's other requests wait, as in Redis. Here every other
worker's commits wait too, so a command or transaction may do only a few hundred milliseconds of
work. Work is counted and not timed, so the bound is the same on any machine and under any load.
Past it, the command or the whole transaction is undone and gets `ERR too much work…`. That is its
own error: it takes one number in its session, and `SESSION RETRY` of a write gives it again.

| With short elements, one command can | Up to about | Beyond that |
| --- | --- | --- |
| Delete, overwrite or expire a key, or `FLUSHALL` | Any size | |
| Read a list, set or sorted set whole | 5,000,000 elements, or half that with scores or values | Read ranges, or `SSCAN`, `HSCAN`, `ZSCAN` |
| Add, remove or copy elements, or delete keys by name | 1,000,000, or half that in a sorted set or with deadlines | Split it |
| `LTRIM` or `ZREMRANGEBY…` | As many removed, or as many kept if most are removed | Remove a part at a time |
| Combine sets or sorted sets | 1,000,000 members read, or half that if stored | Combine in the application, with `SSCAN` |
| `KEYS` | 2,000,000 keys on a shard | `SCAN`, which looks at 262,144 keys at most, whatever its `COUNT` |
| Match a pattern | 30,000,000 characters compared | Use a shorter pattern, or fewer `*` |
| Run a transaction | 500,000 simple writes, or 100 MiB written | Split it |

Long names and values count by their bytes, and a long key name counts again for each element that
is written. Pipelined commands are judged one by one.
";

/// The reference for users, in Markdown.
fn manual() -> String {
    let mut text = String::from(PREAMBLE);
    for family in FAMILIES {
        text += &format!("\n## {}\n\n", family.title);
        text += "| Command | Kind | What it does | Unlike Redis |\n| --- | --- | --- | --- |\n";
        text.extend(family.commands.iter().map(row));
    }
    text
}

fn row(spec: &Spec) -> String {
    let usage = format!("{} {}", spec.name.to_uppercase(), spec.syntax.replace('|', "\\|"));
    let access = match spec.access {
        _ if spec.keys == Keys::Nested => "as its commands",
        Access::Read => "reads",
        Access::Write => "writes",
        Access::Grow => "grows",
    };
    let reach = if spec.keys == Keys::Shard { ", every shard" } else { "" };
    format!("| `{}` | {access}{reach} | {} | {} |\n", usage.trim(), spec.summary, spec.difference)
}

#[test]
fn the_manual_in_docs_is_current() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/commands.md");
    // `UPDATE_DOCS` writes the manual afresh. It is off so that a stale one fails this test. Set it
    // after changing a command's description. No journal entry covers it, and no gain was measured.
    if std::env::var_os("UPDATE_DOCS").is_some() {
        std::fs::write(path, manual()).unwrap();
    }
    let current = std::fs::read_to_string(path).unwrap() == manual();
    assert!(current, "run: UPDATE_DOCS=1 cargo test -p tidemark-store manual");
}
