//! When each command in a connection's input is due. One note is kept for each millisecond in which
//! input arrived, and none for each command.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_dpr::Time;

const GRAIN_NS: u64 = 1_000_000;
/// What an empty queue of notes keeps allocated.
const KEPT_NOTES: usize = 16;

#[derive(Default)]
pub struct Deadlines {
    /// Each is a position in the stream of input, and when all that comes before it is due.
    notes: VecDeque<(u64, Time)>,
    /// The position of the next command.
    taken: u64,
}

impl Deadlines {
    /// The input now holds `unread` bytes. Any that are new arrived at `now`.
    #[inline]
    pub fn note(&mut self, unread: usize, now: Time, op_timeout: Duration) {
        let end = self.taken + unread as u64;
        if self.notes.back().map_or(self.taken, |&(noted, _)| noted) >= end {
            return;
        }
        let due = Time((now + op_timeout).0.next_multiple_of(GRAIN_NS));
        match self.notes.back_mut() {
            Some(last) if last.1 == due => last.0 = end,
            _ => self.notes.push_back((end, due)),
        }
        while self.notes.get(1).is_some_and(|&(_, second)| second <= now) {
            self.notes.pop_front();
        }
    }

    /// When the next command is due, if any of it has arrived.
    #[inline]
    pub fn next(&self) -> Option<Time> {
        self.notes.front().map(|&(_, due)| due)
    }

    #[inline]
    pub fn take(&mut self, bytes: usize) {
        self.taken += bytes as u64;
        while self.notes.front().is_some_and(|&(end, _)| end <= self.taken) {
            self.notes.pop_front();
        }
    }

    /// The client itself has held things up, so the input counts as arriving at the next note.
    #[inline]
    pub fn restart(&mut self) {
        self.notes.clear();
        self.notes.shrink_to(KEPT_NOTES);
    }

    /// The same for all but the first `bytes` of the input.
    pub fn restart_past(&mut self, bytes: usize) {
        let end = self.taken + bytes as u64;
        let last = self.notes.partition_point(|&(noted, _)| noted < end);
        self.notes.truncate(last + 1);
        if let Some((noted, _)) = self.notes.get_mut(last) {
            *noted = end;
        }
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.notes.capacity() * size_of::<(u64, Time)>()
    }
}
