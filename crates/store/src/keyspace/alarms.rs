//! The alarms that may ring: all but those of keys whose [clocks a chain has stopped](crate::holds).

use super::Keyspace;
use crate::data::{Entry, Table, Timers};

impl Keyspace {
    /// Each alarm is a time, and the hash of one of the table's keys.
    pub fn free_alarms(
        &self,
        table: &Table<Entry>,
        alarms: impl Iterator<Item = (i64, u64)>,
    ) -> impl Iterator<Item = (i64, u64)> {
        let holds = &self.observers.holds;
        let is_stopped = move |hash| {
            let found = table.find_by(hash, |entry| table.key(entry.key()).hash == hash);
            found.is_some_and(|(_, entry)| holds.stopped_at(entry.key()).is_some())
        };
        let stops_clocks = holds.stops_clocks();
        alarms.filter(move |&(_, hash)| !(stops_clocks && is_stopped(hash)))
    }

    /// Of a key or of a field.
    #[inline]
    pub fn first_free_alarm(&self, table: &Table<Entry>, timers: &Timers) -> Option<i64> {
        let (first, _) = timers.first()?;
        if !self.observers.holds.stops_clocks() {
            return Some(first);
        }
        let of_keys = self.free_alarms(table, timers.iter()).take(1);
        of_keys.chain(self.free_alarms(table, timers.hashes()).next()).map(|it| it.0).min()
    }
}
