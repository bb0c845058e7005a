//! The commands, a file for each family. To add one, write its function in its family's file and
//! add a row to the table at the top of that file. Then run `UPDATE_DOCS=1 cargo test -p
//! tidemark-store manual`, which writes the manual and the clients' table from those rows.
//!
//! A command checks its arguments and its keys' types in the order that Redis does, so that it
//! gives the same error, and makes its first write only when nothing can fail any more.
//!
//! Its arguments, its writes and the bytes of its reply are paid for already. It must
//! [`charge`](Db::charge) for any other work that grows with the data, such as a walk or a copy. A
//! charge or a write may be refused at any point: pass the error on, and the store undoes the rest.

mod bitmaps;
mod blocking;
mod expiry;
mod geo;
mod hash_expiry;
mod hashes;
mod hyperloglog;
mod inspection;
mod keys;
mod lists;
mod messages;
mod out;
mod pick;
pub mod put_back;
mod scan;
mod scripts;
mod sets;
mod sort;
pub mod stray_watches;
mod streams;
mod strings;
mod subcommand;
mod subsequence;
mod transactions;
mod zset_algebra;
mod zset_packing;
mod zset_ranges;
mod zsets;

use tidemark_command::args::{self, Fail, SYNTAX, fail};
use tidemark_command::reply::Item;
use tidemark_command::{Access, Args, Command, Database, Keys, SPECS, Spec};

use self::out::{Done, Out};
pub use self::scripts::{Interpreter, catalog_in};
pub use self::streams::waiting;
use crate::data::MAX_STRING_BYTES;
use crate::db::Db;
use crate::hint::Reach;
use crate::limits::{Refusal, cost};

/// A row of a family's table.
#[cfg_attr(not(test), expect(dead_code, reason = "a test writes the manual"))]
pub struct Definition {
    pub spec: Spec,
    /// The arguments, as a manual shows them.
    pub syntax: &'static str,
    /// How it differs from Redis 7.0, or empty.
    pub difference: &'static str,
    /// What to prefetch.
    pub reach: Reach,
    pub run: Handler,
}

pub struct Family {
    #[cfg_attr(not(test), expect(dead_code, reason = "a test writes the manual"))]
    pub title: &'static str,
    pub commands: &'static [Definition],
}

pub static FAMILIES: &[Family] = &[
    strings::FAMILY,
    hashes::FAMILY,
    hash_expiry::FAMILY,
    lists::FAMILY,
    sets::FAMILY,
    zsets::FAMILY,
    zset_ranges::FAMILY,
    zset_algebra::FAMILY,
    blocking::FAMILY,
    expiry::FAMILY,
    keys::FAMILY,
    transactions::FAMILY,
    scripts::FAMILY,
    streams::FAMILY,
    bitmaps::FAMILY,
    hyperloglog::FAMILY,
    geo::FAMILY,
    sort::FAMILY,
    inspection::FAMILY,
    messages::FAMILY,
];

/// In the order of [`SPECS`].
static BY_NUMBER: [&Definition; SPECS.len()] = {
    let mut table = [&FAMILIES[0].commands[0]; SPECS.len()];
    let mut number = 0;
    while number < SPECS.len() {
        table[number] = named(SPECS[number].name);
        number += 1;
    }
    table
};

const fn named(name: &str) -> &'static Definition {
    let mut families = FAMILIES;
    while let [family, other_families @ ..] = families {
        let mut commands = family.commands;
        while let [command, others @ ..] = commands {
            if command.spec.name.as_bytes().eq_ignore_ascii_case(name.as_bytes()) {
                return command;
            }
            commands = others;
        }
        families = other_families;
    }
    panic!("a command has been removed; remove its line from crates/command/src/specs.rs too")
}

#[inline(always)]
pub fn definition(command: Command) -> &'static Definition {
    BY_NUMBER[usize::from(command.number())]
}

pub type Outcome = Result<Done, Fail>;
pub type Handler = fn(&mut Db, Args, &mut Out) -> Outcome;

pub const WRONG_TYPE: Fail =
    fail("WRONGTYPE Operation against a key holding the wrong kind of value");
const NO_SUCH_KEY: Fail = fail("ERR no such key");
const TOO_LONG: Fail = fail("ERR string exceeds maximum allowed size (proto-max-bulk-len)");

impl From<Refusal> for Fail {
    /// Nobody sees this text. The [`Db`] has the reason, which is the whole request's.
    #[inline]
    fn from(_: Refusal) -> Fail {
        fail("ERR refused")
    }
}

fn wrong_arity(name: &'static str) -> Fail {
    tidemark_command::CommandError::Arity(name).to_string().into()
}

/// Like [`run`], for a command of a request, which names its own database.
#[inline(always)]
pub fn run_in_its_database<'s>(
    db: &mut Db<'s>,
    command: Command<'s>,
    reply: &mut Vec<u8>,
    limit: usize,
) {
    db.annex = command.annex();
    match command.database() {
        Database::SHARDED => run(db, command, reply, limit),
        database => db.in_database(database, move |db| run(db, command, reply, limit)),
    }
}

/// Runs a command, and appends its reply or its error. `reply` may grow to `limit` bytes.
#[inline(always)]
pub fn run(db: &mut Db, command: Command, reply: &mut Vec<u8>, limit: usize) {
    let (start, args, bytes) = (reply.len(), command.args(), command.as_bytes().len());
    let mut out = Out { bytes: reply, limit, omitted_bytes: 0 };
    // A transaction's commands pay for themselves.
    let is_transaction = command.spec().keys == Keys::Nested;
    let lookups = if is_transaction { 0 } else { args.len().saturating_sub(1) };
    db.may_grow |= command.may_grow();
    let is_delivery = db.annex.delivered_note().is_some();
    let is_claim = db.annex.claimed_note().is_some();
    if !(is_delivery || is_claim) && db.activity().count(command) {
        let (database, now_ms) = (db.database(), db.now_ms);
        db.activity().sample(command, database, now_ms);
    }
    db.respect_holds(command);
    let outcome = match db.charge(cost::COMMAND + lookups * cost::LOOKUP + cost::reading(bytes)) {
        Ok(()) if is_claim => put_back::claim(db, &mut out),
        Ok(()) if is_delivery => put_back::note_delivery(db, args, &mut out),
        Ok(()) if bytes < MAX_STRING_BYTES => (definition(command).run)(db, args, &mut out),
        _ => Err(TOO_LONG),
    };
    let omitted_bytes = out.omitted_bytes;
    _ = db.check_growth();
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

impl Definition {
    /// A command whose one key is its first argument.
    const fn new(access: Access, name: &'static str, arity: i32, run: Handler) -> Self {
        let spec = Spec { name, arity, access, keys: Keys::First(1), summary: "" };
        Definition { spec, syntax: "", difference: "", reach: Reach::Key, run }
    }

    const fn keys(self, keys: Keys) -> Self {
        Definition { spec: Spec { keys, ..self.spec }, ..self }
    }

    const fn reach(self, reach: Reach) -> Self {
        Definition { reach, ..self }
    }

    const fn doc(self, syntax: &'static str, summary: &'static str) -> Self {
        Definition { spec: Spec { summary, ..self.spec }, syntax, ..self }
    }

    const fn differs(self, difference: &'static str) -> Self {
        Definition { difference, ..self }
    }
}

const fn read(name: &'static str, arity: i32, run: Handler) -> Definition {
    Definition::new(Access::Read, name, arity, run)
}

const fn write(name: &'static str, arity: i32, run: Handler) -> Definition {
    Definition::new(Access::Write, name, arity, run)
}

const fn grow(name: &'static str, arity: i32, run: Handler) -> Definition {
    Definition::new(Access::Grow, name, arity, run)
}
