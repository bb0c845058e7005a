//! A command as it travels: a varint count, then that many length-prefixed arguments, name first.
//!
//! [`Command::parse`] checks the framing, the name and the number of arguments, and copies
//! nothing. What the arguments mean is judged when the command runs. A `MULTI`…`EXEC` is the one
//! command `EXEC`, whose arguments are encoded commands.

use thiserror::Error;

use crate::commands::{FAMILIES, Handler, find};
use crate::hint::Reach;
use crate::{slot_of, varint};

/// Appends the encoding of a command. `args[0]` is its name, in any case.
#[inline]
pub fn encode_command(out: &mut Vec<u8>, args: &[&[u8]]) {
    varint::put(out, args.len() as u64);
    for arg in args {
        varint::put_bytes(out, arg);
    }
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

/// Every command that a shard executes, family by family.
pub fn commands() -> impl Iterator<Item = &'static Spec> {
    FAMILIES.iter().flat_map(|family| family.commands)
}

/// A row of the command table.
#[derive(Debug)]
pub struct Spec {
    /// In lower case.
    pub name: &'static str,
    /// As in Redis: the number of arguments with the name, or if negative the least number.
    pub arity: i32,
    pub access: Access,
    pub keys: Keys,
    /// The arguments, as a manual shows them.
    pub syntax: &'static str,
    pub summary: &'static str,
    /// How it differs from Redis 7.0, or empty.
    pub difference: &'static str,
    /// What to prefetch.
    pub(crate) reach: Reach,
    pub(crate) run: Handler,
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
    /// The command is about a shard's whole keyspace.
    Shard,
    /// The keys of the commands that are its arguments.
    Nested,
}

impl Spec {
    pub fn is_write(&self) -> bool {
        self.access >= Access::Write
    }

    /// The flags that Redis's `COMMAND` reports.
    pub fn flags(&self) -> &'static [&'static str] {
        match (self.access, self.keys) {
            (Access::Read, Keys::CountedAt(_)) => &["readonly", "movablekeys"],
            (Access::Write, Keys::CountedAt(_)) => &["write", "movablekeys"],
            (Access::Grow, Keys::CountedAt(_)) => &["write", "denyoom", "movablekeys"],
            (Access::Read, _) => &["readonly"],
            (Access::Write, _) => &["write"],
            (Access::Grow, _) => &["write", "denyoom"],
        }
    }

    /// The first key, last key and step that Redis's `COMMAND` reports.
    pub fn key_positions(&self) -> (i64, i64, i64) {
        match self.keys {
            Keys::First(n) => (1, n as i64, 1),
            Keys::Every(step) => (1, -1, step as i64),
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
#[error("CROSSSLOT Keys in request don't hash to the same slot")]
pub struct CrossSlot;

/// A well-framed, known command with an acceptable number of arguments.
#[derive(Clone, Copy, Debug)]
pub struct Command<'a> {
    spec: &'static Spec,
    encoded: &'a [u8],
    /// Where the arguments after the name begin. The count and a known name are short.
    args_at: u8,
    access: Access,
    arg_count: u32,
}

impl<'a> Command<'a> {
    /// Reads one command from the front of `bytes`, and returns it with what follows it.
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Result<(Self, &'a [u8]), CommandError> {
        let (mut command, rest) = Self::parse_flat(bytes)?;
        if command.spec.keys == Keys::Nested {
            command.access = command.check_nested()?;
        }
        Ok((command, rest))
    }

    #[inline]
    fn parse_flat(bytes: &'a [u8]) -> Result<(Self, &'a [u8]), CommandError> {
        let mut rest = bytes;
        let count = varint::take(&mut rest).ok_or(CommandError::Malformed)?;
        let Ok(arg_count) = u32::try_from(count.wrapping_sub(1)) else {
            return Err(CommandError::Malformed);
        };
        let name = varint::take_bytes(&mut rest).ok_or(CommandError::Malformed)?;
        let args = Args { bytes: rest, left: arg_count };
        for _ in 0..arg_count {
            varint::take_bytes(&mut rest).ok_or(CommandError::Malformed)?;
        }
        let Some(spec) = find(name) else { return Err(unknown(name, args)) };
        if !spec.accepts(count) {
            return Err(CommandError::Arity(spec.name));
        }
        let encoded = &bytes[..bytes.len() - rest.len()];
        let args_at = (bytes.len() - args.bytes.len()) as u8;
        Ok((Command { spec, encoded, args_at, access: spec.access, arg_count }, rest))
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

    /// The bytes that this command was parsed from.
    #[inline]
    pub fn as_bytes(self) -> &'a [u8] {
        self.encoded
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
        match self.spec.keys {
            Keys::First(1) => Ok(Route::Slot(slot_of(self.args().next().unwrap_or_default()))),
            _ => self.route_many(),
        }
    }

    fn route_many(self) -> Result<Route, CrossSlot> {
        let join = |a: Route, b: Route| match (a, b) {
            (Route::Anywhere, Route::Slot(_)) => Ok(b),
            (_, Route::Anywhere) => Ok(a),
            _ if a == b => Ok(a),
            _ => Err(CrossSlot),
        };
        let add = |route, key| join(route, Route::Slot(slot_of(key)));
        let mut args = self.args();
        match self.spec.keys {
            Keys::None => Ok(Route::Anywhere),
            Keys::Shard => Ok(Route::EveryShard),
            Keys::First(n) => args.take(n).try_fold(Route::Anywhere, add),
            Keys::Every(step) => args.step_by(step).try_fold(Route::Anywhere, add),
            Keys::CountedAt(n) => {
                let route = args.by_ref().take(n - 1).try_fold(Route::Anywhere, add)?;
                // A bad count names no keys here, and is an error when the command runs.
                let count = args.next().and_then(|n| str::from_utf8(n).ok()?.parse().ok());
                let count = count.filter(|&count| count <= args.len());
                args.take(count.unwrap_or(0)).try_fold(route, add)
            }
            Keys::Nested => self.nested().try_fold(Route::Anywhere, |a, c| join(a, c.route()?)),
        }
    }
}

/// How much of a client's own text an error repeats.
pub(crate) const SHOWN_BYTES: usize = 128;

/// The start of an argument, on one line.
pub(crate) fn shown(bytes: &[u8], most: usize) -> String {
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
    pub(crate) fn commands(self) -> impl Iterator<Item = Command<'a>> {
        self.map(|arg| Command::parse_flat(arg).expect("checked by parse").0)
    }
}

impl<'a> Iterator for Args<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        self.left = self.left.checked_sub(1)?;
        varint::take_bytes(&mut self.bytes)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.left as usize, Some(self.left as usize))
    }
}

impl ExactSizeIterator for Args<'_> {}
