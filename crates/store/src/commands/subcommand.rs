//! Commands whose first argument chooses what they do, such as `XGROUP CREATE`.

use tidemark_command::reply::Item;
use tidemark_command::{Args, SHOWN_BYTES, shown};

use super::{Fail, Handler, Out, Outcome};
use crate::db::Db;

/// A name in lower case, an arity that counts both names, the arguments, and the code.
pub struct Subcommand(pub &'static str, pub i32, pub &'static str, pub Handler);

/// Also answers `HELP`.
pub fn run(name: &str, all: &[Subcommand], db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (given, upper) = (args.bytes(), name.to_uppercase());
    let wrong_arity =
        |it| format!("ERR wrong number of arguments for '{name}|{it}' command").into();
    let count = args.len() as i64 + 2;
    match all.iter().find(|it| given.eq_ignore_ascii_case(it.0.as_bytes())) {
        Some(&Subcommand(_, arity, _, run))
            if count == arity.into() || (arity < 0 && -count <= arity.into()) =>
        {
            run(db, args, out)
        }
        Some(Subcommand(chosen, ..)) => Err(wrong_arity(*chosen)),
        None if given.eq_ignore_ascii_case(b"help") && count > 2 => Err(wrong_arity("help")),
        None if given.eq_ignore_ascii_case(b"help") => {
            out.array(1 + all.len());
            let done = out.item(Item::Status(&format!("{upper} <subcommand> has these forms:")));
            for Subcommand(name, _, syntax, _) in all {
                out.item(Item::Status(format!("{} {syntax}", name.to_uppercase()).trim_end()));
            }
            Ok(done)
        }
        None => {
            let given = shown(given, SHOWN_BYTES);
            Err(format!("ERR unknown subcommand '{given}'. Try {upper} HELP.").into())
        }
    }
}

/// The error for options that a subcommand does not have.
pub fn misused(name: &str, subcommand: &str) -> Fail {
    let name = name.to_uppercase();
    format!(
        "ERR unknown subcommand or wrong number of arguments for '{subcommand}'. Try {name} HELP."
    )
    .into()
}
