//! Holding a request to its limits on work, memory and log.
//!
//! A command pays as it goes. A charge is usually one addition and one comparison, since the limits
//! are looked at only now and then.

use tidemark_command::Command;
use tidemark_dpr::{WallTime, long_turn};

use super::Db;
use crate::data::Key;
use crate::limits::{MAX_WORK, Refusal, cost};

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
        if !self.keyspace.observers.holds.is_empty()
            && self.limits.keeps_holds
            && command.is_write()
        {
            let (seed, now) = (self.table().seed(), WallTime(self.now_ms as u64));
            if !self.keyspace.observers.holds.admits(command, seed, now) {
                self.refuse(Refusal::Held);
            }
        }
    }

    /// Fails if the data may not grow by this much.
    pub fn expect_growth(&self, bytes: usize) -> Result<(), Refusal> {
        if self.has_room_for(bytes) { Ok(()) } else { Err(self.refuse(Refusal::Memory)) }
    }

    /// For a command that is let in at the limits of memory and disk, since it may only remove data,
    /// and that turns out to add some. It is then held to them as if it had said so.
    pub fn begin_growth(&mut self) -> Result<(), Refusal> {
        self.may_grow = true;
        if self.limits.allows_growth {
            self.expect_growth(0)
        } else {
            Err(self.refuse(Refusal::Memory))
        }
    }

    /// How large its shard may become, if no other grows.
    pub fn max_memory_bytes(&self) -> usize {
        self.limits.memory_bytes
    }

    pub fn has_room_for(&self, bytes: usize) -> bool {
        self.keyspace.memory_bytes() + bytes <= self.limits.memory_bytes
    }

    /// Makes a change that is allowed at the memory limit, but that can add bytes on balance, as a
    /// deadline or a longer name does. If it has, it is held to the limit like any other.
    pub fn within_memory<T, E: From<Refusal>>(
        &mut self,
        change: impl FnOnce(&mut Self) -> Result<T, E>,
    ) -> Result<T, E> {
        let before = self.keyspace.memory_bytes();
        let result = change(self)?;
        if self.keyspace.memory_bytes() > before {
            self.expect_growth(0)?;
        }
        Ok(result)
    }

    /// Pays for zeros that a string is about to be padded with. They take no room in the log, and
    /// must be written again whenever it is replayed.
    pub fn charge_padding(&mut self, bytes: usize) -> Result<(), Refusal> {
        if bytes >= REVIEW_EVERY {
            self.expect_growth(bytes)?;
        }
        self.padded_bytes += bytes;
        self.changes.weigh(bytes / cost::EFFECT);
        self.charge(bytes)
    }

    /// A copy that outlives the next write.
    #[inline]
    pub fn copy(&self, bytes: &[u8]) -> Result<Vec<u8>, Refusal> {
        self.charge(cost::VISIT + bytes.len())?;
        Ok(bytes.to_vec())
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
        self.expect_growth(0)?;
        // What it has written and then deleted is in the undo, and takes memory all the same.
        let written = self.changes.redo_len() - self.redo_start + self.padded_bytes;
        let is_too_much = written > self.limits.memory_bytes.max(ALWAYS_WRITABLE_BYTES);
        if is_too_much { Err(self.refuse(Refusal::Work)) } else { Ok(()) }
    }
}
