//! A chain: writes on any slots, which all run or are all paid back.
//!
//! It travels as [`PREFIX`] and then its commands. The debits at its front are its *conditions*. A
//! [`Course`] says which step comes next, given the results so far, and knows nothing else. So a
//! shard and a restore that are given the same results take the same steps.

use std::fmt::Write;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use thiserror::Error;

use crate::reply::{Item, Malformed, Reader};
use crate::{Command, CommandError, CrossSlot, Database, Keys, Reply, Route, parse_int};

/// No command starts with this, for it would have no name.
pub const PREFIX: [u8; 2] = [0, 0xC0];
pub const MAX_COMMANDS: usize = 64;
pub const MAX_BYTES: usize = 16 << 20;
/// A longer reply is its step's own error, so that the whole chain's reply always fits in a frame.
pub const MAX_STEP_REPLY_BYTES: usize = 1 << 20;
const BYTES_PER_WORD: usize = 96;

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
    #[error(transparent)]
    Command(#[from] CommandError),
    #[error(transparent)]
    CrossSlot(#[from] CrossSlot),
}

pub fn is_condition(command: Command) -> bool {
    matches!(command.spec().name, "debit" | "hdebit")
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
    commands: &'a [u8],
}

impl<'a> Chain<'a> {
    /// Takes a whole request, prefix and all.
    pub fn parse(request: &'a [u8]) -> Result<Self, ChainError> {
        let commands = request.strip_prefix(&PREFIX).ok_or(CommandError::Malformed)?;
        let (mut rules, mut unread, mut database) = (Rules::default(), commands, None);
        while !unread.is_empty() {
            let (command, rest) = Command::parse(unread)?;
            if *database.get_or_insert(command.database()) != command.database() {
                return Err(ChainError::ManyDatabases);
            }
            rules.admit(command, command.database())?;
            unread = rest;
        }
        if commands.is_empty() { Err(ChainError::Empty) } else { Ok(Chain { commands }) }
    }

    /// Its commands, without the prefix.
    pub fn as_bytes(self) -> &'a [u8] {
        self.commands
    }

    pub fn steps(self) -> impl Iterator<Item = Step<'a>> {
        commands_in(self.commands).map(|command| Step { command, role: Role::Forward })
    }

    /// The step that the chain's home runs as it records the chain.
    pub fn first(self) -> Step<'a> {
        self.steps().next().expect("a chain is not empty")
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
    pub role: Role,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Forward,
    /// The command is a condition that held, and its amount is to be given back.
    PayBack(Deadlines),
}

/// When what a condition took was to expire.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deadlines {
    pub key: Option<i64>,
    pub field: Option<i64>,
}

impl Deadlines {
    /// Takes what follows a condition's reply in its result.
    fn read(mut reader: Reader) -> Deadlines {
        let mut next = || if let Ok(Item::Int(at @ 0..)) = reader.next() { Some(at) } else { None };
        let (key, _array, field) = (next(), next(), next());
        Deadlines { key, field }
    }
}

impl Role {
    /// As messages carry it.
    pub fn pays_back(self) -> Option<Deadlines> {
        if let Role::PayBack(deadlines) = self { Some(deadlines) } else { None }
    }

    pub fn from_pays_back(pays_back: Option<Deadlines>) -> Role {
        pays_back.map_or(Role::Forward, Role::PayBack)
    }
}

impl Step<'_> {
    /// About the most memory that its own words can come to take, with their places in tables.
    pub fn carried_bytes(self) -> usize {
        self.command.as_bytes().len() + BYTES_PER_WORD * self.command.args().len()
    }

    /// The most zeros that it may put before what it writes in a string.
    pub fn padding_bytes(self) -> usize {
        let number = |word: &[u8]| parse_int(word).and_then(|it| usize::try_from(it).ok());
        let offset = || self.command.args().nth(1).and_then(number);
        let bit = |word: &[u8]| match word.strip_prefix(b"#") {
            Some(index) => number(index).map(|index| index.saturating_mul(64)),
            None => number(word),
        };
        let bytes = match self.command.spec().name {
            "setrange" => offset(),
            "setbit" => offset().map(|bits| bits / 8),
            "bitfield" => {
                let writes = |it: &[u8]| {
                    it.eq_ignore_ascii_case(b"set") || it.eq_ignore_ascii_case(b"incrby")
                };
                let fields = self.command.args().zip(self.command.args().skip(2)).skip(1);
                fields.filter(|it| writes(it.0)).filter_map(|it| bit(it.1)).max().map(|it| it / 8)
            }
            _ => None,
        };
        bytes.unwrap_or(0).min(u32::MAX as usize)
    }

    pub fn slot(self) -> u16 {
        match self.command.route() {
            Ok(Route::Slot(slot)) => slot,
            _ => unreachable!("every command of a chain has one slot"),
        }
    }
}

/// How far one chain has got.
#[derive(Clone, Debug)]
pub struct Course {
    commands: Arc<[u8]>,
    /// The commands that are still to be run or paid back lie between these offsets.
    next: usize,
    end: usize,
    /// One for each step so far.
    replies: Vec<u8>,
    steps: u8,
    /// The index of the condition that failed.
    refused_at: Option<u8>,
    /// By index, for the conditions that saw any.
    deadlines: Vec<(u8, Deadlines)>,
    has_failure: bool,
}

impl Course {
    /// `commands` are what [`Chain::as_bytes`] gave.
    pub fn new(commands: Arc<[u8]>) -> Course {
        let (replies, deadlines) = (Vec::with_capacity(32), Vec::new());
        let (end, refused_at, has_failure) = (commands.len(), None, false);
        Course { commands, next: 0, end, replies, steps: 0, refused_at, deadlines, has_failure }
    }

    /// How many steps have a result, which is also the index of the next.
    pub fn index(&self) -> u8 {
        self.steps
    }

    /// `None` once the chain is over.
    pub fn next_step(&self) -> Option<Step<'_>> {
        let unread = Some(&self.commands[self.next..self.end]).filter(|it| !it.is_empty())?;
        let (command, _) = Command::parse(unread).expect("a chain is checked before it begins");
        let role = self.refused_at.map_or(Role::Forward, |refused_at| {
            let condition = self.steps - refused_at - 1;
            let seen = self.deadlines.iter().find(|&&(index, _)| index == condition);
            Role::PayBack(seen.map(|&(_, deadlines)| deadlines).unwrap_or_default())
        });
        Some(Step { command, role })
    }

    /// Takes the result of the next step.
    pub fn advance(&mut self, result: &[u8]) -> Result<(), Malformed> {
        let Step { command, role } = self.next_step().ok_or(Malformed)?;
        let (is_condition, length) =
            (role == Role::Forward && is_condition(command), command.as_bytes().len());
        let mut reader = Reader::new(result);
        let is_error = matches!(reader.clone().next()?, Item::Error(_));
        self.replies.extend_from_slice(reader.skip_value()?);
        if is_condition && is_error {
            (self.refused_at, self.end, self.next) = (Some(self.steps), self.next, 0);
        } else {
            self.next += length;
            self.has_failure |= is_error;
        }
        if is_condition
            && let deadlines = Deadlines::read(reader)
            && deadlines != Deadlines::default()
        {
            self.deadlines.push((self.steps, deadlines));
        }
        self.steps += 1;
        Ok(())
    }

    /// Whether a condition has failed, so that all that is left is to pay back.
    pub fn is_refused(&self) -> bool {
        self.refused_at.is_some()
    }

    /// Appends the reply of a chain that is over: its failed condition's error, or else each reply.
    pub fn write_reply(&self, out: &mut Vec<u8>) {
        let mut replies = Reader::new(&self.replies);
        match self.refused_at {
            Some(index) => {
                let reply = (0..=index).map(|_| replies.skip_value()).last().and_then(Result::ok);
                out.extend_from_slice(reply.expect("each step has a reply"));
            }
            None => {
                Item::Array(self.steps.into()).encode(out);
                out.extend_from_slice(replies.rest());
            }
        }
    }

    /// If a later command or a pay-back has failed: every command, and what came of it.
    pub fn describe_failure(&self) -> Option<String> {
        let mut unread = Some(&self.replies[..]).filter(|_| self.has_failure)?;
        let mut next_reply = || {
            let (reply, rest) = Reply::decode(unread).ok()?;
            unread = rest;
            Some(match reply {
                Reply::Error(error) => format!("FAILED ({error})"),
                Reply::Int(number) => format!("ran ({number})"),
                _ => "ran".to_owned(),
            })
        };
        let mut text = String::new();
        let mut describe = |label: &str, command: Command, outcome: Option<String>| {
            let separator = if text.is_empty() { "" } else { "; " };
            _ = write!(text, "{separator}{label}{}", command.spec().name.to_uppercase());
            command.args().for_each(|arg| _ = write!(text, " \"{}\"", arg.escape_ascii()));
            _ = write!(text, " {}", outcome.as_deref().unwrap_or("did not run"));
        };
        for (index, command) in (0..).zip(commands_in(&self.commands)) {
            let has_run = self.refused_at.is_none_or(|refused_at| index <= refused_at);
            describe("", command, has_run.then(&mut next_reply).flatten());
        }
        for command in commands_in(&self.commands).take(self.refused_at.unwrap_or(0).into()) {
            describe("pay-back of ", command, next_reply());
        }
        let database = commands_in(&self.commands).next()?.database();
        Some(if database.is_sharded() { text } else { format!("SELECT {database}; {text}") })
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

    /// Gives each step these replies, and returns the steps that were taken.
    fn follow(commands: &[&str], results: &[&[Item]]) -> (Course, Vec<(&'static str, Role)>) {
        let mut course = Course::new(Chain::parse(&request(commands)).unwrap().as_bytes().into());
        let mut steps = Vec::new();
        for items in results {
            let Step { command, role } = course.next_step().unwrap();
            steps.push((command.spec().name, role));
            let mut result = Vec::new();
            items.iter().for_each(|item| item.encode(&mut result));
            course.advance(&result).unwrap();
        }
        assert!(course.next_step().is_none());
        (course, steps)
    }

    fn reply(course: &Course) -> Reply {
        let mut out = Vec::new();
        course.write_reply(&mut out);
        Reply::decode(&out).unwrap().0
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

    #[test]
    fn a_failed_condition_pays_back_those_before_it_and_is_the_reply() {
        let commands = ["DEBIT a 1", "HDEBIT b f 2", "DEBIT c 3", "INCR d"];
        let (held, refused) = (Item::Int(9), Item::Error("INSUFFICIENT"));
        let results: [&[Item]; 5] =
            [&[held, Item::Int(-1)], &[held, Item::Int(77)], &[refused], &[held], &[held]];
        let (course, steps) = follow(&commands, &results);
        let [lasting, expiring] =
            [None, Some(77)].map(|key| Role::PayBack(Deadlines { key, field: None }));
        assert_eq!(steps[3..], [("debit", lasting), ("hdebit", expiring)]);
        assert_eq!(reply(&course), Reply::Error("INSUFFICIENT".into()));
        assert_eq!(course.describe_failure(), None);
    }

    #[test]
    fn a_later_error_stops_nothing_and_is_described_with_the_whole_chain() {
        let results: [&[Item]; 3] =
            [&[Item::Int(4), Item::Int(-1)], &[Item::Error("WRONGTYPE")], &[Item::Status("OK")]];
        let (course, _) = follow(&["DEBIT a 1", "INCR b", "SET c x"], &results);
        let error = Reply::Error("WRONGTYPE".into());
        assert_eq!(
            reply(&course),
            Reply::Array(vec![Reply::Int(4), error, Reply::Status("OK".into())])
        );
        let text = r#"DEBIT "a" "1" ran (4); INCR "b" FAILED (WRONGTYPE); SET "c" "x" ran"#;
        assert_eq!(course.describe_failure().as_deref(), Some(text));
    }
}
