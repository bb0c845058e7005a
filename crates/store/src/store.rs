//! [`Store`], the crate's entry point.

use std::collections::BTreeMap;
use std::time::Duration;

use arrayvec::ArrayVec;
use bumpalo::Bump;
use tidemark_command::catalog::Catalog;
use tidemark_command::chain::Lifetime;
use tidemark_command::{Command, Database, Keys};
use tidemark_dpr::{Version, WallTime, WorldLine, long_turn};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::activity::SLOW_WORK;
use crate::changes::{Changes, Garbage, Undo};
use crate::commands::Interpreter;
use crate::data::{Collection, Entry, Fields, Scalar, Value};
use crate::db::Db;
use crate::dice::{Dice, UndoneDraws};
use crate::effect::{Corrupt, Effect, Reader};
use crate::hint::{Hint, MAX_BATCH, Reach, prefetch_batch};
use crate::holds::{Holds, needs_other_than_hash};
use crate::keyspace::Keyspace;
use crate::limits::cost;
use crate::limits::{Execution, Limits, MAX_WORK, Refusal, Trial};
use crate::loan::{LIFE_MS, PopId, Withheld};
use crate::observers::{KeyId, Takers};
use crate::replay::Replay;
use crate::snapshot::{ExportedKey, SnapshotCursor};
use crate::suspects;
use crate::wants::Want;

/// How many effects or expiring keys are prefetched together.
pub(crate) const BATCH: usize = 32;
/// A step of expiry ends early after this much work, as it may if the keys' names are long.
const EXPIRY_STEP_WORK: usize = 1_000_000;

/// One shard's keys and values.
pub struct Store {
    keyspace: Keyspace,
    garbage: Garbage,
    dice: Dice,
    undone_draws: UndoneDraws,
    omitted_bytes: u64,
    interpreter: Interpreter,
}

impl Store {
    /// The seed decides hashing, and at first random commands too. Redo and snapshots do not depend
    /// on it, but cursors do. So give a shard the same one wherever it is loaded, and keep it from
    /// clients, who could otherwise choose names that collide.
    pub fn new(seed: u64) -> Self {
        Store::holding(Keyspace::new(seed), 0)
    }

    pub(crate) fn holding(keyspace: Keyspace, omitted_bytes: u64) -> Self {
        let (garbage, undone_draws) = Default::default();
        let dice = Dice::new(keyspace.table().seed());
        Store {
            keyspace,
            garbage,
            dice,
            undone_draws,
            omitted_bytes,
            interpreter: Interpreter::default(),
        }
    }

    /// Has its scripts run there. Otherwise it has an interpreter of its own.
    pub fn share_interpreter(&mut self, interpreter: &Interpreter) {
        self.interpreter = interpreter.clone();
    }

    /// Gives random commands a seed of their own. They would otherwise repeat their draws after
    /// every load, and tell clients something of the seed for hashing.
    pub fn seed_draws(&mut self, seed: u64) {
        self.dice = Dice::new(seed);
    }

    /// Runs a command with no limits, and appends exactly one reply. One that fails changes nothing.
    ///
    /// Any command, even a read or one that fails, first deletes a key of its own that has
    /// expired, and that is in `changes`: a key once seen to be gone must not return with a clock
    /// that is behind.
    #[inline]
    pub fn execute(
        &mut self,
        command: Command,
        now: WallTime,
        changes: &mut Changes,
        reply: &mut Vec<u8>,
    ) {
        self.execute_within((command, []), &Hint::NONE, now, changes, reply, Limits::NONE);
    }

    /// Runs a request's first command and any others, and appends a reply for each. If together they would pass a
    /// limit, they are all undone and nothing is appended. The hint is the first command's.
    #[inline(always)]
    pub fn execute_within<'a>(
        &mut self,
        commands: (Command<'a>, impl IntoIterator<Item = Command<'a>>),
        hint: &Hint,
        now: WallTime,
        changes: &mut Changes,
        reply: &mut Vec<u8>,
        limits: Limits,
    ) -> Execution {
        self.execute_each(commands, (hint, |_, _| {}), now, changes, reply, limits)
    }

    #[inline(always)]
    fn execute_each<'a>(
        &mut self,
        (first, others): (Command<'a>, impl IntoIterator<Item = Command<'a>>),
        (hint, mut after_each): (&Hint, impl FnMut(Command, &Db)),
        now: WallTime,
        changes: &mut Changes,
        reply: &mut Vec<u8>,
        limits: Limits,
    ) -> Execution {
        let (savepoint, start) = (changes.savepoint(), reply.len());
        self.keyspace.observers.begin_request();
        self.keyspace.review_promises();
        let mut db =
            Db::new(&mut self.keyspace, changes, &self.dice, &self.interpreter, hint, now, limits);
        let (end, mut draws) = (start.saturating_add(limits.reply_bytes), Vec::new());
        let mut breaks_promise;
        // A chain of iterators would copy the command in a way that waits for all earlier stores.
        let (mut command, mut others) = (first, others.into_iter());
        loop {
            let work_before = db.work();
            if !suspects::enter(command, now) {
                // Its first charge fails, so it does not run.
                db.refuse(Refusal::Fatal);
            }
            let run = || crate::commands::run_in_its_database(&mut db, command, reply, end);
            if let Some(first_roll) = self.dice.lend(self.undone_draws.take(command, now), run) {
                draws.push((command, first_roll));
            }
            suspects::leave(!db.is_refused());
            after_each(command, &db);
            let work = db.work() - work_before;
            // One that is refused under a lower limit will be run again.
            if work >= SLOW_WORK && (!db.is_refused() || limits.work >= MAX_WORK) {
                let now_ms = db.now_ms;
                db.activity().note_slow(command, work, now_ms);
            }
            breaks_promise = !db.review_promises() && limits.keeps_promises;
            if db.is_refused() || breaks_promise {
                break;
            }
            let Some(next) = others.next() else { break };
            command = next;
        }
        let mut execution = db.finish(reply.len() - start);
        if self.holds().end_request(now) && execution.refusal != Some(Refusal::Fatal) {
            execution.refusal = Some(Refusal::Held);
        }
        if breaks_promise {
            execution.refusal.get_or_insert(Refusal::Promised);
        }
        if execution.refusal.is_some() {
            reply.truncate(start);
            long_turn::expect(execution.work);
            if changes.revert(savepoint, &mut self.keyspace, &mut self.garbage) {
                execution.work *= 2;
            }
            self.keyspace.observers.revert_request();
            if execution.has_called_function {
                self.interpreter.undo_calls();
            }
            if execution.refusal == Some(Refusal::Reply) {
                draws.into_iter().for_each(|(it, roll)| self.undone_draws.keep(it, roll, now));
            }
        }
        execution
    }

    /// The same, but they are also undone, for want of memory, unless `accepts` what they came to.
    pub fn execute_if<'a>(
        &mut self,
        commands: (Command<'a>, impl IntoIterator<Item = Command<'a>>),
        now: WallTime,
        changes: &mut Changes,
        reply: &mut Vec<u8>,
        limits: Limits,
        accepts: impl FnOnce(Trial) -> bool,
    ) -> Execution {
        let (savepoint, start, bytes) = (changes.savepoint(), reply.len(), self.memory_bytes());
        let redo_start = changes.redo_len();
        let mut execution = self.execute_within(commands, &Hint::NONE, now, changes, reply, limits);
        if execution.refusal.is_none()
            && !accepts(Trial {
                reply_bytes: reply.len() - start,
                freed_bytes: bytes.saturating_sub(self.memory_bytes()),
                written_bytes: changes.redo_len() - redo_start + execution.padded_bytes,
                padded_bytes: execution.padded_bytes,
                may_grow: execution.may_grow,
                has_changed_data: changes.has_changed_data(&savepoint),
            })
        {
            reply.truncate(start);
            changes.revert(savepoint, &mut self.keyspace, &mut self.garbage);
            self.keyspace.observers.revert_request();
            if execution.has_called_function {
                self.interpreter.undo_calls();
            }
            (execution.work, execution.refusal) = (2 * execution.work, Some(Refusal::Memory));
        }
        execution
    }

    /// Runs commands only for their replies. Also returns how much memory they may add: each one's growth, and
    /// at least its own size if it can grow. What they free is no credit, since others may count on freeing the same.
    pub(crate) fn execute_and_revert<'a>(
        &mut self,
        commands: (Command<'a>, impl IntoIterator<Item = Command<'a>>),
        now: WallTime,
        changes: &mut Changes,
        reply: &mut Vec<u8>,
        limits: Limits,
    ) -> (Execution, usize) {
        let (savepoint, mut bytes, mut grown_bytes) = (changes.savepoint(), self.memory_bytes(), 0);
        let measure = |command: Command, db: &Db| {
            let before = std::mem::replace(&mut bytes, db.memory_bytes());
            let least = if command.may_grow() { command.as_bytes().len() } else { 0 };
            grown_bytes += bytes.saturating_sub(before).max(least);
        };
        let activity = std::mem::take(&mut self.keyspace.activity);
        let mut execution =
            self.execute_each(commands, (&Hint::NONE, measure), now, changes, reply, limits);
        self.keyspace.activity = activity;
        if execution.refusal.is_none() {
            changes.revert(savepoint, &mut self.keyspace, &mut self.garbage);
            self.keyspace.observers.revert_request();
            execution.work *= 2;
        }
        (execution, grown_bytes)
    }

    /// Deletes whatever has expired and could fail these steps. A refusal takes none of that back.
    pub(crate) fn expire_ahead_of(
        &mut self,
        steps: &[Command],
        now: WallTime,
        changes: &mut Changes,
        most_work: usize,
    ) -> (usize, Result<(), Refusal>) {
        let (Store { keyspace, dice, interpreter, .. }, Some(first)) = (self, steps.first()) else {
            return (0, Ok(()));
        };
        let limits = Limits { work: most_work, ..Limits::NONE };
        let mut db = Db::new(keyspace, changes, dice, interpreter, &Hint::NONE, now, limits);
        let outcome = db.in_database(first.database(), |db| {
            for (step, name) in steps.iter().flat_map(|it| it.keys().map(move |key| (it, key))) {
                if !db.alarm_is_due() {
                    break;
                }
                db.charge(cost::LOOKUP)?;
                let key = db.key(name);
                match step.spec().name {
                    "hincrby" | "hdebit" => {
                        db.expire_fields_among(key, step.args().skip(1).take(1))
                    }
                    // A hash fails these, unless it goes with its last field.
                    _ if needs_other_than_hash(*step) => db.expire_all_fields(key)?,
                    _ => {}
                }
            }
            db.charge(0)
        });
        (db.work(), outcome)
    }

    pub fn functions(&self) -> Catalog<'_> {
        crate::commands::catalog_in(&self.keyspace)
    }

    /// Each with about how many commands have lately named it first.
    pub fn hot_keys(&mut self, now: WallTime) -> impl Iterator<Item = (u64, Database, &[u8])> {
        self.keyspace.activity.hot_keys(now.0 as i64)
    }

    pub fn holds(&mut self) -> &mut Holds {
        &mut self.keyspace.observers.holds
    }

    /// How long the cluster has served. Orders' names and loans age by this.
    pub fn uptime(&mut self) -> &mut Option<Duration> {
        &mut self.keyspace.observers.uptime
    }

    /// It must be told of each new version, to keep pops in order across loads.
    #[inline]
    pub fn begin_version(&mut self, version: Version) {
        self.keyspace.observers.last_pop.begin_version(version);
    }

    /// Hashes what a command names. Take hints for a batch of commands, then
    /// [`prefetch`](Self::prefetch) them together, then execute each with its hint.
    #[inline(always)]
    pub fn hint<'a>(&self, command: Command<'a>) -> Hint<'a> {
        let table = self.keyspace.table();
        let hint = Hint::of_command(table.seed(), command);
        table.prefetch_directory(hint.hash());
        hint
    }

    /// Prefetches for up to [`MAX_BATCH`] hints, each in the store that `stores` gives for it.
    #[inline]
    pub fn prefetch<'s>(stores: impl Iterator<Item = &'s Store>, hints: &mut [Hint]) {
        let tables: ArrayVec<_, MAX_BATCH> = stores.map(|store| store.keyspace.table()).collect();
        prefetch_batch(&tables, hints);
    }

    /// Reverses the newest changes that have not been reversed yet. A snapshot that is under way
    /// is worthless afterwards.
    pub fn undo(&mut self, undo: Undo) {
        undo.apply(&mut self.keyspace, &mut self.garbage);
    }

    /// For a rollback, which cannot undo what functions did to their libraries' variables.
    pub fn reset_libraries(&self) {
        self.interpreter.forget_libraries();
    }

    /// Applies redo, or steps of a snapshot, or any number of either joined together. After an
    /// error some of the effects may have been applied, so the store should be dropped. A
    /// [`Loader`](crate::Loader) is quicker for a store that is not yet in use.
    pub fn apply(&mut self, bytes: &[u8]) -> Result<(), Corrupt> {
        let result = self.replay(bytes);
        self.keyspace.select(Database::SHARDED);
        result
    }

    /// As [`Changes::omitted_bytes`], for all the redo that has been loaded or applied.
    pub fn omitted_bytes(&self) -> u64 {
        self.omitted_bytes
    }

    /// As [`Changes::effects`], for the log that it has just been loaded from. `log_share` is the log's
    /// part of the bytes that were read. A snapshot has next to no slow effects.
    pub fn loaded_effects(&self, log_share: f64) -> u64 {
        (self.keyspace.replayed_effects as f64 * log_share) as u64 + self.keyspace.extra_weight
    }

    fn replay(&mut self, bytes: &[u8]) -> Result<(), Corrupt> {
        let names = Bump::new();
        let (mut reader, mut replay) = (Reader::with_names(bytes, &names), Replay::default());
        let (mut batch, mut hints) = (Vec::with_capacity(MAX_BATCH), Vec::with_capacity(MAX_BATCH));
        loop {
            let seed = self.keyspace.table().seed();
            while batch.len() < MAX_BATCH {
                let offset = reader.offset();
                let Some((name, effect)) = reader.next().transpose()? else { break };
                let key = replay.key(&self.keyspace, name);
                hints.push(match effect {
                    Effect::Restore => return Err(Corrupt { offset }),
                    Effect::Score(member, Some(score)) => {
                        Hint::of_member(seed, key, member, Reach::NewScore, score.get() as i64)
                    }
                    Effect::Score(member, None) => {
                        Hint::of_member(seed, key, member, Reach::Member, 0)
                    }
                    _ => Hint::of_key(seed, key),
                });
                batch.push(effect);
            }
            if batch.is_empty() {
                self.omitted_bytes += reader.omitted_bytes();
                return Ok(());
            }
            prefetch_batch(&[self.keyspace.table(); MAX_BATCH], &mut hints);
            for (hint, &effect) in hints.iter().zip(&batch) {
                replay.apply_hinted(&mut self.keyspace, hint, effect, &mut self.garbage);
            }
            hints.clear();
            batch.clear();
        }
    }

    /// Begins a snapshot. Applying every step of it in order, and then the redo from the start of these
    /// unsealed `changes` to any point after the last step, gives the state at that point.
    pub fn begin_snapshot(&self, changes: &Changes) -> SnapshotCursor {
        SnapshotCursor::new(changes.first_rename().unwrap_or_else(|| self.keyspace.renames()))
    }

    /// Appends about `budget_bytes` more of a snapshot, as whole effects, and returns whether it
    /// is complete. Commands may run between steps.
    pub fn snapshot_step(
        &self,
        cursor: &mut SnapshotCursor,
        out: &mut Vec<u8>,
        budget_bytes: usize,
    ) -> bool {
        cursor.step(&self.keyspace, out, budget_bytes)
    }

    /// Every key, expired or not, for a restore to send to the shard that is to hold it.
    pub fn export(&self) -> impl Iterator<Item = ExportedKey<'_>> {
        self.entries().map(|(database, entry)| ExportedKey::new(database, entry))
    }

    pub(crate) fn into_keyspace(self) -> Keyspace {
        self.keyspace
    }

    fn entries(&self) -> impl Iterator<Item = (Database, &Entry)> {
        let databases = self.keyspace.databases();
        databases.flat_map(|(database, table, _)| table.iter().map(move |entry| (database, entry)))
    }

    /// Makes the changes that another store has [exported](Self::export), or none if they are
    /// damaged. No limit applies: the other store has accepted them.
    pub fn import(&mut self, effects: &[u8], changes: &mut Changes) -> Result<(), Corrupt> {
        let Store { keyspace, dice, interpreter, .. } = self;
        let mut outcomes = Vec::new();
        changes.import(keyspace, effects, |database, name, effect| {
            if matches!(effect, Effect::Put(Scalar::Bytes(it), _) if Lifetime::split(it).is_some())
            {
                outcomes.push((database, name.to_vec()));
            }
        })?;
        for (database, name) in outcomes {
            _ = Db::new(
                keyspace,
                changes,
                dice,
                interpreter,
                &Hint::NONE,
                WallTime(0),
                Limits::NONE,
            )
            .in_database(database, |db| db.restart_lifetime(&name));
        }
        Ok(())
    }

    /// About as much as earlier releases left out of [`memory_bytes`](Self::memory_bytes), or more.
    /// They did not count the fixed parts of lists, sorted sets and streams.
    pub fn once_uncounted_bytes(&self) -> usize {
        self.keyspace.once_uncounted_bytes()
    }

    /// Deletes keys and fields that have expired, looking at no more than `max_keys`. Returns whether more
    /// are due.
    pub fn expire(&mut self, now: WallTime, changes: &mut Changes, max_keys: usize) -> bool {
        self.keyspace.observers.watches.drop_old(now.0.try_into().unwrap_or(i64::MAX));
        if self.holds().are_exclusive() {
            return false;
        }
        let limits = Limits { work: EXPIRY_STEP_WORK, ..Limits::NONE };
        let mut db = Db::new(
            &mut self.keyspace,
            changes,
            &self.dice,
            &self.interpreter,
            &Hint::NONE,
            now,
            limits,
        );
        let mut left = max_keys;
        while left > 0 && !db.is_refused() {
            let batch = left.min(BATCH);
            match db.due_database() {
                Some(database) => db.in_database(database, |db| db.ring_alarms(batch)),
                None if db.alarm_is_due() => db.ring_alarms(batch),
                None => return false,
            }
            left -= batch;
        }
        db.alarm_is_due() || db.due_database().is_some()
    }

    pub fn has_loans(&self) -> bool {
        self.keyspace.has_loans()
    }

    /// Undoes the unclaimed pops for whose world-line and version `is_due` holds, and forgets any that is a day old.
    /// It is also told whether the pop has had the extra time that it asked for.
    pub fn return_loans(
        &mut self,
        now: WallTime,
        changes: &mut Changes,
        is_due: impl Fn(WorldLine, Version, bool) -> bool,
    ) {
        let life = Duration::from_millis(LIFE_MS.unsigned_abs());
        let (uptime, mut pushes) = (self.uptime().unwrap_or_default(), BTreeMap::new());
        for entry in self.keyspace.loans().into_iter().flat_map(|table| table.iter()) {
            let Some(pop) = PopId::of_withheld_name(entry.key()) else { continue };
            let Value::String(Scalar::Bytes(value)) = entry.value() else { continue };
            let has_had_time = |it: &Withheld| it.extra_time <= uptime.saturating_sub(it.uptime);
            match Withheld::decode(value) {
                Some(it)
                    if !it.push.is_empty()
                        && is_due(it.worldline, pop.version(), has_had_time(&it)) =>
                {
                    pushes.insert(pop, it.push.to_vec());
                }
                Some(it) if uptime < it.uptime + life => {}
                _ => _ = pushes.insert(pop, Vec::new()),
            }
        }
        let limits = Limits { keeps_holds: true, ..Limits::NONE };
        for (pop, push) in pushes {
            if let Ok((push, _)) = Command::parse(&push) {
                self.execute_within((push, []), &Hint::NONE, now, changes, &mut Vec::new(), limits);
            } else {
                let Store { keyspace, dice, interpreter, .. } = self;
                _ = Db::new(keyspace, changes, dice, interpreter, &Hint::NONE, now, limits)
                    .stop_withholding(pop);
            }
        }
    }

    /// When [`expire`](Self::expire) next has work. No key expires earlier; but if a deadline was
    /// extended, the work may be only to notice that.
    #[inline]
    pub fn next_expiry(&self) -> Option<WallTime> {
        let alarms = self.keyspace.databases().filter_map(|(.., timers)| Some(timers.first()?.0));
        let first = alarms.min().filter(|_| !self.keyspace.observers.holds.are_exclusive());
        first.map(|alarm| WallTime(alarm.max(0) as u64))
    }

    /// Names a key for [`set_awaited`](Self::set_awaited).
    pub fn key_id(&self, want: &Want) -> KeyId {
        KeyId { database: want.database, hash: self.keyspace.table().key(&want.name).hash }
    }

    /// Says who waits for a key. If anyone does, its changes are reported, an undo's among them.
    pub fn set_awaited(&mut self, key: KeyId, takers: Option<Takers>) {
        self.keyspace.observers.set_awaited(key, takers);
    }

    /// Drops every watch, awaited key and hold, as a load would.
    pub fn forget_observers(&mut self) {
        self.keyspace.observers = Default::default();
    }

    #[inline]
    pub fn has_awaited_changes(&self) -> bool {
        self.keyspace.observers.has_changed()
    }

    pub fn take_awaited_changes(&mut self) -> Vec<KeyId> {
        self.keyspace.observers.take_changed()
    }

    /// How many commands with this want could now be served. It need not count past `most`.
    pub fn supply(&self, want: &Want, now: WallTime, most: usize) -> usize {
        want.supply(self.peek(want.database, &want.name, now), most)
    }

    /// If a blocked command means "newer than now", appends one that will mean the same later.
    pub fn pin(&self, command: Command, now: WallTime, out: &mut Vec<u8>) {
        if command.spec().keys == Keys::Streams {
            crate::commands::waiting::pin(
                command,
                |name| self.peek(command.database(), name, now),
                out,
            );
        }
    }

    fn peek(&self, database: Database, name: &[u8], now: WallTime) -> Option<&Entry> {
        let (_, table, _) = self.keyspace.databases().find(|it| it.0 == database)?;
        table.get(table.key(name)).filter(|it| it.deadline().is_none_or(|at| at as u64 > now.0))
    }

    /// A large value that `apply`, `undo` or a refusal displaced, for another thread to drop.
    pub fn take_garbage(&mut self) -> Option<Box<dyn Send>> {
        self.garbage.0.pop().map(|displaced| Box::new(displaced) as _)
    }

    /// A close estimate of the memory that keys and values take. Costs nothing to ask.
    pub fn memory_bytes(&self) -> usize {
        self.keyspace.memory_bytes()
    }

    /// The part of that which loaded scripts and functions take. Every shard has the same ones.
    pub fn script_bytes(&self) -> usize {
        self.keyspace.script_bytes()
    }

    /// What watches take, besides that.
    pub fn watch_bytes(&self) -> usize {
        self.keyspace.observers.watches.memory_bytes()
    }

    /// Drops the oldest watches until they take no more than this. Their transactions then fail.
    pub fn trim_watches(&mut self, bytes: usize) {
        self.keyspace.observers.watches.trim(bytes);
    }

    /// Lends large stretches of memory that it holds for future keys. Their contents do not matter.
    pub fn visit_spare_memory(&self, mut visit: impl FnMut(&mut [std::mem::MaybeUninit<u8>])) {
        self.keyspace.regions().for_each(|region| region.with_spare_memory(&mut visit));
    }

    /// The number of keys in all databases, counting any that have expired and are not yet deleted.
    pub fn len(&self) -> usize {
        let databases = self.keyspace.databases().filter(|it| !it.0.is_internal());
        databases.map(|(_, table, _)| table.len()).sum()
    }

    /// Each database that has keys, with how many, and how many of those have a deadline.
    pub fn key_counts(&self) -> impl Iterator<Item = (Database, usize, usize)> {
        let counts =
            self.keyspace.databases().map(|(id, table, timers)| (id, table.len(), timers.count()));
        counts.filter(|&(id, keys, _)| !id.is_internal() && keys > 0)
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// A hash of all that commands can observe, except the order within hashes and sets. It is
    /// the same for equal data whatever the seed or layout. Reads everything: for tests.
    pub fn digest(&self) -> u64 {
        let of =
            |(database, entry): (Database, _)| digest(entry).rotate_left(database.number().into());
        self.entries().filter(|it| it.0 != Database::LOANS).map(of).fold(0, u64::wrapping_add)
    }
}

fn digest(entry: &Entry) -> u64 {
    let mut cells = 0u64;
    let mut add = |name: &[u8], value: &[u8]| {
        cells = cells.wrapping_add(xxh3_64_with_seed(value, xxh3_64_with_seed(name, 0)));
    };
    let mut add_fields = |fields: Fields| {
        fields.for_each(|(name, value)| {
            value.with_bytes(|value| add(name, value));
            fields.deadline(name).inspect(|at| add(&at.to_le_bytes(), name));
        });
    };
    match entry.value() {
        Value::Packed(_, packed) => add_fields(Fields::Small(packed)),
        Value::Boxed(Collection::Fields(_, fields)) => add_fields(Fields::Large(fields)),
        Value::String(value) => value.with_bytes(|value| add(&[], value)),
        Value::Boxed(Collection::List(list)) => {
            list.iter().zip(0i64..).for_each(|((_, text), at)| add(&at.to_le_bytes(), text));
        }
        Value::Boxed(Collection::Stream(cells)) => {
            cells.iter().for_each(|(name, it)| add(name, it))
        }
        Value::Boxed(Collection::Zset(zset)) => {
            if zset.was_large {
                add(&[], &[]);
            }
            zset.visit(0..zset.len(), false, &|_| true, |item| {
                add(item.member.as_bytes(), &item.score.get().to_le_bytes());
            })
        }
    }
    let rest = [cells, entry.kind() as u64, entry.deadline().unwrap_or(0) as u64];
    xxh3_64_with_seed(rest.map(u64::to_le_bytes).as_flattened(), xxh3_64_with_seed(entry.key(), 0))
}
