//! A connection's unanswered commands, oldest first. The plain ones' bytes share one buffer.

use std::collections::VecDeque;
use std::ops::Range;

use tidemark_dpr::{ShardId, Time};

use super::held_tokens::UnmarkedToken;
use super::split::Join;
use crate::buffer::Buffer;
use crate::command::Refusal;
use crate::resp::Protocol;
use crate::thread::{BatchId, CallId};

/// Entries are numbered from the connection's start.
pub type EntryId = usize;

pub struct Entry {
    pub kind: Kind,
    /// The one in force when the command came.
    pub protocol: Protocol,
    /// Where its bytes start, counted from the connection's start, with wrapping. They end where the next do.
    start: u32,
}

pub enum Kind {
    /// Its reply is written out.
    Written(Vec<u8>, Release),
    /// It waits for a session's request.
    Call(CallId),
    Part(Part),
    /// A command for several shards, whose parts are the next entries.
    Join(Box<Join>),
}

/// When a reply may leave, once those before it have.
pub enum Release {
    Now,
    /// It goes to the output, but no further until its token is mirrored.
    Mirrored(Box<UnmarkedToken>),
    Committed(Withheld),
}

/// The replies to data commands of the connection's own session.
#[derive(Clone, Copy)]
pub struct Withheld {
    pub commands: u32,
    /// They may be sent once this many of the session's operations are committed.
    pub operations: u64,
    pub due: Time,
}

/// A command for one shard. Its bytes are kept until it is answered, in case it must run again.
pub struct Part {
    pub shard: ShardId,
    pub is_write: bool,
    pub role: Role,
    /// A request that held it was refused whole, or gave too much, so it needs one to itself.
    pub travels_alone: bool,
    /// Its user has lost the right to it, so it is not sent any more.
    pub is_forbidden: bool,
    /// The size that a shard has reported for its reply, or for those of a request that held it.
    pub reply_bytes: u32,
    pub due: Time,
    /// The part behind it in its lane or its batch, if there is one.
    pub next: EntryId,
    pub state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Command,
    /// If it fails, so must the transaction that it guards.
    Watch,
    /// The same, and on either port it is answered only once its record is committed.
    RecordedWatch,
    /// It removes such a record, and has no reply.
    Removal,
    /// It only shows that the oldest master is there, and has no reply.
    OldestProbe,
}

pub enum State {
    /// No attempt at it can survive.
    Queued,
    Sent,
    /// With where the reply is among its batch's.
    Replied(BatchId, Range<u32>),
    Failed(Box<Refusal>),
}

impl Part {
    pub fn requeue_alone(&mut self) -> State {
        self.travels_alone = true;
        State::Queued
    }

    /// The state of a part that may have run. A read has no effect either way.
    pub fn in_doubt(&self) -> State {
        State::Failed(Box::new(if self.is_write { Refusal::InDoubt } else { Refusal::NotRun }))
    }
}

#[derive(Default)]
pub struct Entries {
    entries: VecDeque<Entry>,
    front: EntryId,
    bytes: Buffer,
    taken_bytes: u32,
}

impl Entries {
    #[inline]
    pub fn ids(&self) -> Range<EntryId> {
        self.front..self.front + self.entries.len()
    }

    #[inline]
    pub fn byte_count(&self) -> usize {
        self.bytes.bytes().len()
    }

    #[inline]
    pub fn push(&mut self, kind: Kind, protocol: Protocol, bytes: &[u8]) -> EntryId {
        let start = self.taken_bytes.wrapping_add(self.byte_count() as u32);
        self.bytes.tail().extend_from_slice(bytes);
        self.entries.push_back(Entry { kind, protocol, start });
        self.ids().end - 1
    }

    #[inline]
    pub fn front(&self) -> Option<&Kind> {
        self.entries.front().map(|entry| &entry.kind)
    }

    #[inline]
    pub fn kind(&self, id: EntryId) -> &Kind {
        &self.entries[id - self.front].kind
    }

    #[inline]
    pub fn kind_mut(&mut self, id: EntryId) -> &mut Kind {
        &mut self.entries[id - self.front].kind
    }

    /// Replaces an entry that has no bytes, or adds one if `id` is the next.
    #[inline]
    pub fn put(&mut self, id: EntryId, kind: Kind) {
        match self.entries.get_mut(id - self.front) {
            Some(entry) => entry.kind = kind,
            None => _ = self.push(kind, Protocol::default(), &[]),
        }
    }

    /// The last entry, which has no bytes, is taken back. Its number will be used again.
    #[inline]
    pub fn unpush(&mut self) {
        self.entries.pop_back();
    }

    #[inline]
    pub fn pop(&mut self) -> Entry {
        let length = self.bytes_of(self.front).len();
        self.bytes.take(length);
        (self.front, self.taken_bytes) =
            (self.front + 1, self.taken_bytes.wrapping_add(length as u32));
        self.entries.pop_front().expect("it has bytes")
    }

    #[inline]
    pub fn bytes_of(&self, id: EntryId) -> &[u8] {
        let offset = |entry: &Entry| entry.start.wrapping_sub(self.taken_bytes) as usize;
        let end = self.entries.get(id - self.front + 1).map_or(self.byte_count(), offset);
        &self.bytes.bytes()[offset(&self.entries[id - self.front])..end]
    }

    #[inline]
    pub fn part_at(&mut self, id: EntryId) -> Option<&mut Part> {
        match &mut self.entries[id - self.front].kind {
            Kind::Part(part) => Some(part),
            _ => None,
        }
    }

    #[inline]
    pub fn part(&mut self, id: EntryId) -> &mut Part {
        self.part_at(id).expect("lanes and joins name only parts")
    }

    /// It is empty.
    pub fn shrink(&mut self, kept_depth: usize) {
        self.entries.shrink_to(kept_depth);
        if kept_depth == 0 {
            self.bytes.release();
        }
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<Entry>() + self.bytes.held_bytes()
    }
}
