//! What a running script may do to its shard, and how its work is counted.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tidemark_command::reply::Item;
use tidemark_command::{Command, CommandError, Keys, Route, Sha, slot_of, words_of};
use tidemark_script::{Engine, Failure, Host, Refused};

use super::Arguments;
use super::rights::Rights;
use crate::commands::{self, Fail};
use crate::db::Db;
use crate::limits::{CLEAN_UP_WORK, Refusal, cost, processor_time};

/// A script's time counts as work, at this fraction. That matters only if its instructions are far
/// slower than their price, as when they compare very long strings. The clock moves in steps of some
/// milliseconds, so among many short scripts one now and then pays for the rest.
const TIME_DIVISOR: u32 = 2;

/// Commands that Redis keeps from scripts, or that only a gateway could answer.
const NOT_ALLOWED: &str = "acl auth blmove blpop brpop brpoplpush bzpopmax bzpopmin \
    client cluster command config discard hello info multi psubscribe pubsub punsubscribe quit \
    reset select session slowlog ssubscribe subscribe sunsubscribe unsubscribe unwatch wait \
    waitaof watch";
const NOT_FOR_SCRIPTS: &str = "ERR This Redis command is not allowed from script";
const OTHER_SLOT: &str = "CROSSSLOT a script in database 0 may use only keys in the slot of those \
    that it declares; declare one, give them all one {tag}, or SELECT a numbered database";

impl From<Refusal> for Failure {
    fn from(_: Refusal) -> Failure {
        Failure::Refused
    }
}

/// A Lua engine that stores can share, so that a worker has one heap and not one for each shard. It is
/// made for the first script. What is compiled in it is only a cache, and is found by its hash.
#[derive(Clone, Default)]
pub struct Interpreter {
    engine: Arc<Mutex<Option<Engine>>>,
    /// The libraries whose functions the latest request that called any has called.
    called: Arc<Mutex<BTreeSet<Sha>>>,
}

impl Interpreter {
    fn lock(&self) -> MutexGuard<'_, Option<Engine>> {
        self.engine.lock().expect("a panic ends the process")
    }

    /// A library that is loaded again starts with fresh variables.
    pub(crate) fn forget_libraries(&self) {
        self.lock().iter_mut().for_each(Engine::forget_libraries);
    }

    pub(super) fn note_call(&self, library: Sha, is_first_of_request: bool) {
        let mut called = self.called.lock().expect("a panic ends the process");
        if is_first_of_request {
            called.retain(|&it| it == library);
        }
        called.insert(library);
    }

    /// Their variables cannot be undone with the request, so the libraries that it called start afresh.
    #[cold]
    pub(crate) fn undo_calls(&self) {
        if let Some(engine) = &mut *self.lock() {
            let called = self.called.lock().expect("a panic ends the process");
            called.iter().for_each(|&library| engine.forget_library(library));
        }
    }

    pub(super) fn forget(&self) {
        *self.lock() = None;
    }
}

pub fn with_engine<T>(
    db: &mut Db,
    body: impl FnOnce(&mut Engine, &mut Db) -> Result<T, Failure>,
) -> Result<T, Fail> {
    let mut slot = db.interpreter.lock();
    let outcome = db.judge_script(|db| match &mut *slot {
        Some(engine) => body(engine, db),
        None => Engine::new(&mut Caller::idle(db)).and_then(|new| body(slot.insert(new), db)),
    });
    let is_out_of_memory = outcome.as_ref().err() == Some(&Failure::OutOfMemory);
    if let Some(engine) = slot.take_if(|engine| is_out_of_memory || engine.is_bloated()) {
        db.count(engine.memory_bytes());
    }
    outcome.map_err(|failure| match failure {
        Failure::Error(text) => text.into(),
        Failure::Refused => db.refuse(Refusal::Work).into(),
        Failure::OutOfMemory => db.refuse(Refusal::ScriptMemory).into(),
    })
}

pub struct Caller<'d, 's> {
    db: &'d mut Db<'s>,
    /// That of the keys that it declares, if any.
    slot: Option<u16>,
    may_write: bool,
    rights: Option<Rights<'s>>,
    /// The thread's processor time and the request's work when it began.
    began: (Duration, usize),
    /// How many keys there then were.
    keys_before: usize,
}

impl<'d, 's> Caller<'d, 's> {
    pub(super) fn new(db: &'d mut Db<'s>, args: &Arguments, may_write: bool) -> Self {
        let slot = args.rest.clone().take(args.keys).next().map(slot_of);
        Caller { slot, may_write, ..Caller::idle(db) }
    }

    /// For code that calls no commands.
    pub fn idle(db: &'d mut Db<'s>) -> Self {
        let began = (processor_time(), db.work());
        Caller {
            keys_before: db.table().len(),
            rights: db.annex.permit().map(Rights::new),
            db,
            slot: None,
            may_write: false,
            began,
        }
    }

    /// Whether the script's user may run this.
    fn check_rights(&mut self, command: Command) -> Result<(), Fail> {
        self.rights.as_mut().map_or(Ok(()), |rights| rights.check(self.db, command))
    }

    fn admit<'c>(&mut self, encoded: &'c [u8]) -> Result<Command<'c>, Fail> {
        let name = words_of(encoded).next().unwrap_or_default();
        let is_named = |other: &str| name.eq_ignore_ascii_case(other.as_bytes());
        let is_listed = || NOT_ALLOWED.split(' ').any(is_named);
        let command = match Command::parse(encoded) {
            Ok((command, _)) => command,
            Err(CommandError::Arity(_)) => {
                return Err("ERR Wrong number of args calling Redis command from script".into());
            }
            Err(_) if is_listed() || is_named("exec") => return Err(NOT_FOR_SCRIPTS.into()),
            Err(_) => return Err("ERR Unknown Redis command called from script".into()),
        };
        let spec = command.spec();
        let may_be_listed = matches!(spec.name.as_bytes(), [b'b' | b'w', ..] | b"unwatch");
        if matches!(spec.keys, Keys::Script | Keys::Everything | Keys::Nested)
            || (may_be_listed && is_listed())
        {
            return Err(NOT_FOR_SCRIPTS.into());
        }
        if spec.keys == Keys::Streams && command.stream_options().any(|it| it.0.get() == b"block") {
            let name = spec.name;
            return Err(format!(
                "ERR {name} command is not allowed with BLOCK option from scripts"
            )
            .into());
        }
        self.check_rights(command)?;
        if command.is_write() && !self.may_write {
            return Err("ERR Write commands are not allowed from read-only scripts.".into());
        }
        if !self.db.database().is_sharded() || spec.keys == Keys::Channel {
            return Ok(command);
        }
        match command.route() {
            Ok(Route::Anywhere) => Ok(command),
            Ok(Route::Slot(slot)) if Some(slot) == self.slot => Ok(command),
            _ => Err(OTHER_SLOT.into()),
        }
    }
}

impl Host for Caller<'_, '_> {
    fn call(&mut self, command: &[u8], reply: &mut Vec<u8>) -> Result<(), Refused> {
        let keys = self.db.table().len();
        match self.admit(command) {
            Err(error) => Item::Error(&error).encode(reply),
            Ok(command) => self.db.call_in_script(command, |db| {
                commands::run(db, command, reply, tidemark_script::MAX_MEMORY_BYTES)
            }),
        }
        self.db.credit_clean_up(keys.saturating_sub(self.db.table().len()));
        self.charge(cost::NEXT_KEY)
    }

    fn allows(&mut self, command: Command) -> bool {
        self.check_rights(command).is_ok()
    }

    fn charge(&mut self, work: usize) -> Result<(), Refused> {
        self.db.charge(work).map_err(|_| Refused)
    }

    fn charge_for_time(&mut self) -> Result<(), Refused> {
        let due = processor_time().saturating_sub(self.began.0) / TIME_DIVISOR;
        let due = due.as_nanos() as usize;
        // Or a clean-up that fits its counted work would fail on a slower machine.
        let earned = self.keys_before.saturating_sub(self.db.table().len()) * CLEAN_UP_WORK;
        self.db.check_timed_work(self.began.1 + due.saturating_sub(earned)).map_err(|_| Refused)?;
        self.charge(due.saturating_sub(self.db.work() - self.began.1))
    }

    fn seed(&mut self) -> u64 {
        self.db.dice.roll()
    }
}
