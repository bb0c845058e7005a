//! Holding a request to its limits on work and log.
//!
//! A command pays as it goes. A charge is usually one addition and one comparison, since the limits
//! are looked at only now and then.

use tidemark_command::Command;
use tidemark_command::args::{Decimal, float_work, parse_float};
use tidemark_dpr::{WallTime, long_turn};

use super::Db;
use crate::data::{Key, Text};
use crate::limits::{CLEAN_UP_WORK, MAX_WORK, Refusal, cost};

/// The limits are looked at after this much work, which also takes about as many bytes at most.
pub(super) const REVIEW_EVERY: usize = if cfg!(test) { 500 } else { 64 << 10 };
/// A request may write as much in all as its store may hold, or this if that is more.
const ALWAYS_WRITABLE_BYTES: usize = if cfg!(test) { 100_000 } else { 32 << 20 };

impl Db<'_> {
    #[inline]
    pub fn is_refused(&self) -> bool {
        self.refusal.get().is_some()
    }

    /// So far.
    pub fn work(&self) -> usize {
        self.work.get()
    }

    /// Counts work, and fails if the request may not go on.
    #[inline(always)]
    pub fn charge(&self, work: usize) -> Result<(), Refusal> {
        let total = self.work.get().saturating_add(work);
        if total >= self.review_at.get() {
            return self.review(total);
        }
        self.work.set(total);
        Ok(())
    }

    /// [`charge`](Self::charge), for a sorted set to call before it orders tied members.
    #[inline(always)]
    pub fn payer(&self) -> impl Fn(usize) -> bool {
        |work| self.charge(work).is_ok()
    }

    /// Counts work that is done, and is no reason to refuse the request unless more follows.
    #[inline(always)]
    pub fn count(&self, work: usize) {
        self.work.set(self.work.get() + work);
    }

    /// Raises the limit on work for a script that has deleted so many keys. A request that was given
    /// less than the most is run again if it needs more.
    pub fn credit_clean_up(&mut self, keys: usize) {
        if (MAX_WORK..2 * MAX_WORK).contains(&self.limits.work) {
            self.limits.work = (self.limits.work + keys * CLEAN_UP_WORK).min(2 * MAX_WORK);
        }
    }

    /// Fails if a script's time is worth more than the request was given.
    pub fn check_timed_work(&self, total: usize) -> Result<(), Refusal> {
        if total > self.given_work { Err(self.refuse(Refusal::Work)) } else { Ok(()) }
    }

    /// Fails if the request could not pay for this, which it will be charged as it goes.
    pub fn expect_work(&self, work: usize) -> Result<(), Refusal> {
        let is_too_much = self.work.get().saturating_add(work) > self.limits.work;
        if is_too_much { Err(self.refuse(Refusal::Work)) } else { Ok(()) }
    }

    /// Whether to remove so many elements one by one, and not log `kept_bytes` to [rebuild](Self::rebuild)
    /// their list. That is more work, so it is only for disks that are short of room, and only if a
    /// request may do that much.
    pub fn must_spare_log(
        &self,
        key: Key,
        removed: usize,
        kept_bytes: impl FnOnce() -> usize,
        removed_bytes: impl FnOnce() -> usize,
    ) -> bool {
        /// An opcode and an index.
        const REMOVAL_BYTES: usize = 4;
        let logged = self.changes.redo_len() - self.redo_start;
        let room = self.limits.log_bytes.saturating_sub(logged);
        // The redo and the undo each name the key once, and the undo takes a copy of each element.
        let name_bytes = key.name.len();
        let work = self.work.get()
            + 3 * name_bytes
            + removed * (cost::WRITE + cost::reading(2 * name_bytes));
        work < MAX_WORK
            && kept_bytes() > room.max(removed * REMOVAL_BYTES)
            && work + removed_bytes() < MAX_WORK
    }

    /// Refuses the request if this command must wait for a chain.
    #[inline(always)]
    pub fn respect_holds(&mut self, command: Command) {
        let (holds, now) = (&mut self.keyspace.observers.holds, WallTime(self.now_ms as u64));
        if !holds.is_empty()
            && self.limits.keeps_holds
            && (holds.are_exclusive() || command.is_write() && !holds.admits(command, now))
        {
            self.refuse(Refusal::Held);
        }
        let names = &self.keyspace.observers.holds.names;
        if !names.is_empty()
            && self.limits.keeps_holds
            && names.has_key_of(command, self.database())
        {
            self.refuse(Refusal::Held);
        }
    }

    /// The same for a change to a key that the command does not name.
    pub fn respect_holds_on(&mut self, name: &[u8]) -> Result<(), Refusal> {
        let (holds, now) = (&mut self.keyspace.observers.holds, WallTime(self.now_ms as u64));
        let is_free =
            holds.is_empty() || !self.limits.keeps_holds || holds.admits_change_of(name, now);
        if is_free { Ok(()) } else { Err(self.refuse(Refusal::Held)) }
    }

    /// Pays for zeros that a string is about to be padded with. They take no room in the log, and
    /// must be written again whenever it is replayed.
    pub fn charge_padding(&mut self, bytes: usize) -> Result<(), Refusal> {
        if bytes >= REVIEW_EVERY {
            self.expect_growth(bytes)?;
        }
        self.padded_bytes += bytes;
        self.charge(bytes)
    }

    pub(super) fn written_bytes(&self) -> usize {
        self.changes.redo_len() - self.redo_start + self.padded_bytes
    }

    /// A copy that outlives the next write.
    #[inline]
    pub fn copy(&self, bytes: &[u8]) -> Result<Vec<u8>, Refusal> {
        self.charge(cost::VISIT + bytes.len())?;
        Ok(bytes.to_vec())
    }

    /// The same, which allocates nothing for a short one.
    #[inline]
    pub fn copy_text(&self, bytes: &[u8]) -> Result<Text, Refusal> {
        self.charge(cost::VISIT + bytes.len())?;
        Ok(Text::new(bytes))
    }

    #[inline(always)]
    pub fn float(&self, text: &[u8]) -> Result<Option<f64>, Refusal> {
        self.charge(float_work(text)).map(|()| parse_float(text))
    }

    pub fn decimal(&self, text: &[u8]) -> Result<Option<Decimal>, Refusal> {
        self.charge(Decimal::work(text)).map(|()| Decimal::parse(text))
    }

    /// Returns the first reason that the request was refused for.
    #[cold]
    pub fn refuse(&self, refusal: Refusal) -> Refusal {
        let first = self.refusal.get().unwrap_or(refusal);
        self.refusal.set(Some(first));
        self.review_at.set(0);
        first
    }

    #[cold]
    fn review(&self, total: usize) -> Result<(), Refusal> {
        if self.is_refused() || total > self.limits.work {
            return Err(self.refuse(Refusal::Work));
        }
        long_turn::expect(total.saturating_sub(self.review_at.get()).saturating_add(REVIEW_EVERY));
        self.work.set(total);
        self.review_at.set(total.saturating_add(REVIEW_EVERY).min(self.limits.work));
        if !self.may_grow {
            return Ok(());
        }
        self.check_growth()?;
        // What it has written and then deleted is in the undo, and takes memory all the same.
        let is_too_much =
            self.written_bytes() > self.limits.memory_bytes.max(ALWAYS_WRITABLE_BYTES);
        if is_too_much { Err(self.refuse(Refusal::Work)) } else { Ok(()) }
    }
}
