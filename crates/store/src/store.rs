//! The crate's front door.

use tidemark_dpr::{WallTime, long_turn};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::changes::{Changes, Garbage, Undo};
use crate::command::Command;
use crate::data::{Collection, Entry, Fields, ROOT_BYTES, Value};
use crate::db::Db;
use crate::dice::{Dice, UndoneDraws};
use crate::effect::{Corrupt, Effect, Reader};
use crate::hint::{Hint, Reach};
use crate::keyspace::Keyspace;
use crate::limits::{Execution, Limits, Refusal, Trial};
use crate::replay::Replay;
use crate::snapshot::{ExportedKey, SnapshotCursor};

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
}

impl Store {
    /// The seed decides hashing, and at first random commands too. Redo and snapshots do not depend
    /// on it, but cursors do. So give a shard the same one wherever it is loaded, and keep it from
    /// clients, who could otherwise choose names that collide.
    pub fn new(seed: u64) -> Self {
        Store::holding(Keyspace::new(seed))
    }

    pub(crate) fn holding(keyspace: Keyspace) -> Self {
        let (garbage, undone_draws) = Default::default();
        Store { dice: Dice::new(keyspace.table().seed()), keyspace, garbage, undone_draws }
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
        self.execute_within([command], now, changes, reply, Limits::NONE);
    }

    /// Runs a request's commands, and appends a reply for each. If together they would pass a
    /// limit, they are all undone and nothing is appended.
    #[inline]
    pub fn execute_within<'a>(
        &mut self,
        commands: impl IntoIterator<Item = Command<'a>>,
        now: WallTime,
        changes: &mut Changes,
        reply: &mut Vec<u8>,
        limits: Limits,
    ) -> Execution {
        let (savepoint, start) = (changes.savepoint(), reply.len());
        let mut db = Db::new(&mut self.keyspace, changes, &self.dice, now, limits);
        let (end, mut draws) = (start.saturating_add(limits.reply_bytes), Vec::new());
        for command in commands {
            let run = || crate::commands::run(&mut db, command, reply, end);
            if let Some(first_roll) = self.dice.lend(self.undone_draws.take(command, now), run) {
                draws.push((command, first_roll));
            }
            if db.is_refused() {
                break;
            }
        }
        let mut execution = db.finish(reply.len() - start);
        if execution.refusal.is_some() {
            reply.truncate(start);
            long_turn::expect(execution.work);
            if changes.revert(savepoint, &mut self.keyspace, &mut self.garbage) {
                execution.work *= 2;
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
        commands: impl IntoIterator<Item = Command<'a>>,
        now: WallTime,
        changes: &mut Changes,
        reply: &mut Vec<u8>,
        limits: Limits,
        accepts: impl FnOnce(Trial) -> bool,
    ) -> Execution {
        let (savepoint, start, bytes) = (changes.savepoint(), reply.len(), self.memory_bytes());
        let redo_start = changes.redo_len();
        let mut execution = self.execute_within(commands, now, changes, reply, limits);
        if execution.refusal.is_none()
            && !accepts(Trial {
                reply_bytes: reply.len() - start,
                freed_bytes: bytes.saturating_sub(self.memory_bytes()),
                written_bytes: changes.redo_len() - redo_start + execution.padded_bytes,
                padded_bytes: execution.padded_bytes,
                has_changed_data: changes.has_changed_data(&savepoint),
            })
        {
            reply.truncate(start);
            changes.revert(savepoint, &mut self.keyspace, &mut self.garbage);
            (execution.work, execution.refusal) = (2 * execution.work, Some(Refusal::Memory));
        }
        execution
    }

    /// The first stage of prefetching. Call it for a batch of some tens of commands, then
    /// [`prefetch`](Self::prefetch) for each, then execute them.
    #[inline]
    pub fn hint(&self, command: Command) -> Hint {
        Hint::of_command(self.keyspace.table(), command)
    }

    /// The next stage of prefetching. Returns whether there is yet another, as for a sorted set, so
    /// go round the batch again until none is left.
    #[inline]
    pub fn prefetch(&self, hint: &mut Hint) -> bool {
        hint.advance(&self.keyspace)
    }

    /// Reverses the newest changes that have not been reversed yet. A snapshot that is under way
    /// is worthless afterwards.
    pub fn undo(&mut self, undo: Undo) {
        undo.apply(&mut self.keyspace, &mut self.garbage);
    }

    /// Applies redo, or steps of a snapshot, or any number of either joined together. After an
    /// error some of the effects may have been applied, so the store should be dropped. A
    /// [`Loader`](crate::Loader) is quicker for a store that is not yet in use.
    pub fn apply(&mut self, bytes: &[u8]) -> Result<(), Corrupt> {
        let (mut reader, mut replay) = (Reader::new(bytes), Replay::default());
        let (mut batch, mut hints) = (Vec::with_capacity(BATCH), Vec::with_capacity(BATCH));
        loop {
            let table = self.keyspace.table();
            while batch.len() < BATCH {
                let offset = reader.offset();
                let Some((name, effect)) = reader.next().transpose()? else { break };
                let key = replay.key(&self.keyspace, name);
                hints.push(match effect {
                    Effect::Restore => return Err(Corrupt { offset }),
                    Effect::Score(member, Some(score)) => {
                        Hint::of_member(table, key.hash, member, Reach::NewScore, score.get())
                    }
                    Effect::Score(member, None) => {
                        Hint::of_member(table, key.hash, member, Reach::Member, 0.0)
                    }
                    _ => Hint::of_key(table, key.hash),
                });
                batch.push((key, effect));
            }
            if batch.is_empty() {
                return Ok(());
            }
            while !hints.is_empty() {
                hints.retain_mut(|hint| hint.advance(&self.keyspace));
            }
            for (key, effect) in batch.drain(..) {
                replay.apply(&mut self.keyspace, key, effect, &mut self.garbage);
            }
        }
    }

    /// Appends about `budget_bytes` more of a snapshot, as whole effects, and returns whether it
    /// is complete. Commands may run between steps. Applying every step in order, and then all
    /// redo from before the first step to any point after the last, gives the state at that point.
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
        self.keyspace.table().iter().map(ExportedKey::new)
    }

    /// Makes the changes that another store has [exported](Self::export), or none if they are
    /// damaged. No limit applies: the other store has accepted them.
    pub fn import(&mut self, effects: &[u8], changes: &mut Changes) -> Result<(), Corrupt> {
        changes.import(&mut self.keyspace, effects)
    }

    /// About as much as earlier releases left out of [`memory_bytes`](Self::memory_bytes), or more.
    /// They did not count the fixed parts of lists and sorted sets.
    pub fn once_uncounted_bytes(&self) -> usize {
        ROOT_BYTES * self.keyspace.lists_and_zsets()
    }

    /// Deletes keys that have expired, looking at no more than `max_keys`. Returns whether more
    /// are due.
    pub fn expire(&mut self, now: WallTime, changes: &mut Changes, max_keys: usize) -> bool {
        let limits = Limits { work: EXPIRY_STEP_WORK, ..Limits::NONE };
        let mut db = Db::new(&mut self.keyspace, changes, &self.dice, now, limits);
        let mut left = max_keys;
        while left > 0 && db.alarm_is_due() && !db.is_refused() {
            let batch = left.min(BATCH);
            db.ring_alarms(batch);
            left -= batch;
        }
        db.alarm_is_due()
    }

    /// When [`expire`](Self::expire) next has work. No key expires earlier; but if a deadline was
    /// extended, the work may be only to notice that.
    #[inline]
    pub fn next_expiry(&self) -> Option<WallTime> {
        self.keyspace.timers().first().map(|(alarm, _)| WallTime(alarm.max(0) as u64))
    }

    /// A large value that `apply`, `undo` or a refusal displaced, for another thread to drop.
    pub fn take_garbage(&mut self) -> Option<Box<dyn Send>> {
        self.garbage.0.pop().map(|displaced| Box::new(displaced) as _)
    }

    /// A close estimate of the memory that keys and values take. Costs nothing to ask.
    pub fn memory_bytes(&self) -> usize {
        self.keyspace.memory_bytes()
    }

    /// The number of keys, counting any that have expired and are not yet deleted.
    pub fn len(&self) -> usize {
        self.keyspace.table().len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// A hash of all that commands can observe, except the order within hashes and sets. It is
    /// the same for equal data whatever the seed or layout. Reads everything: for tests.
    pub fn digest(&self) -> u64 {
        self.keyspace.table().iter().map(digest).fold(0, u64::wrapping_add)
    }
}

fn digest(entry: &Entry) -> u64 {
    let mut cells = 0u64;
    let mut add = |name: &[u8], value: &[u8]| {
        cells = cells.wrapping_add(xxh3_64_with_seed(value, xxh3_64_with_seed(name, 0)));
    };
    let mut add_fields = |fields: Fields| {
        fields.for_each(|(name, value)| value.with_bytes(|value| add(name, value)));
    };
    match entry.value() {
        Value::Packed(_, packed) => add_fields(Fields::Small(packed)),
        Value::Boxed(Collection::Fields(_, fields)) => add_fields(Fields::Large(fields)),
        Value::String(value) => value.with_bytes(|value| add(&[], value)),
        Value::Boxed(Collection::List(list)) => {
            let span = list.span();
            list.range(span.clone())
                .for_each(|(at, text)| add(&(at - span.start).to_le_bytes(), text));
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
