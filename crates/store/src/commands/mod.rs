//! The commands, a file for each family. To add one, write its function in its family's file and
//! add a row to the table at the top of that file.
//!
//! A command checks its arguments and its keys' types in the order that Redis does, so that it
//! gives the same error, and makes its first write only when nothing can fail any more.
//!
//! Its arguments, its writes and the bytes of its reply are paid for already. It must
//! [`charge`](Db::charge) for any other work that grows with the data, such as a walk or a copy. A
//! charge or a write may be refused at any point: pass the error on, and the store undoes the rest.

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
mod zset_packing;
mod zset_ranges;
mod zsets;

use std::borrow::Cow;

pub use table::find;

use self::out::{Done, Out};
use crate::command::{Access, Args, Command, Keys, Spec};
use crate::data::MAX_STRING_BYTES;
use crate::db::Db;
use crate::hint::Reach;
use crate::limits::{Refusal, cost};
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

const fn fail(text: &'static str) -> Fail {
    Cow::Borrowed(text)
}

impl From<Refusal> for Fail {
    /// Nobody sees this text. The [`Db`] has the reason, which is the whole request's.
    #[inline]
    fn from(_: Refusal) -> Fail {
        fail("ERR refused")
    }
}

fn wrong_arity(name: &'static str) -> Fail {
    crate::CommandError::Arity(name).to_string().into()
}

/// Runs a command, and appends its reply or its error. `reply` may grow to `limit` bytes.
#[inline]
pub fn run(db: &mut Db, command: Command, reply: &mut Vec<u8>, limit: usize) {
    let (start, args, bytes) = (reply.len(), command.args(), command.as_bytes().len());
    let mut out = Out { bytes: reply, limit, omitted_bytes: 0 };
    // A transaction's commands pay for themselves.
    let is_transaction = command.spec().keys == Keys::Nested;
    let lookups = if is_transaction { 0 } else { args.len().saturating_sub(1) };
    db.may_grow |= command.may_grow();
    let outcome = match db.charge(cost::COMMAND + lookups * cost::LOOKUP + cost::reading(bytes)) {
        Ok(()) if bytes < MAX_STRING_BYTES => (command.spec().run)(db, args, &mut out),
        _ => Err(TOO_LONG),
    };
    let omitted_bytes = out.omitted_bytes;
    if !is_transaction {
        db.count(reply.len() - start);
    }
    if let Err(error) = outcome {
        reply.truncate(start);
        Item::Error(&error).encode(reply);
    }
    if omitted_bytes > 0 || reply.len() > limit {
        db.omitted_bytes += omitted_bytes;
        db.refuse(Refusal::Reply);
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
