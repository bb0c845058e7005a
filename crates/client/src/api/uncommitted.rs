//! A session's copies of the commands that it may yet be told it lost.
//!
//! The bound on loss limits them to about a second's worth. For most sessions that is one or two
//! short ones, which need no allocation.

use bytes::Bytes;
use smallvec::SmallVec;

use super::Operation;

const LENGTH_BYTES: usize = size_of::<u32>();

#[derive(Default)]
pub struct Uncommitted {
    /// Oldest first, each after its length. Those before `start` are committed.
    commands: SmallVec<[u8; 96]>,
    start: usize,
    /// The number of the one at `start`.
    first: u64,
    /// Where the last begins, if it has been sent and not answered.
    unanswered_at: Option<usize>,
}

impl Uncommitted {
    /// Keeps a command that would take `number`.
    #[inline]
    pub fn push(&mut self, number: u64, command: &[u8]) {
        if self.commands.is_empty() {
            self.first = number;
        }
        self.unanswered_at = Some(self.commands.len());
        self.commands.extend_from_slice(&(command.len() as u32).to_le_bytes());
        self.commands.extend_from_slice(command);
    }

    #[inline]
    pub fn unanswered(&self) -> &[u8] {
        self.unanswered_at.map_or(&[], |at| &self.commands[at + LENGTH_BYTES..])
    }

    /// The last command stays only if it ran.
    #[inline]
    pub fn settle(&mut self, has_run: bool) {
        if let Some(at) = self.unanswered_at.take().filter(|_| !has_run) {
            self.commands.truncate(at);
        }
    }

    #[inline]
    pub fn drop_through(&mut self, committed: u64) {
        while self.first <= committed && self.start < self.commands.len() {
            self.start += LENGTH_BYTES + length_of(&self.commands[self.start..]);
            self.first += 1;
        }
        if self.start * 2 >= self.commands.len() {
            let kept = self.commands.len() - self.start;
            self.commands.copy_within(std::mem::take(&mut self.start).., 0);
            self.commands.truncate(kept);
            if self.commands.spilled() && kept * 4 < self.commands.capacity() {
                self.commands.shrink_to_fit();
            }
        }
    }

    pub fn operations(&self) -> Vec<Operation> {
        let mut unread = &self.commands[self.start..];
        let next = |number| {
            let length = length_of(unread.split_off(..LENGTH_BYTES)?);
            Some(Operation { number, encoded: Bytes::copy_from_slice(unread.split_off(..length)?) })
        };
        (self.first..).map_while(next).collect()
    }
}

#[inline]
fn length_of(entry: &[u8]) -> usize {
    u32::from_le_bytes(*entry.first_chunk().expect("an entry begins with its length")) as usize
}
