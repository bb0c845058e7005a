//! Which keys to look at next for expiry: exactly one alarm for each key that has a deadline.
//!
//! An alarm may be earlier than its key's deadline. Pushing a deadline back, as every write of a
//! session key does, leaves the alarm alone and costs nothing. When an alarm rings too early it is
//! set again, so a key costs the index one update for each time-to-live, not one for each write.

use std::collections::BTreeSet;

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

#[derive(Default)]
pub struct Timers {
    /// When, and the hash of the key.
    alarms: BTreeSet<(i64, u64)>,
    first: Option<(i64, u64)>,
}

impl Timers {
    /// The earliest alarm and its key's hash. No key expires before it.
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
        self.first = self.alarms.first().copied();
        timer
    }

    pub fn memory_bytes(&self) -> usize {
        self.alarms.len() * ALARM_BYTES
    }
}
