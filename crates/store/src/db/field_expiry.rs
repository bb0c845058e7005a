//! Removing the fields of hashes once their deadlines have passed.
//!
//! A million fields may expire in one moment, which is too many for one command to remove. So a
//! command that meets a hash removes only a few, and then those that it is about to look at.
//! [`Store::expire`](crate::Store::expire) removes the rest between requests.

use tidemark_command::Args;
use tidemark_dpr::probe::planted;

use super::Db;
use crate::data::{Deadline, FieldTable, Key, Kind};
use crate::effect::Effect;
use crate::limits::{Refusal, cost};

/// How many expired fields any command removes from a key that it names.
pub(super) const REMOVED_IN_PASSING: usize = 256;

impl Db<'_> {
    /// Gives a field that exists a deadline or none, or removes it if that has passed. The caller
    /// must then [`delete_if_empty`](Self::delete_if_empty).
    pub fn expire_field_at(
        &mut self,
        key: Key,
        name: &[u8],
        new: Option<Deadline>,
    ) -> Result<(), Refusal> {
        let old = self.field_table(key).and_then(|fields| fields.deadline(name));
        match (old, new) {
            (_, Some(at)) if at <= self.now_ms => return self.remove_field(key, name),
            _ if old == new => return Ok(()),
            // Asked first: a small hash is unpacked for it, and an undo would not pack it again.
            (None, _) => self.expect_growth(0)?,
            _ => {}
        }
        let unpacked = self.fields(key, Kind::Hash).map_or(0, |fields| fields.searched());
        self.charge(unpacked * cost::WRITE)?;
        self.within_memory(|db| db.write(key, Effect::FieldDeadline(name, new)))
    }

    /// For a command whose next argument is a hash, and which looks only at fields that it names.
    #[inline(always)]
    pub fn expire_named_fields(&mut self, args: &Args) {
        if self.alarm_is_due() {
            let mut names = args.clone();
            self.expire_fields_among(self.hash(names.bytes()), names);
        }
    }

    /// If that is too much work, the next charge fails.
    #[cold]
    pub fn expire_fields_among<'n>(&mut self, key: Key, names: impl Iterator<Item = &'n [u8]>) {
        let Some(fields) = self.overdue(key).filter(|_| !planted("read a field past its deadline"))
        else {
            return;
        };
        let is_expired = |name: &&[u8]| fields.deadline(name).is_some_and(|at| at <= self.now_ms);
        let mut names: Vec<_> = names.filter(is_expired).collect();
        // Each is logged as a removal.
        names.sort_unstable();
        names.dedup();
        _ = self.remove_fields(key, &names);
    }

    /// For a command that looks at the whole hash.
    #[inline(always)]
    pub fn expire_all_fields(&mut self, key: Key) -> Result<(), Refusal> {
        if !self.alarm_is_due() {
            return Ok(());
        }
        let due = self.overdue(key).into_iter().flat_map(|fields| fields.alarms_by(self.now_ms));
        let removal = cost::WRITE + cost::REORDER;
        let count = due.take(self.limits.work / removal + 1).count();
        self.charge(count * cost::SLOT)?;
        self.expect_work(count * removal)?;
        self.expire_fields(key, count).map(drop)
    }

    /// Removes up to `most` fields that have expired, and returns how many.
    pub(super) fn expire_fields(&mut self, key: Key, most: usize) -> Result<usize, Refusal> {
        let Some(fields) = self.overdue(key) else { return Ok(0) };
        let names = fields.expired(self.now_ms).take(most).map(|name| self.copy(name));
        // Those that were paid for go even after a refusal, so that a step of expiry gets on.
        let mut names: Vec<_> = names.map_while(Result::ok).collect();
        if names.is_empty() {
            names.extend(fields.expired(self.now_ms).next().map(<[u8]>::to_vec));
        }
        self.remove_fields(key, &names).map(|()| names.len())
    }

    /// Removes up to `most` expired fields, from whichever hashes have them.
    pub(super) fn ring_field_alarms(&mut self, mut most: usize) {
        while let Some((alarm, hash)) = { self.keyspace.timers().hashes().next() }
            && alarm <= self.now_ms
            && most > 0
        {
            let found = self.table().find_by(hash, |entry| {
                entry.field_alarm() == Some(alarm) && self.table().key(entry.key()).hash == hash
            });
            let name = found.expect("an alarm has a key").1.key().to_vec();
            match self.expire_fields(Key::hashed(&name, hash), most) {
                Ok(removed @ 1..) => most -= removed,
                _ => return,
            }
        }
    }

    fn remove_fields(&mut self, key: Key, names: &[impl AsRef<[u8]>]) -> Result<(), Refusal> {
        if self.expire_key(key) {
            return Ok(());
        }
        let removed = names.iter().try_for_each(|name| self.remove_field(key, name.as_ref()));
        // Even after a refusal, since a step of expiry is not undone.
        self.delete_if_empty(key).and(removed)
    }

    fn remove_field(&mut self, key: Key, name: &[u8]) -> Result<(), Refusal> {
        self.write(key, Effect::Field(Kind::Hash, name, None))
    }

    fn field_table(&self, key: Key) -> Option<&FieldTable> {
        self.entry(key)?.field_table()
    }

    /// The hash, if it has a field that has expired.
    fn overdue(&self, key: Key) -> Option<&FieldTable> {
        self.field_table(key).filter(|it| it.first_alarm().is_some_and(|at| at <= self.now_ms))
    }
}
