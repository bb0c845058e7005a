//! Data commands as shards take them, and what their encoding shows.

use tidemark_command::{Command, Database, Keys, Route, encode_command};

use super::keyword::Keyword;
use super::refusal::Refusal;

/// Appends a command to `out`, and checks its name and its number of arguments.
#[inline]
pub fn encode<'a>(
    out: &'a mut Vec<u8>,
    database: Database,
    args: &[&[u8]],
) -> Result<Command<'a>, Refusal> {
    let start = out.len();
    database.write_prefix(out);
    encode_command(out, args);
    Ok(Command::parse(&out[start..])?.0)
}

/// The slot by which a command may be redirected.
#[inline]
pub fn slot_for_clients(command: Command, database: Database, route: Route) -> Option<u16> {
    let spec = command.spec();
    let stays = (spec.keys == Keys::Channel && spec.name == "publish") || spec.name == "watch";
    match route {
        Route::Slot(slot) if database.is_sharded() && !stays => Some(slot),
        _ => None,
    }
}

/// Whether `SCRIPT` or `FUNCTION` with this subcommand changes what shards keep.
pub fn changes_code(subcommand: &[u8]) -> bool {
    matches!(Keyword::of(subcommand).bytes(), b"LOAD" | b"DELETE" | b"FLUSH")
}

/// Whether it is one of the other forms of `SCRIPT` or `FUNCTION`, which count as writes only by their name.
pub fn only_reads_code(args: &[&[u8]]) -> bool {
    matches!(Keyword::of(args[0]).bytes(), b"SCRIPT" | b"FUNCTION")
        && !args.get(1).is_some_and(|subcommand| changes_code(subcommand))
}

/// Whether it is a script, or a transaction with one. It must then be given an annex.
#[inline]
pub fn runs_scripts(command: Command) -> bool {
    let is_script = |it: Command| it.spec().keys == Keys::Script;
    is_script(command) || (command.spec().keys == Keys::Nested && command.nested().any(is_script))
}

/// The first line and the length of what a `FUNCTION LOAD` loads. Any other subcommand has none.
pub fn library_outline(args: &[&[u8]]) -> Vec<Vec<u8>> {
    match args {
        [_, verb, .., code] if verb.eq_ignore_ascii_case(b"LOAD") => {
            let line = code.split_inclusive(|&byte| byte == b'\n').next().unwrap_or_default();
            vec![line.to_vec(), code.len().to_string().into_bytes()]
        }
        _ => Vec::new(),
    }
}
