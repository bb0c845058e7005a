//! The store as a command sees it: typed reads, and writes that can only be effects.

use std::cell::Cell;

use tidemark_dpr::WallTime;
use tidemark_dpr::probe::planted;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::changes::Changes;
use crate::commands::{Fail, WRONG_TYPE};
use crate::data::{
    Collection, Deadline, Entry, Fields, Key, Kind, List, Packed, Scalar, Table, Value, Zset,
};
use crate::effect::Effect;
use crate::keyspace::{Keyspace, Located};

/// The randomness of commands such as `SPOP`. Only their outcomes are logged.
pub struct Dice {
    seed: u64,
    rolls: Cell<u64>,
}

impl Dice {
    pub fn new(seed: u64) -> Self {
        Dice { seed, rolls: Cell::new(0) }
    }

    pub fn roll(&self) -> u64 {
        xxh3_64_with_seed(&self.rolls.replace(self.rolls.get() + 1).to_le_bytes(), !self.seed)
    }
}

/// The most that one operation may copy from key to key. Its worker does nothing else meanwhile.
const MAX_COPIED_BYTES: usize = 128 << 20;

/// It lasts for one operation: a command, or a transaction.
pub struct Db<'s> {
    keyspace: &'s mut Keyspace,
    changes: &'s mut Changes,
    pub dice: &'s Dice,
    pub now_ms: i64,
    copied_bytes: usize,
}

impl<'s> Db<'s> {
    #[inline]
    pub fn new(
        keyspace: &'s mut Keyspace,
        changes: &'s mut Changes,
        dice: &'s Dice,
        now: WallTime,
    ) -> Self {
        let now_ms = now.0.try_into().unwrap_or(i64::MAX);
        Db { keyspace, changes, dice, now_ms, copied_bytes: 0 }
    }

    /// Hashes a key, and deletes it if it has expired. Every key that a command uses comes from
    /// here, so no command sees an expired one.
    #[inline(always)]
    pub fn key<'k>(&mut self, name: &'k [u8]) -> Key<'k> {
        let key = self.table().key(name);
        if self.alarm_is_due() && !planted("read a key past its deadline") {
            self.delete_if_expired(key);
        }
        key
    }

    #[inline(never)]
    fn delete_if_expired(&mut self, key: Key) {
        if self.deadline(key).is_some_and(|deadline| deadline <= self.now_ms) {
            self.write(key, Effect::Delete);
        }
    }

    /// Every entry, expired or not.
    #[inline]
    pub fn table(&self) -> &Table<Entry> {
        self.keyspace.table()
    }

    #[inline(always)]
    pub fn entry(&self, key: Key) -> Option<&Entry> {
        self.table().get(key)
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
        as_string(self.entry(key))
    }

    /// A hash or a set. A missing key reads as an empty one.
    #[inline(always)]
    pub fn fields(&self, key: Key, kind: Kind) -> Result<Fields<'_>, Fail> {
        as_fields(self.entry(key), kind)
    }

    pub fn list(&self, key: Key) -> Result<Option<&List>, Fail> {
        match self.entry(key).map(Entry::collection) {
            None => Ok(None),
            Some(Some(Collection::List(list))) => Ok(Some(list)),
            Some(_) => Err(WRONG_TYPE),
        }
    }

    #[inline]
    pub fn zset(&self, key: Key) -> Result<Option<&Zset>, Fail> {
        as_zset(self.entry(key))
    }

    /// Asks leave to copy so much. A short command could otherwise log any amount.
    pub fn may_copy(&mut self, bytes: usize) -> Result<(), Fail> {
        if self.copied_bytes + bytes > MAX_COPIED_BYTES {
            let most = MAX_COPIED_BYTES >> 20;
            let why = format!("ERR one command or transaction may copy at most {most} MiB");
            return Err(format!("{why}; copy the value a range at a time").into());
        }
        self.copied_bytes += bytes;
        Ok(())
    }

    /// Makes a change. Nothing that can fail may come after a command's first.
    #[inline(never)]
    pub fn write(&mut self, key: Key, effect: Effect) {
        self.write_inline(key, effect);
    }

    /// [`write`](Self::write) for the busiest commands, compiled for the effect at hand.
    #[inline(always)]
    pub fn write_inline(&mut self, key: Key, effect: Effect) {
        let at = self.keyspace.locate(key);
        self.changes.make(self.keyspace, at, effect);
    }

    /// Returns whether there was a key to delete.
    pub fn delete(&mut self, key: Key) -> bool {
        let exists = self.exists(key);
        if exists {
            self.write(key, Effect::Delete);
        }
        exists
    }

    /// Every command that removes cells ends with this, for an empty collection is no key.
    pub fn delete_if_empty(&mut self, key: Key) {
        let empty = self.entry(key).is_some_and(|entry| match entry.value() {
            Value::String(_) => false,
            Value::Packed(_, packed) => packed.len() == 0,
            Value::Boxed(collection) => collection.len() == 0,
        });
        if empty {
            self.write(key, Effect::Delete);
        }
    }

    /// Gives a key that exists a deadline, or deletes it if that has passed.
    pub fn expire_at(&mut self, key: Key, deadline: Deadline) {
        let passed = deadline <= self.now_ms;
        self.write(key, if passed { Effect::Delete } else { Effect::Expire(Some(deadline)) });
    }

    #[inline]
    pub fn alarm_is_due(&self) -> bool {
        self.keyspace.timers().first().is_some_and(|(alarm, _)| alarm <= self.now_ms)
    }

    /// Deals with up to `most` alarms that are due: deletes the key, or sets the alarm again.
    pub fn ring_alarms(&mut self, most: usize) {
        let due = self.keyspace.timers().iter().take_while(|&(alarm, _)| alarm <= self.now_ms);
        let due: Vec<_> = due.take(most).collect();
        due.iter().for_each(|&(_, hash)| self.table().prefetch_slot(hash));
        due.iter().for_each(|&(_, hash)| self.table().prefetch_item(hash));
        let mut name = Vec::new();
        for (alarm, hash) in due {
            let rings = |entry: &Entry| {
                entry.timer().is_some_and(|timer| timer.alarm == alarm)
                    && self.table().key(entry.key()).hash == hash
            };
            let (place, entry) = self.table().find_by(hash, rings).expect("an alarm has a key");
            if entry.deadline() > Some(self.now_ms) {
                self.keyspace.reset_alarm(hash, place);
            } else {
                entry.key().clone_into(&mut name);
                let mut unlogged =
                    planted("expire a key without logging it").then(Changes::default);
                let changes = unlogged.as_mut().unwrap_or(self.changes);
                let at = Located { key: Key { name: &name, hash }, place: Some(place) };
                changes.make(self.keyspace, at, Effect::Delete);
            }
        }
    }
}

type StringAndDeadline<'a> = (Option<Scalar<'a>>, Option<Deadline>);

/// One key of a [`Db`], which nothing else can change meanwhile.
pub struct Held<'d, 's, 'k> {
    db: &'d mut Db<'s>,
    at: Located<'k>,
}

impl Held<'_, '_, '_> {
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
    pub fn write(self, effect: Effect) {
        self.db.changes.make(self.db.keyspace, self.at, effect);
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
