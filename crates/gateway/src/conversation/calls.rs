//! A connection's *calls*: its sessions' commands, while the native client has their requests.
//!
//! Each has an entry in the queue, which only keeps its place. The rest is here.

use hashbrown::HashSet;
use slab::Slab;
use tidemark_client_core::Returned;
use tidemark_dpr::cache::prefetch;
use tidemark_dpr::{Session, SessionId, Time};

use super::pending::Pending;
use crate::queue::EntryId;
use crate::resp::Protocol;
use crate::thread::{BYTES_PER_COMMAND, CallId, Forecast, Holdings, KEPT_DEPTH, MAX_BACKLOG_BYTES};

/// A reply's size is not known beforehand. So a connection may run this many commands at first, and
/// then as many as would fill the backlog if all their replies were like the latest.
const FIRST_WINDOW: usize = 128;
const MAX_WINDOW: usize = 2048;

pub struct Running {
    pub entry: EntryId,
    pub pending: Pending,
    pub session: SessionId,
    /// The one in force when the command came.
    pub protocol: Protocol,
    /// How many its request holds, and the room that is reserved for their replies.
    pub operations: u32,
    pub reserved_bytes: usize,
    pub deferred: Option<Box<Deferred>>,
}

impl Running {
    #[inline]
    fn holdings(&self) -> Holdings {
        let running = self.deferred.as_ref().map_or(0, |it| it.request.command_bytes());
        self.pending.holdings()
            + Holdings { running, replies: self.reserved_bytes, ..Holdings::default() }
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

#[derive(Default)]
pub struct Calls {
    all: Slab<Running>,
    /// Theirs. A session has one at most.
    sessions: HashSet<SessionId>,
    /// Sums over all.
    deferred: usize,
    lone_chains: usize,
    operations: usize,
    holdings: Holdings,
    /// Unset until a reply has come.
    window: Option<usize>,
    pub forecast: Forecast,
}

impl Calls {
    #[inline]
    pub fn prefetch(&self, id: CallId) {
        self.all.get(id.0 as usize).map(prefetch);
    }

    #[inline]
    pub fn get(&self, id: CallId) -> &Running {
        &self.all[id.0 as usize]
    }

    #[inline]
    pub fn deferred(&mut self, id: CallId) -> Option<&mut Deferred> {
        self.all[id.0 as usize].deferred.as_deref_mut()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Whether any must end before a data command without a token starts.
    #[inline]
    pub fn hold_up_data(&self) -> bool {
        self.all.len() > self.lone_chains
    }

    #[inline]
    pub fn running(&self) -> usize {
        self.all.len() - self.deferred
    }

    #[inline]
    pub fn has_deferred(&self) -> bool {
        self.deferred > 0
    }

    #[inline]
    pub fn is_running(&self, session: SessionId) -> bool {
        self.sessions.contains(&session)
    }

    #[inline]
    pub fn has_room(&self) -> bool {
        self.all.len() < self.window.unwrap_or(FIRST_WINDOW)
    }

    #[inline]
    pub fn load(&self) -> usize {
        self.operations + self.holdings.running / BYTES_PER_COMMAND
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.holdings.running + self.holdings.replies
    }

    #[inline]
    pub fn holdings(&self) -> Holdings {
        let running = self.all.capacity() * size_of::<Running>() + self.sessions.allocation_size();
        self.holdings + Holdings { running, ..Holdings::default() }
    }

    #[inline]
    pub fn insert(&mut self, call: Running) -> CallId {
        assert!(self.sessions.insert(call.session), "a session runs one command at a time");
        self.holdings = self.holdings + call.holdings();
        self.operations += call.operations as usize;
        self.lone_chains += usize::from(matches!(call.pending, Pending::LoneChain { .. }));
        self.deferred += usize::from(call.deferred.is_some());
        CallId(self.all.insert(call) as u32)
    }

    #[inline]
    pub fn remove(&mut self, id: CallId) -> Running {
        let call = self.all.remove(id.0 as usize);
        self.sessions.remove(&call.session);
        self.holdings = self.holdings - call.holdings();
        self.operations -= call.operations as usize;
        self.lone_chains -= usize::from(matches!(call.pending, Pending::LoneChain { .. }));
        self.deferred -= usize::from(call.deferred.is_some());
        if self.all.is_empty() && self.all.capacity() > KEPT_DEPTH {
            self.all = Slab::with_capacity(KEPT_DEPTH);
            self.sessions.shrink_to(KEPT_DEPTH);
        }
        call
    }

    /// A request of so many operations has come back.
    #[inline]
    pub fn note_replies(&mut self, bytes: usize, operations: u32) {
        let (window, affordable) =
            (self.window.unwrap_or(FIRST_WINDOW), MAX_BACKLOG_BYTES / bytes.max(1));
        self.window = Some((window + 1).min(affordable).clamp(1, MAX_WINDOW));
        self.forecast.note(bytes, operations);
    }
}
