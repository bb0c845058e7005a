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
- A command marked *grows* is refused with `OOM` at the memory limit. Nothing is evicted.
- A command marked *every shard* has no key, and cannot share a transaction with one that has.
- A key's deadline is judged by the clock of the shard's machine. An expiry is a logged delete, so
  a key that has been seen to expire does not come back when a clock does.
- A string holds at most 64 MiB. The replies to one command, transaction or run of pipelined
  commands hold at most 128 MiB. A command past that still runs, and an error replaces its reply.
- One command or transaction may copy at most 128 MiB (`COPY`, `RENAME`, the `…STORE`s).
- Numbers are decimal, and an argument is read whole. Redis also happens to accept hexadecimal
  floats, a space before a bound on scores, and an option that goes on after a zero byte.
- The order of a hash's fields or a set's members can change in a rollback or a restart, and a
  cursor of `SCAN` or its relatives is not good across a restart or a move of its shard.
- A command runs to its end while its worker's other requests wait, as in Redis. Deleting a value
  of any size is quick; reading, copying or combining a large one is not.

Not supported: blocking commands, scripts and functions, `WATCH` (use `SET … IFEQ` or `DEBIT`),
streams, pub/sub, bitmaps, HyperLogLog, geo commands, `SORT`, `LCS`, `OBJECT`, `DUMP` and
`RESTORE`, and databases other than 0.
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
    if std::env::var_os("UPDATE_DOCS").is_some() {
        std::fs::write(path, manual()).unwrap();
    }
    let current = std::fs::read_to_string(path).unwrap() == manual();
    assert!(current, "run: UPDATE_DOCS=1 cargo test -p tidemark-store manual");
}
