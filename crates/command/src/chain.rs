//! A chain: writes on any slots, which all run or are all paid back.
//!
//! It travels as [`PREFIX`], any [`Name`], and then its commands. The debits at its front are its *conditions*. A
//! [`Course`] says which step comes next, given what the shards have said, and knows nothing else. So a
//! worker and a restore that are given the same results take the same steps.

mod course;
mod name;
mod sealing;
mod simple;

use serde::{Deserialize, Serialize};
use thiserror::Error;

pub use self::course::{Course, Findings};
pub use self::name::{Lifetime, Name};
use self::simple::MAX_LIFETIME;
pub use self::simple::{NotSimple, require_simple};
use crate::reply::{Item, Reader};
use crate::{Command, CommandError, CrossSlot, Database, Keys, Route, slot_of};

/// No command starts with this, for it would have no name.
pub const PREFIX: [u8; 2] = [0, 0xC0];
pub const MAX_COMMANDS: usize = 64;
pub const MAX_BYTES: usize = 16 << 20;
/// No simple step has a longer reply, and earlier releases let no other, so a chain's reply fits in a frame.
pub const MAX_STEP_REPLY_BYTES: usize = 1 << 20;
/// These follow the reply in the result of a [`Role::PayBack`] and of a [`Role::Fail`].
const PAID_BACK: Item = Item::Nil;
const FAILED_UNRUN: Item = Item::NilArray;

/// Why commands are not a chain. Displayed as the error that a client gets.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum ChainError {
    #[error("ERR a chain needs at least one command")]
    Empty,
    #[error("ERR a chain may have at most {MAX_COMMANDS} commands; split it")]
    TooMany,
    #[error("ERR a chain may take at most {} MiB; split it", MAX_BYTES >> 20)]
    TooLarge,
    #[error("ERR a chain may hold only writes, and '{0}' is a read; run it before or after")]
    Read(&'static str),
    #[error("ERR '{0}' is not allowed in a chain, where each command must name the keys it writes")]
    NotAllowed(&'static str),
    #[error("ERR '{0}' must come before a chain's other commands, since only those may refuse it")]
    LateDebit(&'static str),
    #[error("ERR a chain's commands must all be for one database")]
    ManyDatabases,
    #[error(
        "ERR a chain with ONCE needs a key, and then from {} to {MAX_LIFETIME} seconds to keep it; \
        give it over twice as long as anyone may go on resending it",
        Name::MIN_SECONDS
    )]
    Lifetime,
    #[error("ERR a chain with ONCE keeps its outcome in that key, so no step may name it")]
    OwnName,
    #[error(transparent)]
    Command(#[from] CommandError),
    #[error(transparent)]
    CrossSlot(#[from] CrossSlot),
}

pub fn is_condition(command: Command) -> bool {
    matches!(command.spec().name, "debit" | "hdebit")
}

/// Whether a chain's reply says that a check found a worker short of memory.
pub fn lacked_memory(reply: &[u8]) -> bool {
    matches!(Reader::new(reply).next(), Ok(Item::Error(error)) if error.starts_with("OOM "))
}

/// Checks a chain's commands one at a time, as they are queued.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rules {
    commands: usize,
    bytes: usize,
    has_other_writes: bool,
}

impl Rules {
    /// `database` is the one in which the command will run.
    pub fn admit(&mut self, command: Command, database: Database) -> Result<(), ChainError> {
        let name = command.spec().name;
        let names_its_keys = name != "watch"
            && !matches!(command.spec().keys, Keys::Script | Keys::Nested)
            && (command.keys().next().is_some() || matches!(name, "publish" | "spublish"));
        (self.commands, self.bytes) = (self.commands + 1, self.bytes + command.as_bytes().len());
        self.has_other_writes |= !is_condition(command);
        if self.commands > MAX_COMMANDS {
            Err(ChainError::TooMany)
        } else if self.bytes > MAX_BYTES {
            Err(ChainError::TooLarge)
        } else if !command.is_write() {
            Err(ChainError::Read(name))
        } else if !names_its_keys || !matches!(command.route_in(database)?, Route::Slot(_)) {
            Err(ChainError::NotAllowed(name))
        } else if is_condition(command) && self.has_other_writes {
            Err(ChainError::LateDebit(name))
        } else {
            Ok(())
        }
    }
}

/// Commands that keep the [`Rules`]. What their arguments mean is judged by the store.
#[derive(Clone, Copy, Debug)]
pub struct Chain<'a> {
    /// All that follows the prefix.
    bytes: &'a [u8],
    name: Option<Name<'a>>,
    commands: &'a [u8],
}

impl<'a> Chain<'a> {
    /// Takes a whole request, prefix and all.
    pub fn parse(request: &'a [u8]) -> Result<Self, ChainError> {
        let bytes = request.strip_prefix(&PREFIX).ok_or(CommandError::Malformed)?;
        let (name, commands) = Name::split(bytes)?;
        let mut database = name.map(|it| it.as_step().command.database());
        let mut rules = Rules { bytes: bytes.len() - commands.len(), ..Rules::default() };
        let mut unread = commands;
        while !unread.is_empty() {
            let (command, rest) = Command::parse(unread)?;
            if *database.get_or_insert(command.database()) != command.database() {
                return Err(ChainError::ManyDatabases);
            }
            rules.admit(command, command.database())?;
            if name.is_some_and(|name| command.keys().any(|key| key == name.key())) {
                return Err(ChainError::OwnName);
            }
            unread = rest;
        }
        if commands.is_empty() {
            Err(ChainError::Empty)
        } else {
            Ok(Chain { bytes, name, commands })
        }
    }

    /// What its home records: all but the prefix.
    pub fn as_bytes(self) -> &'a [u8] {
        self.bytes
    }

    pub fn name(self) -> Option<Name<'a>> {
        self.name
    }

    /// Every write that it may make, as plain commands: its name's, and then its steps.
    pub fn writes(self) -> &'a [u8] {
        let name_bytes = self.name.map_or(0, |it| it.as_step().command.as_bytes().len());
        &self.bytes[self.bytes.len() - self.commands.len() - name_bytes..]
    }

    pub fn steps(self) -> impl Iterator<Item = Step<'a>> {
        commands_in(self.commands).map(|command| Step { command, role: Role::Forward })
    }

    /// That of its name, or else of its first step. Its shard is the chain's home.
    pub fn home_slot(self) -> u16 {
        let first = self.name.map(Name::as_step).or_else(|| self.steps().next());
        first.expect("a chain is not empty").slot()
    }
}

fn commands_in(mut unread: &[u8]) -> impl Iterator<Item = Command<'_>> {
    std::iter::from_fn(move || {
        let (command, rest) = Command::parse(unread).ok()?;
        unread = rest;
        Some(command)
    })
}

/// One operation of a chain. Its *result* is one reply. For a condition, the key's deadline follows,
/// as `PEXPIRETIME` gives it, and then any field's, as `HPEXPIRETIME` does.
#[derive(Clone, Copy, Debug)]
pub struct Step<'a> {
    pub command: Command<'a>,
    pub role: Role<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role<'a> {
    Forward,
    /// The command is a condition that held, and its amount is to be given back.
    PayBack(Deadlines),
    /// The command is not to run, and has this error for its result. Its receipt then keeps an earlier
    /// driver's request from running it.
    Fail(&'a str),
}

/// When what a condition took was to expire.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deadlines {
    pub key: Option<i64>,
    pub field: Option<i64>,
}

impl Deadlines {
    /// Reads what follows a condition's reply.
    fn in_result(result: &[u8]) -> Deadlines {
        let mut reader = Reader::new(result);
        _ = reader.skip_value();
        let mut next = || if let Ok(Item::Int(at @ 0..)) = reader.next() { Some(at) } else { None };
        let (key, _array, field) = (next(), next(), next());
        Deadlines { key, field }
    }
}

impl Role<'_> {
    /// Appends the result of a step that has only this reply to give.
    pub fn write_result(self, reply: Item, out: &mut Vec<u8>) {
        reply.encode(out);
        self.write_mark(out);
    }

    /// Appends what follows the reply in the result of a step that is not an ordinary one.
    pub fn write_mark(self, out: &mut Vec<u8>) {
        match self {
            Role::Forward => {}
            Role::PayBack(_) => PAID_BACK.encode(out),
            Role::Fail(_) => FAILED_UNRUN.encode(out),
        }
    }
}

impl Step<'_> {
    /// All its keys have this one, so a command with a million of them is not read again.
    pub fn slot(self) -> u16 {
        let name = self.command.keys().next().unwrap_or_else(|| self.command.args().bytes());
        self.command.database().slot().unwrap_or_else(|| slot_of(name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode_command;

    fn request(commands: &[&str]) -> Vec<u8> {
        let mut out = PREFIX.to_vec();
        for command in commands {
            encode_command(&mut out, &command.split(' ').map(str::as_bytes).collect::<Vec<_>>());
        }
        out
    }

    #[test]
    fn only_leading_debits_and_writes_that_name_their_keys_make_a_chain() {
        let error = |commands: &[&str]| Chain::parse(&request(commands)).err();
        assert_eq!(error(&["DEBIT a 1", "HDEBIT b f 1", "MSET {c}1 x {c}2 y"]), None);
        assert_eq!(error(&["SET a 1"; MAX_COMMANDS]), None);
        assert_eq!(error(&["SET a 1"; MAX_COMMANDS + 1]), Some(ChainError::TooMany));
        assert_eq!(error(&[]), Some(ChainError::Empty));
        assert_eq!(error(&["DEBIT a 1", "GET b"]), Some(ChainError::Read("get")));
        assert_eq!(error(&["INCR a", "DEBIT b 1"]), Some(ChainError::LateDebit("debit")));
        assert_eq!(error(&["FLUSHALL"]), Some(ChainError::NotAllowed("flushall")));
        assert_eq!(error(&["DEL a b"]), Some(CrossSlot.into()));
    }
}
