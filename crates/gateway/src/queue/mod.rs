//! A connection's one queue. Every command that is not answered at once takes an entry at the back, and
//! replies leave from the front.
//!
//! | An entry that is | Leaves |
//! | --- | --- |
//! | [`Kind::Part`] or [`Kind::Join`], a [`plain`] command | When its shards have replied. On a durable port, once that is committed |
//! | [`Kind::Call`], which waits for a session's request | Not until it has been written |
//! | [`Kind::Written`] | As its [`Release`] says: now, when mirrored, or when committed |
//!
//! The fast case is an empty queue. A reply is then written straight to the output, and takes no entry.

mod entries;
mod held_tokens;
mod lanes;
mod plain;
mod split;
mod sweep;
mod tally;
mod timeouts;

use std::collections::VecDeque;

use tidemark_proto::TokenKey;

use self::entries::{Entries, Kind, Release};
pub use self::entries::{EntryId, Withheld};
use self::held_tokens::HeldTokens;
pub use self::held_tokens::UnmarkedToken;
use self::lanes::Lanes;
pub use self::lanes::session_after;
use self::plain::Plain;
pub use self::split::Split;
pub use self::sweep::Sweep;
use self::timeouts::Timeouts;
use crate::buffer::Buffer;
use crate::command::Refusal;
use crate::resp::{Protocol, Writer};
use crate::thread::{CallId, Holdings, Host, Room, Turn};

#[derive(Default)]
pub struct Queue {
    entries: Entries,
    /// The entry of the command that is being answered. Otherwise it has none yet, and would be the last.
    current: Option<EntryId>,
    /// That command's reply, if it must wait.
    draft: Vec<u8>,
    /// Of the replies that wait in entries.
    written_bytes: usize,
    /// The entries that wait for their commit, oldest first.
    withheld: VecDeque<EntryId>,
    output: Buffer,
    held_tokens: HeldTokens,
    lanes: Lanes,
    plain: Plain,
    /// Of sessions' commands too.
    pub timeouts: Timeouts,
}

impl Queue {
    pub fn new(is_durable: bool) -> Queue {
        Queue { lanes: Lanes::new(is_durable), ..Queue::default() }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.entries.ids().is_empty()
    }

    #[inline]
    pub fn has_plain(&self) -> bool {
        self.entries.ids().start < self.plain.end
    }

    /// The oldest of the replies that wait for their commit. No token's command is behind it.
    #[inline]
    pub fn withheld(&self) -> Option<Withheld> {
        match self.entries.kind(*self.withheld.front()?) {
            &Kind::Written(_, Release::Committed(withheld)) => Some(withheld),
            _ => unreachable!("only withheld replies are listed"),
        }
    }

    #[inline]
    fn is_front_withheld(&self) -> bool {
        self.withheld.front() == Some(&self.entries.ids().start)
    }

    /// The call that no other call's reply is owed before, unless a plain command's is.
    #[inline]
    pub fn first_call(&self) -> Option<CallId> {
        let mut ids = self.entries.ids();
        match self.entries.kind(if self.is_front_withheld() {
            ids.next_back()
        } else {
            ids.next()
        }?) {
            &Kind::Call(id) => Some(id),
            _ => None,
        }
    }

    /// Whether the current command would be that call.
    #[inline]
    pub fn is_first(&self) -> bool {
        self.place() == self.entries.ids().start
            || matches!(self.entries.front(), Some(Kind::Written(..)))
    }

    /// `call_bytes` is what the connection's calls hold.
    #[inline]
    pub fn has_room(&self, room: Room, call_bytes: usize) -> bool {
        !self.plain.is_exclusive
            && self.entries.ids().len() < room.commands
            && self.entries.byte_count() + self.written_bytes + call_bytes < room.bytes
    }

    #[inline]
    pub fn written_bytes(&self) -> usize {
        self.written_bytes
    }

    #[inline]
    pub fn holdings(&self) -> Holdings {
        let running = self.entries.held_bytes() + self.lanes.table_bytes();
        let replies = self.output.bytes().len() + self.written_bytes + self.lanes.reply_bytes();
        Holdings { running, replies, ..Holdings::default() }
    }

    /// That of the current command.
    #[inline]
    pub fn place(&self) -> EntryId {
        self.current.unwrap_or(self.entries.ids().end)
    }

    /// Has the current command wait for a call.
    #[inline]
    pub fn suspend(&mut self, call: CallId) {
        self.entries.put(self.place(), Kind::Call(call));
    }

    /// Makes a command whose call has ended the current one, until [`leave`](Self::leave). It counts as
    /// answered with nothing, unless it is then suspended or given a reply.
    #[inline]
    pub fn resume(&mut self, id: EntryId) {
        if id + 1 == self.entries.ids().end {
            self.entries.unpush();
        } else {
            self.entries.put(id, Kind::Written(Vec::new(), Release::Now));
            self.current = Some(id);
        }
    }

    #[inline]
    pub fn leave(&mut self, turn: &mut Turn) {
        self.current = None;
        self.release(turn);
    }

    /// The resumed command's reply, which is yet to be written, will wait for its commit.
    #[inline]
    pub fn withhold(&mut self, withheld: Withheld) {
        let id = *self.current.insert(self.place());
        self.entries.put(id, Kind::Written(Vec::new(), Release::Committed(withheld)));
        self.withheld.push_back(id);
    }

    /// Where to write the current command's reply. Call [`file`](Self::file) afterwards.
    #[inline]
    pub fn reply_buffer(&mut self, is_held_elsewhere: bool) -> &mut Vec<u8> {
        let may_leave = self.place() == self.entries.ids().start && self.withheld().is_none();
        if may_leave && !is_held_elsewhere { self.output.tail() } else { &mut self.draft }
    }

    /// Counts all its output so far, and the current command's reply.
    #[inline]
    pub fn reply_position(&self) -> usize {
        self.output.end() + self.draft.len()
    }

    #[inline]
    pub fn draft(&mut self) -> &mut Vec<u8> {
        &mut self.draft
    }

    /// Puts the current command's reply in its entry, if it could not leave at once. If it has a token that
    /// is to be held, that comes with the [position](Self::reply_position) at which it began.
    #[inline]
    pub fn file(&mut self, turn: &mut Turn, token: Option<(usize, UnmarkedToken)>) {
        if self.draft.is_empty() {
            return token
                .into_iter()
                .for_each(|(start, token)| self.held_tokens.hold(start, token));
        }
        let reply = std::mem::replace(&mut self.draft, turn.spare.take());
        let release = match (self.current.map(|id| self.entries.kind(id)), token) {
            (Some(&Kind::Written(_, Release::Committed(withheld))), _) => {
                Release::Committed(withheld)
            }
            (_, Some((_, token))) => Release::Mirrored(Box::new(token)),
            (_, None) => Release::Now,
        };
        self.written_bytes += reply.capacity();
        self.entries.put(self.place(), Kind::Written(reply, release));
    }

    /// So many of the session's operations are committed. Returns whether any reply waited for that.
    #[inline]
    pub fn release_committed(&mut self, turn: &mut Turn, committed: u64) -> bool {
        let count = self.withheld.len();
        while self.withheld().is_some_and(|oldest| oldest.operations <= committed) {
            self.end_oldest_withheld();
        }
        self.release(turn);
        self.withheld.len() < count
    }

    /// Lets it leave in its turn, and returns its reply.
    #[inline]
    fn end_oldest_withheld(&mut self) -> &mut Vec<u8> {
        match self.withheld.pop_front().map(|id| self.entries.kind_mut(id)) {
            Some(Kind::Written(reply, release)) => {
                *release = Release::Now;
                reply
            }
            _ => unreachable!("only withheld replies are listed"),
        }
    }

    /// Moves to the output the written replies that may leave.
    #[inline]
    fn release(&mut self, turn: &mut Turn) {
        if !matches!(self.entries.front(), Some(Kind::Written(..))) {
            return;
        }
        let mut output = std::mem::take(&mut self.output);
        while self.release_front(turn, &mut output) {}
        self.output = output;
        if self.is_empty() {
            self.entries.shrink(turn.kept_depth());
            self.withheld.shrink_to(turn.kept_depth());
        }
    }

    #[inline]
    fn release_front(&mut self, turn: &mut Turn, output: &mut Buffer) -> bool {
        match self.entries.front() {
            Some(Kind::Written(_, Release::Now)) => {}
            Some(Kind::Written(_, Release::Mirrored(token))) => {
                self.held_tokens.hold(output.end(), **token)
            }
            _ => return false,
        }
        if let Kind::Written(reply, _) = self.entries.pop().kind {
            output.tail().extend_from_slice(&reply);
            self.written_bytes -= reply.capacity();
            turn.spare.give(reply);
        }
        true
    }

    /// Answers `INDOUBT` in place of each withheld reply.
    #[cold]
    pub fn doubt_withheld(&mut self, turn: &mut Turn, protocol: Protocol) {
        while let Some(withheld) = self.withheld() {
            let mut errors = Vec::new();
            let mut writer = Writer::new(&mut errors, protocol);
            (0..withheld.commands).for_each(|_| _ = writer.error(Refusal::InDoubt));
            self.written_bytes += errors.capacity();
            self.written_bytes -= std::mem::replace(self.end_oldest_withheld(), errors).capacity();
        }
        self.release(turn);
    }

    /// What has left the queue, and has not been sent.
    #[inline]
    pub fn output(&self) -> &[u8] {
        self.output.bytes()
    }

    /// For what is no reply, and so need not wait for any.
    pub fn out_of_turn(&mut self) -> &mut Vec<u8> {
        self.output.tail()
    }

    #[inline]
    pub fn note_sent(&mut self, count: usize) {
        self.output.take(count);
    }

    #[inline]
    pub fn held_tokens(&self) -> &HeldTokens {
        &self.held_tokens
    }

    /// How much of the output comes before the first token that is held.
    #[inline]
    pub fn free_bytes(&self) -> usize {
        self.held_tokens.free_bytes(&self.output)
    }

    /// Returns whether more may be sent.
    #[inline]
    pub fn release_tokens(&mut self, key: &TokenKey, host: &impl Host) -> bool {
        self.held_tokens.release(&mut self.output, key, host)
    }
}
