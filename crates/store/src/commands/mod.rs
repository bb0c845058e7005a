//! The commands, a file for each family. To add one, write its function in its family's file and
//! add a row to the table at the top of that file.
//!
//! A command checks its arguments and its keys' types in the order that Redis does, so that it
//! gives the same error, and makes its first write only when nothing can fail any more.

mod args;
mod expiry;
mod hashes;
mod keys;
mod lists;
mod out;
mod pick;
mod scan;
mod sets;
mod strings;
mod table;
mod zset_algebra;
mod zset_ranges;
mod zsets;

use std::borrow::Cow;

pub use table::find;

use self::out::{Done, Out};
use crate::command::{Access, Args, Command, Keys, Spec};
use crate::data::MAX_STRING_BYTES;
use crate::db::Db;
use crate::hint::Reach;
use crate::reply::Item;

pub struct Family {
    #[cfg_attr(not(test), expect(dead_code, reason = "a test writes the manual"))]
    pub title: &'static str,
    pub commands: &'static [Spec],
}

pub static FAMILIES: &[Family] = &[
    strings::FAMILY,
    hashes::FAMILY,
    lists::FAMILY,
    sets::FAMILY,
    zsets::FAMILY,
    zset_ranges::FAMILY,
    zset_algebra::FAMILY,
    expiry::FAMILY,
    keys::FAMILY,
];

/// The whole text of an error reply.
pub type Fail = Cow<'static, str>;
pub type Outcome = Result<Done, Fail>;
pub type Handler = fn(&mut Db, Args, &mut Out) -> Outcome;

pub const WRONG_TYPE: Fail =
    fail("WRONGTYPE Operation against a key holding the wrong kind of value");
const SYNTAX: Fail = fail("ERR syntax error");
const NO_SUCH_KEY: Fail = fail("ERR no such key");
const TOO_LONG: Fail = fail("ERR string exceeds maximum allowed size (proto-max-bulk-len)");
const REPLY_TOO_LONG: Fail = fail("ERR the command ran, but its reply is too long; ask for less");

const fn fail(text: &'static str) -> Fail {
    Cow::Borrowed(text)
}

fn wrong_arity(name: &'static str) -> Fail {
    crate::CommandError::Arity(name).to_string().into()
}

/// Runs a command, and appends its reply or its error.
#[inline]
pub fn run(db: &mut Db, command: Command, reply: &mut Vec<u8>, limit: usize) {
    let start = reply.len();
    let mut out = Out { bytes: reply, limit, is_cut_short: false };
    let outcome = if command.as_bytes().len() < MAX_STRING_BYTES {
        (command.spec().run)(db, command.args(), &mut out)
    } else {
        Err(TOO_LONG)
    };
    let is_too_long = out.is_cut_short || reply.len() > limit;
    if let Some(error) = outcome.err().or(is_too_long.then_some(REPLY_TOO_LONG)) {
        reply.truncate(start);
        Item::Error(&error).encode(reply);
    }
}

impl Spec {
    /// A command whose one key is its first argument.
    const fn new(access: Access, name: &'static str, arity: i32, run: Handler) -> Spec {
        let (keys, reach) = (Keys::First(1), Reach::Key);
        Spec { name, arity, access, keys, syntax: "", summary: "", difference: "", reach, run }
    }

    const fn keys(self, keys: Keys) -> Spec {
        Spec { keys, ..self }
    }

    const fn reach(self, reach: Reach) -> Spec {
        Spec { reach, ..self }
    }

    const fn doc(self, syntax: &'static str, summary: &'static str) -> Spec {
        Spec { syntax, summary, ..self }
    }

    const fn differs(self, difference: &'static str) -> Spec {
        Spec { difference, ..self }
    }
}

const fn read(name: &'static str, arity: i32, run: Handler) -> Spec {
    Spec::new(Access::Read, name, arity, run)
}

const fn write(name: &'static str, arity: i32, run: Handler) -> Spec {
    Spec::new(Access::Write, name, arity, run)
}

const fn grow(name: &'static str, arity: i32, run: Handler) -> Spec {
    Spec::new(Access::Grow, name, arity, run)
}
