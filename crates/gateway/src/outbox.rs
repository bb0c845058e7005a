//! Keeps replies in the order of their commands, while several sessions' commands run at once.
//!
//! A command that cannot be answered at once takes a *place* at the back. So does the reply to any
//! later command, until all the places before it have been answered.

use std::collections::VecDeque;

use hashbrown::HashSet;
use tidemark_client_core::Returned;
use tidemark_dpr::cache::{prefetch, prefetch_bytes};
use tidemark_dpr::{Session, SessionId, Time};

use super::buffer::Buffer;
use super::cluster::{HeldTokens, UnmarkedToken};
use super::conversation::Pending;
use super::limits::{Forecast, Holdings, KEPT_DEPTH, MAX_BACKLOG_BYTES, Room};
use super::resp::Protocol;

/// A reply's size is not known beforehand. So a connection may run this many commands at first, and
/// then as many as would fill the backlog if all their replies were like the latest.
const FIRST_WINDOW: usize = 128;
const MAX_WINDOW: usize = 2048;
const MAX_SPARE_BUFFERS: usize = 8192;
const MAX_SPARE_BUFFER_BYTES: usize = 512;

/// Places are numbered in order, and wrap around.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PlaceId(u32);

pub struct Running {
    pub pending: Pending,
    pub session: SessionId,
    /// The one in force when the command came.
    pub protocol: Protocol,
    /// How many its request holds, and the room that is reserved for their replies.
    pub operations: u32,
    pub reserved_bytes: usize,
}

impl Running {
    #[inline]
    fn holdings(&self) -> Holdings {
        self.pending.holdings() + Holdings { replies: self.reserved_bytes, ..Holdings::default() }
    }
}

/// A request that its shard undid, because its replies passed their limit. It is sent again when it
/// is first.
pub struct Deferred {
    pub session: Session,
    pub request: Box<Returned>,
    /// Unset while it waits for its own connection.
    pub due: Option<Time>,
}

enum Place {
    Running(Running),
    Deferred(Box<(Running, Deferred)>),
    Answered(Vec<u8>, Option<UnmarkedToken>),
}

/// Empty buffers that a gateway's connections share, so that a reply which must wait its turn
/// allocates nothing.
#[derive(Default)]
pub struct SpareBuffers(Vec<Vec<u8>>);

impl SpareBuffers {
    #[inline]
    pub fn take(&mut self) -> Vec<u8> {
        if let [.., next, _] = &self.0[..] {
            prefetch_bytes(next.as_ptr(), next.capacity());
        }
        self.0.pop().unwrap_or_default()
    }

    #[inline]
    pub fn give(&mut self, mut buffer: Vec<u8>) {
        let is_handy = (1..=MAX_SPARE_BUFFER_BYTES).contains(&buffer.capacity());
        if is_handy && self.0.len() < MAX_SPARE_BUFFERS {
            buffer.clear();
            self.0.push(buffer);
        }
    }
}

pub struct Outbox {
    places: VecDeque<Place>,
    front: PlaceId,
    /// Of the running and deferred commands. A session has one at most.
    sessions: HashSet<SessionId>,
    deferred: usize,
    window: usize,
    pub forecast: Forecast,
    /// Of the running commands and the waiting replies.
    holdings: Holdings,
}

impl Default for Outbox {
    fn default() -> Outbox {
        let (places, front, sessions, forecast, holdings) = Default::default();
        Outbox { places, front, sessions, deferred: 0, window: FIRST_WINDOW, forecast, holdings }
    }
}

impl Outbox {
    #[inline]
    pub fn prefetch(&self, place: PlaceId) {
        self.places.get(self.index(place)).map(prefetch);
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    #[inline]
    pub fn running(&self) -> usize {
        self.sessions.len() - self.deferred
    }

    #[inline]
    pub fn holdings(&self) -> Holdings {
        self.holdings
    }

    #[inline]
    pub fn is_running(&self, session: SessionId) -> bool {
        self.sessions.contains(&session)
    }

    #[inline]
    pub fn has_room(&self, room: Room) -> bool {
        self.sessions.len() < self.window
            && self.places.len() < room.commands
            && self.holdings.running + self.holdings.replies < room.bytes
    }

    /// The place that a new command would take.
    #[inline]
    pub fn back(&self) -> PlaceId {
        PlaceId(self.front.0.wrapping_add(self.places.len() as u32))
    }

    /// Whether no reply is owed before this place's.
    #[inline]
    pub fn is_first(&self, place: PlaceId) -> bool {
        place == self.front
    }

    #[inline]
    pub fn suspend(&mut self, place: PlaceId, running: Running) {
        self.count_in(&running);
        self.put(place, Place::Running(running));
    }

    #[cold]
    pub fn defer(&mut self, place: PlaceId, running: Running, deferred: Deferred) {
        let running = Running { reserved_bytes: 0, ..running };
        self.count_in(&running);
        self.holdings.running += deferred.request.command_bytes();
        self.deferred += 1;
        self.put(place, Place::Deferred(Box::new((running, deferred))));
    }

    /// The first command, if it is deferred.
    #[inline]
    pub fn first_deferred(&mut self) -> Option<&mut Deferred> {
        match self.places.front_mut()? {
            Place::Deferred(both) => Some(&mut both.1),
            Place::Running(_) | Place::Answered(..) => None,
        }
    }

    /// Takes that out, as [`resume`](Self::resume) does.
    #[cold]
    pub fn take_deferred(&mut self) -> (PlaceId, Running, Deferred) {
        let Place::Deferred(both) = self.take(self.front) else { unreachable!("it is deferred") };
        let (running, deferred) = *both;
        self.count_out(&running);
        self.holdings.running -= deferred.request.command_bytes();
        self.deferred -= 1;
        (self.front, running, deferred)
    }

    /// Takes out a command whose request has come back, with replies of this size. Its place counts
    /// as answered with nothing, unless it is then suspended or answered.
    #[inline]
    pub fn resume(&mut self, place: PlaceId, reply_bytes: usize) -> Running {
        let affordable = MAX_BACKLOG_BYTES / reply_bytes.max(1);
        self.window = (self.window + 1).min(affordable).clamp(1, MAX_WINDOW);
        let Place::Running(running) = self.take(place) else {
            unreachable!("a request completes once")
        };
        self.count_out(&running);
        self.forecast.note(reply_bytes, running.operations);
        running
    }

    #[inline]
    pub fn answer(&mut self, place: PlaceId, reply: Vec<u8>, token: Option<UnmarkedToken>) {
        self.holdings.replies += reply.capacity();
        self.put(place, Place::Answered(reply, token));
    }

    /// Moves every reply whose turn has come to `output`.
    #[inline]
    pub fn drain(&mut self, output: &mut Buffer, held: &mut HeldTokens, spare: &mut SpareBuffers) {
        while let Some(Place::Answered(reply, token)) = self.places.front_mut() {
            token.iter().for_each(|&token| held.hold(output.end(), token));
            output.tail().extend_from_slice(reply);
            self.holdings.replies -= reply.capacity();
            spare.give(std::mem::take(reply));
            self.places.pop_front();
            self.front.0 = self.front.0.wrapping_add(1);
        }
        if self.places.is_empty() && self.places.capacity() > KEPT_DEPTH {
            self.places.shrink_to(KEPT_DEPTH);
            self.sessions.shrink_to(KEPT_DEPTH);
        }
    }

    #[inline]
    pub fn table_bytes(&self) -> usize {
        self.places.capacity() * size_of::<Place>() + self.sessions.allocation_size()
    }

    #[inline]
    fn count_in(&mut self, running: &Running) {
        assert!(self.sessions.insert(running.session), "a session runs one command at a time");
        self.holdings = self.holdings + running.holdings();
    }

    #[inline]
    fn count_out(&mut self, running: &Running) {
        self.sessions.remove(&running.session);
        self.holdings = self.holdings - running.holdings();
    }

    #[inline]
    fn take(&mut self, place: PlaceId) -> Place {
        let index = self.index(place);
        std::mem::replace(&mut self.places[index], Place::Answered(Vec::new(), None))
    }

    #[inline]
    fn index(&self, place: PlaceId) -> usize {
        place.0.wrapping_sub(self.front.0) as usize
    }

    #[inline]
    fn put(&mut self, place: PlaceId, content: Place) {
        let index = self.index(place);
        match self.places.get_mut(index) {
            Some(taken) => *taken = content,
            None => self.places.push_back(content),
        }
    }
}
