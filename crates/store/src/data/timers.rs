//! Which keys to look at next for expiry: exactly one alarm for each key that has a deadline.
//!
//! An alarm may be earlier than its key's deadline. Pushing a deadline back, as every write of a
//! session key does, leaves the alarm alone and costs nothing. When an alarm rings too early it is
//! set again, so a key costs the index one update for each time-to-live, not one for each write.
//!
//! A hash whose fields have deadlines keeps alarms of its own for them, and is listed here by the
//! earliest.

use std::collections::{BTreeMap, BTreeSet};

use super::{Entry, Place, Table};

/// Milliseconds since the Unix epoch. A key is gone from this moment on.
pub type Deadline = i64;

const ALARM_BYTES: usize = 32;

/// What an expiring entry carries.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Timer {
    pub deadline: Deadline,
    pub alarm: i64,
}

impl Timer {
    #[inline]
    pub fn to_bytes(self) -> [u8; 16] {
        (i128::from(self.deadline) << 64 | i128::from(self.alarm as u64)).to_ne_bytes()
    }

    #[inline]
    pub fn from_bytes(bytes: &[u8; 16]) -> Self {
        let both = i128::from_ne_bytes(*bytes);
        Timer { deadline: (both >> 64) as i64, alarm: both as i64 }
    }
}

impl Table<Entry> {
    /// The key or the field that an alarm is for.
    pub fn ringing(&self, alarm: i64, hash: u64) -> (Place, &Entry) {
        let rings = |entry: &Entry| {
            entry.timer().is_some_and(|timer| timer.alarm == alarm)
                && self.key(entry.key()).hash == hash
        };
        self.find_by(hash, rings).expect("an alarm has an entry")
    }
}

#[derive(Default)]
pub struct Timers {
    /// When, and the hash of the key.
    alarms: BTreeSet<(i64, u64)>,
    /// The same for hashes, with a count in case two keys share all 64 bits of a hash.
    hashes: BTreeMap<(i64, u64), u32>,
    first: Option<(i64, u64)>,
}

impl Timers {
    /// The earliest alarm and its key's hash. No key or field expires before it.
    #[inline]
    pub fn first(&self) -> Option<(i64, u64)> {
        self.first
    }

    pub fn count(&self) -> usize {
        self.alarms.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (i64, u64)> {
        self.alarms.iter().copied()
    }

    /// The timer for a key that had `old` and now has `deadline`.
    #[inline]
    pub fn change(
        &mut self,
        hash: u64,
        old: Option<Timer>,
        new: Option<Deadline>,
    ) -> Option<Timer> {
        match (old, new) {
            (None, None) => None,
            (Some(Timer { alarm, .. }), Some(deadline)) if alarm <= deadline => {
                Some(Timer { deadline, alarm })
            }
            _ => self.reset(hash, old, new),
        }
    }

    /// Like `change`, but always moves the alarm to the deadline.
    pub fn reset(&mut self, hash: u64, old: Option<Timer>, new: Option<Deadline>) -> Option<Timer> {
        if let Some(old) = old {
            self.alarms.remove(&(old.alarm, hash));
        }
        let timer = new.map(|deadline| {
            // Should two keys share all 64 bits of a hash, each still gets an alarm of its own.
            let mut alarm = deadline;
            while !self.alarms.insert((alarm, hash)) {
                alarm -= 1;
            }
            Timer { deadline, alarm }
        });
        self.find_first();
        timer
    }

    /// For each hash, the earliest alarm among its fields, in order.
    pub fn hashes(&self) -> impl Iterator<Item = (i64, u64)> {
        self.hashes.keys().copied()
    }

    /// Notes that the earliest alarm among a hash's fields has changed.
    #[cold]
    pub fn move_hash(&mut self, hash: u64, old: Option<i64>, new: Option<i64>) {
        if let Some(new) = new {
            *self.hashes.entry((new, hash)).or_default() += 1;
        }
        if let Some(old) = old
            && let count @ 2.. = self.hashes.remove(&(old, hash)).expect("it was listed")
        {
            self.hashes.insert((old, hash), count - 1);
        }
        self.find_first();
    }

    /// Adds the alarms of keys with other hashes.
    pub fn absorb(&mut self, mut other: Timers) {
        self.alarms.append(&mut other.alarms);
        self.hashes.append(&mut other.hashes);
        self.find_first();
    }

    fn find_first(&mut self) {
        let of_fields = self.hashes().next();
        self.first = self.alarms.first().copied().into_iter().chain(of_fields).min();
    }

    pub fn memory_bytes(&self) -> usize {
        (self.alarms.len() + self.hashes.len()) * ALARM_BYTES
    }
}
