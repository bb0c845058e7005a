//! The store as a command sees it: typed reads, and writes that can only be effects.

mod budget;
mod field_expiry;
mod loans;
mod memory;
mod names;

use std::cell::Cell;

use tidemark_command::annex::Annex;
use tidemark_command::args::Fail;
use tidemark_command::{CrossSlot, Database, slot_of};
use tidemark_dpr::WallTime;
use tidemark_dpr::probe::planted;

use self::budget::REVIEW_EVERY;
use self::memory::Draining;
use crate::activity::Activity;
use crate::changes::Changes;
use crate::commands::{Interpreter, WRONG_TYPE};
use crate::data::{
    Collection, Deadline, Entry, Fields, Key, Kind, List, MemberKey, Packed, Scalar, Scored, Table,
    Timers, Value, Zset,
};
use crate::dice::Dice;
use crate::effect::Effect;
use crate::hint::Hint;
use crate::keyspace::{Keyspace, Located};
use crate::limits::{Execution, Limits, Refusal, cost};
use crate::messages::Message;
use crate::observers::{KeyId, Observers};
use crate::subscriptions::Audience;

/// An expiry is not published if matching it against the patterns would take more than this.
const MAX_NOTIFICATION_WORK: usize = 20_000_000;

/// It lasts for one request, and counts that request's work. Once the request is refused, every
/// charge and every write fails, and whatever the commands do meanwhile is undone.
pub struct Db<'s> {
    keyspace: &'s mut Keyspace,
    changes: &'s mut Changes,
    pub dice: &'s Dice,
    pub interpreter: &'s Interpreter,
    /// That of the request's current command.
    pub annex: Annex<'s>,
    hint: &'s Hint<'s>,
    pub now_ms: i64,
    /// Whether a command has begun that is held to the limit on memory.
    pub may_grow: bool,
    pub has_called_function: bool,
    /// What has been left out of the reply, because it was too long.
    pub omitted_bytes: usize,
    limits: Limits,
    /// The limit on work that it began with.
    given_work: usize,
    /// How long the redo was when the request began.
    redo_start: usize,
    /// What the data took then.
    memory_start: usize,
    draining: Option<Draining>,
    /// The zeros that it has padded strings with, which the redo leaves out.
    padded_bytes: usize,
    work: Cell<usize>,
    /// When to look at the limits next.
    review_at: Cell<usize>,
    refusal: Cell<Option<Refusal>>,
}

impl<'s> Db<'s> {
    #[inline(always)]
    pub fn new(
        keyspace: &'s mut Keyspace,
        changes: &'s mut Changes,
        dice: &'s Dice,
        interpreter: &'s Interpreter,
        hint: &'s Hint<'s>,
        now: WallTime,
        limits: Limits,
    ) -> Self {
        Db {
            redo_start: changes.redo_len(),
            memory_start: keyspace.memory_bytes(),
            draining: None,
            padded_bytes: 0,
            omitted_bytes: 0,
            hint: hint.for_seed(keyspace.table().seed()),
            keyspace,
            changes,
            dice,
            interpreter,
            annex: Annex::default(),
            now_ms: now.0.try_into().unwrap_or(i64::MAX),
            may_grow: false,
            has_called_function: false,
            limits,
            given_work: limits.work,
            work: Cell::new(0),
            review_at: Cell::new(REVIEW_EVERY.min(limits.work)),
            refusal: Cell::new(None),
        }
    }

    #[inline]
    pub fn finish(self, written_bytes: usize) -> Execution {
        let reply_bytes = written_bytes + self.omitted_bytes;
        // A block or a table can grow by far more than was written to it.
        let grown_bytes = self.keyspace.memory_bytes().saturating_sub(self.memory_start);
        let (work, padded_bytes) = (self.work.get().max(grown_bytes), self.padded_bytes);
        Execution {
            work,
            reply_bytes,
            padded_bytes,
            may_grow: self.may_grow,
            has_called_function: self.has_called_function,
            refusal: self.refusal.get(),
        }
    }

    #[inline(always)]
    pub fn activity(&mut self) -> &mut Activity {
        &mut self.keyspace.activity
    }

    /// Hashes a key, and deletes it if it has expired. Every key that a command uses comes from
    /// here, so no command sees an expired one.
    #[inline(always)]
    pub fn key<'k>(&mut self, name: &'k [u8]) -> Key<'k> {
        let key = match self.hint.key(name) {
            Some(Key { hash, guess, .. }) => Key { name, hash, guess },
            None => self.hash(name),
        };
        if self.alarm_is_due() && !planted("read a key past its deadline") {
            self.delete_if_expired(key);
        }
        key
    }

    /// Like [`key`](Self::key), for one that did not help to choose the shard.
    pub fn key_beside<'k>(&mut self, first: Key, name: &'k [u8]) -> Result<Key<'k>, Fail> {
        if self.database().is_sharded() {
            self.charge(cost::slot(name) + cost::slot(first.name))?;
            if slot_of(name) != slot_of(first.name) {
                return Err(CrossSlot.to_string().into());
            }
        }
        Ok(self.key(name))
    }

    #[inline(never)]
    fn hash<'k>(&self, name: &'k [u8]) -> Key<'k> {
        self.table().key(name)
    }

    /// Hashes a member of a sorted set.
    #[inline(always)]
    pub fn member<'k>(&self, name: &'k [u8]) -> Key<'k> {
        let key = self.hint.member().or_hashing(name, self.table().seed()).key;
        Key { name, hash: key.hash, guess: key.guess }
    }

    #[inline(never)]
    fn delete_if_expired(&mut self, key: Key) {
        if !self.expire_key(key) && !self.is_refused() && !planted("read a field past its deadline")
        {
            _ = self.expire_fields(key, field_expiry::REMOVED_IN_PASSING);
        }
    }

    /// Deletes a key if its own deadline has passed, and says whether it did. Ask before removing any of
    /// its fields for theirs, since a hash that is emptied goes with no event.
    fn expire_key(&mut self, key: Key) -> bool {
        let is_due = self.deadline(key).is_some_and(|deadline| deadline <= self.now_ms);
        if is_due && let Some(later) = self.entry(key).and_then(|it| self.reprieve(it)) {
            _ = self.write(key, Effect::Expire(Some(later)));
            return false;
        }
        if is_due {
            // The key goes even if that is too much work. The next charge then fails too.
            _ = self.write(key, Effect::Delete);
            self.note_expiry(key.name, self.are_expiries_published());
        }
        is_due
    }

    /// Gives the event of every key, since all have expired and are about to be deleted at once.
    pub fn note_expiry_of_all(&mut self) -> Result<(), Refusal> {
        if !self.are_expiries_published() {
            self.changes.note_unpublished_expiry();
            return Ok(());
        }
        let names = self.table().iter().map(|entry| self.copy(entry.key()));
        for name in names.collect::<Result<Vec<_>, _>>()? {
            self.charge(cost::EFFECT)?;
            self.publish_expiry(&name);
        }
        Ok(())
    }

    #[inline]
    pub fn database(&self) -> Database {
        self.keyspace.selected()
    }

    /// Does something in another database.
    #[cold]
    pub fn in_database<R>(&mut self, database: Database, action: impl FnOnce(&mut Self) -> R) -> R {
        let visit = self.changes.enter(self.keyspace, database);
        let result = action(self);
        self.changes.leave(self.keyspace, visit);
        result
    }

    /// The databases that have keys on this shard.
    pub fn used_databases(&self) -> Vec<Database> {
        let used = self.keyspace.databases().filter(|(_, table, _)| table.len() > 0);
        used.map(|(database, ..)| database).filter(|it| !it.is_internal()).collect()
    }

    /// The entries of [`Database::SCRIPTS`], if it has been used.
    pub fn scripts(&self) -> Option<&Table<Entry>> {
        self.keyspace.databases().find(|it| it.0 == Database::SCRIPTS).map(|(_, table, _)| table)
    }

    /// Whether a database has this key, expired or not. Unlike a visit, this sets up no unused database.
    pub fn has_entry_in(&self, database: Database, name: &[u8]) -> bool {
        let found = self.keyspace.databases().find(|it| it.0 == database);
        found.is_some_and(|(_, table, _)| table.get(table.key(name)).is_some())
    }

    pub fn observers(&mut self) -> &mut Observers {
        &mut self.keyspace.observers
    }

    /// A numbered database that has an alarm to ring.
    pub fn due_database(&self) -> Option<Database> {
        let mut others = self.keyspace.databases().skip(1);
        others.find(|(.., timers)| self.must_ring(timers)).map(|it| it.0)
    }

    fn must_ring(&self, timers: &Timers) -> bool {
        timers.first().is_some_and(|(alarm, _)| alarm <= self.now_ms)
    }

    /// The observers, and what they call this key. It is deleted first if it has expired.
    pub fn observe(&mut self, name: &[u8]) -> (&mut Observers, KeyId) {
        let key = self.key(name);
        let id = self.keyspace.id_of(key);
        (&mut self.keyspace.observers, id)
    }

    /// As [`Keyspace::review_promises`].
    #[inline(always)]
    pub fn review_promises(&mut self) -> bool {
        self.keyspace.review_promises()
    }

    pub fn audience(&self) -> &Audience {
        self.changes.audience()
    }

    /// Returns how many subscribers the message has at the gateway that sent it.
    pub fn publish(&mut self, mut message: Message) -> Result<usize, Refusal> {
        let (publisher, charge) = (self.changes.publisher, |work| self.charge(work));
        let count = self.audience().get().publish(publisher, &mut message, charge)?;
        self.changes.publish(message);
        self.charge(cost::WRITE).map(|()| count)
    }

    fn are_expiries_published(&self) -> bool {
        !self.database().is_internal() && self.audience().get().wants_notifications()
    }

    fn note_expiry(&mut self, name: &[u8], is_published: bool) {
        if is_published {
            self.publish_expiry(name)
        } else if !self.database().is_internal() {
            self.changes.note_unpublished_expiry()
        }
    }

    /// The key has gone whatever this costs, so only the next charge can be refused.
    #[cold]
    fn publish_expiry(&mut self, name: &[u8]) {
        for mut message in Message::of_expiry(self.database(), name) {
            let spent = Cell::new(cost::WRITE);
            let charge = |work| {
                spent.set(spent.get() + work);
                if spent.get() <= MAX_NOTIFICATION_WORK { Ok(()) } else { Err(Refusal::Work) }
            };
            if self.audience().get().publish(None, &mut message, charge).is_ok() {
                self.changes.publish(message);
            } else {
                self.changes.note_unpublished_expiry();
            }
            self.count(spent.get());
        }
    }

    /// Every entry, expired or not.
    #[inline]
    pub fn table(&self) -> &Table<Entry> {
        self.keyspace.table()
    }

    /// Every look-up compares the whole name, and pays for that. If it is too much, the next charge fails.
    #[inline(always)]
    pub fn entry(&self, key: Key) -> Option<&Entry> {
        self.count(cost::long_name(key.name));
        self.table().get(key)
    }

    /// Fails at once, so that a loop which only reads is stopped too.
    #[inline(always)]
    fn paid_entry(&self, key: Key) -> Result<Option<&Entry>, Refusal> {
        self.charge(cost::long_name(key.name)).map(|()| self.table().get(key))
    }

    pub fn exists(&self, key: Key) -> bool {
        self.entry(key).is_some()
    }

    pub fn deadline(&self, key: Key) -> Option<Deadline> {
        self.entry(key)?.deadline()
    }

    /// Looks a key up once, for a command that reads it and then makes one change.
    #[inline(always)]
    pub fn hold<'k>(&mut self, name: &'k [u8]) -> Held<'_, 's, 'k> {
        let key = self.key(name);
        Held { at: self.keyspace.locate(key), db: self }
    }

    #[inline(always)]
    pub fn string(&self, key: Key) -> Result<Option<Scalar<'_>>, Fail> {
        Ok(self.string_and_deadline(key)?.0)
    }

    #[inline(always)]
    pub fn string_and_deadline(&self, key: Key) -> Result<StringAndDeadline<'_>, Fail> {
        as_string(self.paid_entry(key)?)
    }

    /// A hash or a set. A missing key reads as an empty one.
    #[inline(always)]
    pub fn fields(&self, key: Key, kind: Kind) -> Result<Fields<'_>, Fail> {
        as_fields(self.paid_entry(key)?, kind)
    }

    pub fn list(&self, key: Key) -> Result<Option<&List>, Fail> {
        match self.paid_entry(key)?.map(Entry::collection) {
            None => Ok(None),
            Some(Some(Collection::List(list))) => Ok(Some(list)),
            Some(_) => Err(WRONG_TYPE),
        }
    }

    #[inline(always)]
    pub fn zset(&self, key: Key) -> Result<Option<&Zset>, Fail> {
        as_zset(self.paid_entry(key)?)
    }

    /// Makes a change, and then pays for it. After a command's first, nothing may fail but by a
    /// refusal.
    #[inline(never)]
    pub fn write(&mut self, key: Key, effect: Effect) -> Result<(), Refusal> {
        self.write_inline(key, effect)
    }

    /// [`write`](Self::write) for the busiest commands, compiled for the effect at hand.
    #[inline(always)]
    pub fn write_inline(&mut self, key: Key, effect: Effect) -> Result<(), Refusal> {
        self.make(self.keyspace.locate(key), effect)
    }

    #[inline(always)]
    fn make(&mut self, at: Located, effect: Effect) -> Result<(), Refusal> {
        if let Effect::Score(member, Some(_)) = effect {
            self.cancel_lent_member(at.key, member)?;
        }
        let extra = match (effect, at.place) {
            (Effect::Score(..) | Effect::Cell(..) | Effect::Put(_, Some(_)), _) => cost::REORDER,
            (Effect::Delete, Some(place)) if self.table().item(place).timer().is_some() => {
                2 * cost::REORDER
            }
            (Effect::Expire(deadline), Some(place)) => {
                self.change_loans(at.key, effect)?;
                self.charge(cost::reading(self.table().item(place).bytes_moved_for(deadline)))?;
                cost::REORDER
            }
            _ => 0,
        };
        let at = Located { member: self.hint.member(), ..at };
        // What an undo or a replay has left there is not this request's.
        self.keyspace.unpaid_work = 0;
        let bytes = self.changes.make(self.keyspace, at, effect);
        let extra = extra + self.keyspace.unpaid_work;
        self.count(cost::EFFECT + extra + cost::reading(2 * at.key.name.len()) + bytes);
        self.charge(0)
    }

    /// Returns whether there was a key to delete. Its size does not matter: the value is moved to
    /// the undo, and freed by another thread.
    pub fn delete(&mut self, key: Key) -> Result<bool, Refusal> {
        self.change_loans(key, Effect::Delete)?;
        let exists = self.exists(key);
        if exists {
            self.write(key, Effect::Delete)?;
        }
        Ok(exists)
    }

    /// Empties a key that is to hold a result. If that was made from the key itself, its loans stay.
    pub fn make_way(&mut self, key: Key, is_source: bool) -> Result<(), Refusal> {
        if !is_source {
            return self.delete(key).map(drop);
        }
        self.change_loans(key, Effect::Expire(None))?;
        if self.exists(key) { self.write(key, Effect::Delete) } else { Ok(()) }
    }

    /// Gives a value another name, in place of any key that has it.
    pub fn rename(&mut self, from: Key, to: Key) -> Result<(), Refusal> {
        self.delete(to)?;
        self.rename_loans(from, to)?;
        let copied = self.entry(from).filter(|it| it.collection().is_none());
        self.charge(2 * cost::REORDER + to.name.len() + copied.map_or(0, Entry::memory_bytes))?;
        self.write(from, Effect::Rename(to.name))
    }

    /// Makes an absent key a hash, set, list or stream of these cells, faster than writing each would.
    pub fn fill<'e>(
        &mut self,
        key: Key,
        kind: Kind,
        cells: impl Iterator<Item = Effect<'e>>,
    ) -> Result<(), Refusal> {
        let mut cells = cells.peekable();
        if cells.peek().is_some() {
            self.write(key, Effect::Open(kind))?;
        }
        let extra = if kind == Kind::Stream { cost::REORDER } else { 0 };
        let at = self.keyspace.locate(key);
        cells.try_for_each(|cell| {
            self.keyspace.unpaid_work = 0;
            let bytes = self.changes.add_cell(self.keyspace, at, cell);
            self.charge(cost::EFFECT + extra + self.keyspace.unpaid_work + 3 * bytes)
        })
    }

    /// Makes an absent key a sorted set of these members, which are in order. That takes a fraction of
    /// the time that adding each would.
    pub fn fill_zset(&mut self, key: Key, items: Vec<Scored>) -> Result<(), Refusal> {
        if items.is_empty() {
            return Ok(());
        }
        let name_bytes: usize = items.iter().map(|it| it.member.as_bytes().len()).sum();
        self.charge(cost::WRITE + items.len() * cost::FILL + 2 * name_bytes)?;
        if self.may_grow {
            self.expect_growth(items.len() * size_of::<Scored>())?;
        }
        items.iter().try_for_each(|item| self.cancel_lent_member(key, item.member.as_bytes()))?;
        let logged_bytes = self.changes.fill_zset(self.keyspace, key, items);
        self.charge(logged_bytes.saturating_sub(name_bytes) + 2 * key.name.len())
    }

    /// Every command that removes cells ends with this, for an empty collection is no key.
    pub fn delete_if_empty(&mut self, key: Key) -> Result<(), Refusal> {
        let empty = self.entry(key).is_some_and(|entry| match entry.value() {
            Value::String(_) => false,
            Value::Packed(_, packed) => packed.len() == 0,
            Value::Boxed(collection) => collection.len() == 0,
        });
        if empty { self.write(key, Effect::Delete) } else { Ok(()) }
    }

    /// Has `fill` make a collection anew, with the same deadline. That is the cheap way to remove most
    /// of a large one: see [`is_mostly_removed`].
    pub fn rebuild(
        &mut self,
        key: Key,
        fill: impl FnOnce(&mut Self) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        let deadline = self.deadline(key);
        self.write(key, Effect::Delete)?;
        fill(self)?;
        let deadline = deadline.filter(|_| self.exists(key));
        deadline.map_or(Ok(()), |at| self.write(key, Effect::Expire(Some(at))))
    }

    /// Gives a key that exists a deadline, or deletes it if that has passed.
    pub fn expire_at(&mut self, key: Key, deadline: Deadline) -> Result<(), Refusal> {
        let passed = deadline <= self.now_ms;
        if passed {
            return self.delete(key).map(drop);
        }
        self.within_memory(|db| db.write(key, Effect::Expire(Some(deadline))))?;
        self.end_lifetime(key)
    }

    #[inline(always)]
    pub fn alarm_is_due(&self) -> bool {
        self.must_ring(self.keyspace.timers())
    }

    /// Deals with up to `most` alarms that are due: deletes the key, or sets the alarm again.
    /// Then it removes as many fields. It stops early at the limit on work.
    pub fn ring_alarms(&mut self, most: usize) {
        let due = self.keyspace.timers().iter().take_while(|&(alarm, _)| alarm <= self.now_ms);
        let due: Vec<_> = due.take(most).collect();
        due.iter().for_each(|&(_, hash)| self.table().prefetch_bucket(hash));
        due.iter().for_each(|&(_, hash)| self.table().prefetch_item(hash));
        let (mut name, are_published) = (Vec::new(), self.are_expiries_published());
        for (alarm, hash) in due {
            let (place, entry) = self.table().ringing(alarm, hash);
            let work = cost::EFFECT + entry.key().len();
            if entry.deadline() > Some(self.now_ms) {
                self.keyspace.reset_alarm(hash, place);
            } else if self.reprieve(entry).is_some() {
                entry.key().clone_into(&mut name);
                self.expire_key(Key::hashed(&name, hash));
            } else {
                entry.key().clone_into(&mut name);
                let mut unlogged =
                    planted("expire a key without logging it").then(Changes::default);
                let changes = unlogged.as_mut().unwrap_or(self.changes);
                let (key, member) = (Key::hashed(&name, hash), &MemberKey::NONE);
                let at = Located { key, place: Some(place), member };
                changes.make(self.keyspace, at, Effect::Delete);
                self.note_expiry(&name, are_published);
            }
            if self.charge(work).is_err() {
                return;
            }
        }
        self.ring_field_alarms(most);
    }
}

/// Whether to [`rebuild`](Db::rebuild) a collection of `len` cells, rather than remove so many.
pub fn is_mostly_removed(removed: usize, len: usize) -> bool {
    const MANY: usize = if cfg!(test) { 3 } else { 4096 };
    removed >= MANY && removed > 2 * (len - removed)
}

type StringAndDeadline<'a> = (Option<Scalar<'a>>, Option<Deadline>);

/// One key of a [`Db`], which nothing else can change meanwhile.
pub struct Held<'d, 's, 'k> {
    db: &'d mut Db<'s>,
    at: Located<'k>,
}

impl Held<'_, '_, '_> {
    #[inline(always)]
    pub fn db(&self) -> &Db<'_> {
        self.db
    }

    #[inline(always)]
    fn entry(&self) -> Option<&Entry> {
        Some(self.db.table().item(self.at.place?))
    }

    #[inline(always)]
    pub fn string_and_deadline(&self) -> Result<StringAndDeadline<'_>, Fail> {
        as_string(self.entry())
    }

    #[inline(always)]
    pub fn fields(&self, kind: Kind) -> Result<Fields<'_>, Fail> {
        as_fields(self.entry(), kind)
    }

    #[inline(always)]
    pub fn zset(&self) -> Result<Option<&Zset>, Fail> {
        as_zset(self.entry())
    }

    #[inline(always)]
    pub fn write(self, effect: Effect) -> Result<(), Refusal> {
        self.db.make(self.at, effect)
    }
}

#[inline(always)]
fn as_string(entry: Option<&Entry>) -> Result<StringAndDeadline<'_>, Fail> {
    let Some(entry) = entry else { return Ok((None, None)) };
    match entry.value() {
        Value::String(value) => Ok((Some(value), entry.deadline())),
        _ => Err(WRONG_TYPE),
    }
}

#[inline(always)]
fn as_fields(entry: Option<&Entry>, kind: Kind) -> Result<Fields<'_>, Fail> {
    match entry.map(Entry::value) {
        None => Ok(Fields::Small(Packed::EMPTY)),
        Some(Value::Packed(found, packed)) if found == kind => Ok(Fields::Small(packed)),
        Some(Value::Boxed(Collection::Fields(found, fields))) if *found == kind => {
            Ok(Fields::Large(fields))
        }
        Some(_) => Err(WRONG_TYPE),
    }
}

#[inline(always)]
fn as_zset(entry: Option<&Entry>) -> Result<Option<&Zset>, Fail> {
    match entry.map(Entry::collection) {
        None => Ok(None),
        Some(Some(Collection::Zset(zset))) => Ok(Some(zset)),
        Some(_) => Err(WRONG_TYPE),
    }
}
