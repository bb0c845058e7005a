//! A command as it travels: a varint count, then that many length-prefixed arguments, name first.
//!
//! [`Command::parse`] checks the framing, the name and the number of arguments, and copies
//! nothing. What the arguments mean is judged when the command runs. A `MULTI`…`EXEC` is the one
//! command `EXEC`, whose arguments are encoded commands.
//!
//! A command for a [`Database`] other than 0 has a prefix that names it. Those inside it have none.
//! One that runs scripts may have an [annex](crate::annex) too.

use thiserror::Error;

use crate::annex::{self, Annex};
use crate::lookup::find;
use crate::word::Word;
use crate::{Database, slot_of, varint};

/// Begins the id that a gateway puts after each key of a `WATCH`, so that no key is taken for one.
pub const WATCH_ID_MARK: &[u8] = b"\0id:";

/// Appends the encoding of a command. `args[0]` is its name, in any case.
#[inline]
pub fn encode_command(out: &mut Vec<u8>, args: &[&[u8]]) {
    varint::put(out, args.len() as u64);
    for arg in args {
        varint::put_bytes(out, arg);
    }
}

/// The inverse of [`encode_command`], for bytes that it wrote.
#[inline]
pub fn words_of(mut encoded: &[u8]) -> impl Iterator<Item = &[u8]> {
    let count = varint::take(&mut encoded).unwrap_or(0);
    Args { bytes: encoded, left: count as u32 }
}

/// Encodes as [`encode_command`] does, for a caller that has its arguments one at a time.
pub struct CommandWriter<'a> {
    out: &'a mut Vec<u8>,
    count_at: usize,
    count: u64,
}

impl<'a> CommandWriter<'a> {
    #[inline]
    pub fn new(out: &'a mut Vec<u8>) -> Self {
        let count_at = out.len();
        out.push(0);
        CommandWriter { out, count_at, count: 0 }
    }

    #[inline]
    pub fn push(&mut self, arg: &[u8]) {
        varint::put_bytes(self.out, arg);
        self.count += 1;
    }

    #[inline]
    pub fn finish(self) {
        if self.count < 0x80 {
            self.out[self.count_at] = self.count as u8;
        } else {
            let mut count = Vec::new();
            varint::put(&mut count, self.count);
            self.out.splice(self.count_at..=self.count_at, count);
        }
    }
}

/// What a client must know of a command to check and route it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spec {
    /// In lower case.
    pub name: &'static str,
    /// As in Redis: the number of arguments with the name, or if negative the least number.
    pub arity: i32,
    pub access: Access,
    pub keys: Keys,
    pub summary: &'static str,
}

/// The most that a command may do to the data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    Read,
    /// Changes or removes data, and is allowed at the memory limit.
    Write,
    /// May need more memory.
    Grow,
}

/// Which arguments are keys. The name is at position 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keys {
    None,
    /// Positions `1..=n`.
    First(usize),
    /// Position 1, and every `n`th after it.
    Every(usize),
    /// Position `n` says how many keys follow it. Any arguments before it are keys too.
    CountedAt(usize),
    /// Position 1 says how many pairs of a key and a value follow it.
    CountedPairs,
    /// Every position but the last, which is a timeout.
    BeforeTimeout,
    /// Position 1 is a timeout, and position 2 says how many keys follow it.
    AfterTimeout,
    /// Position 2, after a subcommand.
    Second,
    /// Position 2, and all after it.
    AfterFirst,
    /// The first half of the arguments that follow the word `STREAMS`.
    Streams,
    /// Position 1. Its options may name others, which the shard refuses unless they are in that slot.
    FirstAndOthers,
    /// Position 2 says how many keys follow it. A script may also use any others in their slot.
    Script,
    /// It has no key, and position 1 is a channel. Alone in database 0, it runs on that channel's
    /// slot. Inside a transaction or a script, it runs wherever that does.
    Channel,
    /// The command is about all of its database's keys.
    Shard,
    /// The command is about every database, and so goes to every shard.
    Everything,
    /// The keys of the commands that are its arguments.
    Nested,
}

impl Spec {
    pub fn is_write(&self) -> bool {
        self.access >= Access::Write
    }

    /// The flags that Redis's `COMMAND` reports.
    pub fn flags(&self) -> &'static [&'static str] {
        use Keys::{AfterTimeout, CountedAt, CountedPairs, FirstAndOthers, Script, Streams};
        let (flags, fixed): (&[_], _) = match self.access {
            Access::Read => (&["readonly", "movablekeys"], 1),
            Access::Write => (&["write", "movablekeys"], 1),
            Access::Grow => (&["write", "denyoom", "movablekeys"], 2),
        };
        let are_movable = matches!(
            self.keys,
            CountedAt(_) | CountedPairs | AfterTimeout | Streams | FirstAndOthers | Script
        );
        if are_movable { flags } else { &flags[..fixed] }
    }

    /// The first key, last key and step that Redis's `COMMAND` reports.
    pub fn key_positions(&self) -> (i64, i64, i64) {
        match self.keys {
            Keys::First(n) => (1, n as i64, 1),
            Keys::FirstAndOthers => (1, 1, 1),
            Keys::Second => (2, 2, 1),
            Keys::AfterFirst => (2, -1, 1),
            Keys::Every(step) => (1, -1, step as i64),
            Keys::BeforeTimeout => (1, -2, 1),
            Keys::CountedAt(n) if n > 1 => (1, n as i64 - 1, 1),
            _ => (0, 0, 0),
        }
    }

    #[inline]
    fn accepts(&self, count: u64) -> bool {
        let arity = u64::from(self.arity.unsigned_abs());
        count == arity || (self.arity < 0 && count > arity)
    }
}

/// Why bytes are not a command. Displayed as the error that Redis would give.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum CommandError {
    #[error("ERR Protocol error: malformed command")]
    Malformed,
    #[error("ERR unknown command '{name}', with args beginning with: {args}")]
    Unknown { name: Box<str>, args: Box<str> },
    #[error("ERR wrong number of arguments for '{0}' command")]
    Arity(&'static str),
    #[error("ERR MULTI calls can not be nested")]
    Nested,
    #[error("ERR a request may hold at most {0} commands; send them in several")]
    TooMany(usize),
}

/// Which shard must execute a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    Slot(u16),
    /// Each shard answers for its own keys, and the caller combines the replies.
    EveryShard,
    Anywhere,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
#[error(
    "CROSSSLOT Keys in request don't hash to the same slot. Give them one {{tag}}, use CHAIN, \
     or SELECT a database from 1 to 15, where any keys can be used together"
)]
pub struct CrossSlot;

/// A well-framed, known command with an acceptable number of arguments.
#[derive(Clone, Copy, Debug)]
pub struct Command<'a> {
    spec: &'static Spec,
    encoded: &'a [u8],
    /// Where the arguments after the name begin. The count and a known name are short.
    args_at: u8,
    access: Access,
    number: u8,
    database: Database,
    arg_count: u32,
}

impl<'a> Command<'a> {
    /// Reads one command from the front of `bytes`, and returns it with what follows it.
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Result<(Self, &'a [u8]), CommandError> {
        let annexed = bytes.strip_prefix(&annex::MARK);
        let (database, bare) = Database::split_prefix(annexed.unwrap_or(bytes));
        let (mut command, mut rest) = Self::parse_flat(bare)?;
        if annexed.is_some() {
            varint::take_bytes(&mut rest).ok_or(CommandError::Malformed)?;
        }
        command.database = database;
        command.encoded = &bytes[..bytes.len() - rest.len()];
        command.args_at += (bytes.len() - bare.len()) as u8;
        if command.spec.keys == Keys::Nested {
            command.access = command.check_nested()?;
        }
        Ok((command, rest))
    }

    /// The command that `bytes` are, if they are exactly one, in database 0, and no `EXEC`. Nearly every
    /// request is, and without an error to return the command need never leave the registers.
    #[inline(always)]
    pub fn parse_lone(bytes: &'a [u8]) -> Option<Self> {
        let (command, rest) = Self::try_flat(bytes)?;
        (rest.is_empty() && command.spec.keys != Keys::Nested).then_some(command)
    }

    #[inline(always)]
    fn parse_flat(bytes: &'a [u8]) -> Result<(Self, &'a [u8]), CommandError> {
        Self::try_flat(bytes).ok_or_else(|| diagnose(bytes))
    }

    #[inline(always)]
    fn try_flat(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (name, args, rest) = split(bytes)?;
        let (spec, number) = find(name)?;
        let encoded = &bytes[..bytes.len() - rest.len()];
        let args_at = (bytes.len() - args.bytes.len()) as u8;
        let (access, database, arg_count) = (spec.access, Database::SHARDED, args.left);
        let command = Command { spec, encoded, args_at, access, number, database, arg_count };
        spec.accepts(u64::from(arg_count) + 1).then_some((command, rest))
    }

    fn check_nested(self) -> Result<Access, CommandError> {
        self.args().try_fold(Access::Read, |access, arg| match Self::parse_flat(arg)? {
            (inner, _) if inner.spec.keys == Keys::Nested => Err(CommandError::Nested),
            (inner, []) => Ok(access.max(inner.access)),
            _ => Err(CommandError::Malformed),
        })
    }

    #[inline]
    pub fn spec(self) -> &'static Spec {
        self.spec
    }

    /// The place of its [`Spec`] in [`SPECS`](crate::SPECS). It may differ between builds.
    #[inline]
    pub fn number(self) -> u8 {
        self.number
    }

    #[inline]
    pub fn database(self) -> Database {
        self.database
    }

    /// The bytes that this command was parsed from.
    #[inline]
    pub fn as_bytes(self) -> &'a [u8] {
        self.encoded
    }

    #[inline(always)]
    pub fn annex(self) -> Annex<'a> {
        split_annex(self.encoded).1
    }

    /// The arguments after the name.
    #[inline]
    pub fn args(self) -> Args<'a> {
        Args { bytes: &self.encoded[usize::from(self.args_at)..], left: self.arg_count }
    }

    /// The commands inside an `EXEC`. Any other command has none.
    pub fn nested(self) -> impl Iterator<Item = Command<'a>> {
        self.args().commands().take(if self.spec.keys == Keys::Nested { usize::MAX } else { 0 })
    }

    /// Whether a command of this name can change data. An `EXEC` can if any of its commands can.
    #[inline]
    pub fn is_write(self) -> bool {
        self.access >= Access::Write
    }

    /// Whether to refuse it at the memory limit.
    #[inline]
    pub fn may_grow(self) -> bool {
        self.access == Access::Grow
    }

    #[inline]
    pub fn route(self) -> Result<Route, CrossSlot> {
        self.route_in(self.database)
    }

    /// For a command that will run inside another, whose database this is.
    #[inline]
    pub fn route_in(self, database: Database) -> Result<Route, CrossSlot> {
        match (self.spec.keys, database.slot()) {
            (Keys::First(1), None) => {
                Ok(Route::Slot(slot_of(self.args().next().unwrap_or_default())))
            }
            (Keys::Everything, _) | (_, None) => self.route_many(),
            (Keys::Nested, _) if self.nests_a_cluster_wide_command() => Err(CrossSlot),
            (_, Some(slot)) => Ok(Route::Slot(slot)),
        }
    }

    fn nests_a_cluster_wide_command(self) -> bool {
        self.nested().any(|inner| inner.spec.keys == Keys::Everything)
    }

    fn route_many(self) -> Result<Route, CrossSlot> {
        let join = |a: Route, b: Route| match (a, b) {
            (Route::Anywhere, Route::Slot(_)) => Ok(b),
            (_, Route::Anywhere) => Ok(a),
            _ if a == b => Ok(a),
            _ => Err(CrossSlot),
        };
        match self.spec.keys {
            Keys::Shard | Keys::Everything => Ok(Route::EveryShard),
            Keys::Channel => Ok(Route::Slot(slot_of(self.args().bytes()))),
            Keys::Nested => {
                let mut keyed = self.nested().filter(|inner| inner.spec.keys != Keys::Channel);
                keyed.try_fold(Route::Anywhere, |a, c| join(a, c.route()?))
            }
            _ => self.keys().try_fold(Route::Anywhere, |a, key| join(a, Route::Slot(slot_of(key)))),
        }
    }

    /// Whether it has a pattern, as `SORT` may, by which it reads keys that it does not name.
    pub fn reads_by_pattern(self) -> bool {
        self.key_options()
            .any(|(it, name)| matches!(it.get(), b"by" | b"get") && name.contains(&b'*'))
    }

    /// The key that an option names for its result, which [`keys`](Self::keys) leaves out.
    pub fn destination(self) -> Option<&'a [u8]> {
        self.key_options().filter(|(it, _)| it.get().starts_with(b"store")).last().map(|it| it.1)
    }

    /// The options that are followed by a key or a pattern for keys, each with what follows it.
    fn key_options(self) -> impl Iterator<Item = (Word, &'a [u8])> {
        let mut args = self.args();
        match (self.spec.keys, self.spec.arity.unsigned_abs() as usize) {
            // Options follow the arguments that it cannot do without.
            (Keys::FirstAndOthers, required) => _ = args.nth(required - 2),
            _ => args.left = 0,
        }
        let names_key = |it: &Word| matches!(it.get(), b"by" | b"get" | b"store" | b"storedist");
        std::iter::from_fn(move || args.by_ref().map(Word::new).find(names_key).zip(args.next()))
    }

    /// The keys that it names, not counting those of nested commands. Where its arguments are too
    /// wrong to tell, it names none, and gets an error when it runs.
    pub fn keys(self) -> impl Iterator<Item = &'a [u8]> {
        let (args, all) = (self.args(), self.args().len());
        let counted_at = |n: usize| {
            let count = self.args().nth(n - 1).and_then(|it| str::from_utf8(it).ok()?.parse().ok());
            n..n + count.filter(|&count| count <= all - n).unwrap_or(0)
        };
        let (leading, others, step) = match self.spec.keys {
            Keys::None | Keys::Channel | Keys::Shard | Keys::Everything | Keys::Nested => {
                (0, 0..0, 1)
            }
            Keys::First(n) => (n, 0..0, 1),
            Keys::FirstAndOthers => (1, 0..0, 1),
            Keys::Every(step) => (0, 0..all, step),
            Keys::Second => (0, 1..2, 1),
            Keys::AfterFirst => (0, 1..all, 1),
            Keys::CountedAt(n) => (n - 1, counted_at(n), 1),
            Keys::CountedPairs => (0, 1..1 + 2 * counted_at(1).len(), 2),
            Keys::BeforeTimeout => (all - 1, 0..0, 1),
            Keys::Script | Keys::AfterTimeout => (0, counted_at(2), 1),
            Keys::Streams => {
                let streams = self.stream_options().find(|(word, _)| word.get() == b"streams");
                let count = streams.map_or(0, |(_, rest)| rest.len());
                (0, all - count..all - count.div_ceil(2), 1)
            }
        };
        args.clone().take(leading).chain(args.take(others.end).skip(others.start).step_by(step))
    }

    /// The options of `XREAD` or `XREADGROUP`, up to and with `STREAMS`, and what follows each.
    pub fn stream_options(self) -> impl Iterator<Item = (Word, Args<'a>)> {
        let mut args = self.args();
        std::iter::from_fn(move || {
            let (word, rest) = (args.word()?, args.clone());
            match word.get() {
                b"streams" => args.left = 0,
                b"group" => _ = args.nth(1),
                b"count" | b"block" => _ = args.next(),
                _ => {}
            }
            Some((word, rest))
        })
    }
}

/// The name and arguments of the first command, and what follows it, if it is well framed.
#[inline(always)]
fn split(mut bytes: &[u8]) -> Option<(&[u8], Args<'_>, &[u8])> {
    let left = u32::try_from(varint::take(&mut bytes)?.checked_sub(1)?).ok()?;
    let name = varint::take_bytes(&mut bytes)?;
    let args = Args { bytes, left };
    for _ in 0..left {
        varint::take_bytes(&mut bytes)?;
    }
    Some((name, args, bytes))
}

/// Parts the bytes of one command into the command as its client sent it, and its annex.
#[inline(always)]
pub fn split_annex(bytes: &[u8]) -> (&[u8], Annex<'_>) {
    #[cold]
    fn after_mark(bytes: &[u8]) -> Option<(&[u8], Annex<'_>)> {
        let (_, _, mut rest) = split(Database::split_prefix(bytes).1)?;
        Some((&bytes[..bytes.len() - rest.len()], Annex(varint::take_bytes(&mut rest)?)))
    }
    bytes.strip_prefix(&annex::MARK).and_then(after_mark).unwrap_or((bytes, Annex::default()))
}

/// Why these bytes do not start with a command.
#[cold]
fn diagnose(bytes: &[u8]) -> CommandError {
    let Some((name, args, _)) = split(bytes) else { return CommandError::Malformed };
    find(name).map_or_else(|| unknown(name, args), |(spec, _)| CommandError::Arity(spec.name))
}

/// How much of a client's own text an error repeats.
pub const SHOWN_BYTES: usize = 128;

/// The start of an argument, on one line.
pub fn shown(bytes: &[u8], most: usize) -> String {
    String::from_utf8_lossy(&bytes[..bytes.len().min(most)]).replace(['\r', '\n'], " ")
}

#[cold]
fn unknown(name: &[u8], args: Args) -> CommandError {
    let mut quoted = String::new();
    for arg in args {
        if quoted.len() >= SHOWN_BYTES {
            break;
        }
        quoted += &format!("'{}' ", shown(arg, SHOWN_BYTES - quoted.len()));
    }
    CommandError::Unknown { name: shown(name, SHOWN_BYTES).into(), args: quoted.into() }
}

/// The arguments of a [`Command`] that have not been read yet.
#[derive(Clone, Debug)]
pub struct Args<'a> {
    bytes: &'a [u8],
    left: u32,
}

impl<'a> Args<'a> {
    /// The arguments of an `EXEC`.
    pub fn commands(self) -> impl Iterator<Item = Command<'a>> {
        self.map(|arg| Command::parse_flat(arg).expect("checked by parse").0)
    }
}

impl<'a> Iterator for Args<'a> {
    type Item = &'a [u8];

    #[inline(always)]
    fn next(&mut self) -> Option<&'a [u8]> {
        self.left = self.left.checked_sub(1)?;
        varint::take_bytes(&mut self.bytes)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.left as usize, Some(self.left as usize))
    }
}

impl ExactSizeIterator for Args<'_> {}
