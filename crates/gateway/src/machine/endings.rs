//! How connections end: their clients hang up, or they are killed, or the gateway stops, or its worker is drained.

use std::collections::VecDeque;

use tidemark_client_core::Core;
use tidemark_dpr::{Now, Time};
use tidemark_proto::RestoreId;

use super::Gateway;
use crate::client::STOP_TIMEOUT;
use crate::thread::{ConnectionId, Tag};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Service {
    Open,
    Drained,
    /// A standby has taken the cluster's place.
    Replaced,
    Stopping,
}

#[derive(Default)]
pub(super) struct Kills {
    /// How many of the process's its connections have taken up.
    seen: u64,
    /// When each killed connection is cut if it is still open, and its `CLIENT ID`. The soonest is first.
    deadlines: VecDeque<(Time, ConnectionId, u64)>,
}

impl Kills {
    #[inline]
    pub fn alarm(&self) -> Option<Time> {
        self.deadlines.front().map(|&(at, ..)| at)
    }
}

impl Gateway {
    #[inline]
    pub(super) fn has_new_kills(&self) -> bool {
        self.kills.seen != self.shared.clients.kills()
    }

    #[inline]
    pub(super) fn follow_kills(&mut self, now: Time) {
        if self.has_new_kills() || self.kills.alarm().is_some_and(|at| at <= now) {
            self.end_killed(now);
        }
    }

    #[cold]
    fn end_killed(&mut self, now: Time) {
        self.kills.seen = self.shared.clients.kills();
        for id in (0..self.slots.len()).map(ConnectionId) {
            let Some(slot) = &mut self.slots[id.0] else { continue };
            let conversation = &mut slot.connection.conversation;
            if conversation.review_kill(now) {
                self.kills.deadlines.push_back((now + STOP_TIMEOUT, id, conversation.client_id()));
                self.wake(id);
            }
        }
        while let Some(&(_, id, client)) = self.kills.deadlines.front().filter(|it| it.0 <= now) {
            self.kills.deadlines.pop_front();
            let slot = self.slots[id.0].as_ref();
            if slot.is_some_and(|it| it.connection.conversation.client_id() == client) {
                self.handle_reset(id);
            }
        }
    }

    /// The peer has closed its side, though some of its input may be unread. Say so before that input.
    pub fn handle_hang_up(&mut self, id: ConnectionId) {
        self.slot(id).connection.note_hang_up();
        self.hang_ups.push(id);
        self.wake(id);
    }

    /// The peer will send no more. What it has sent still runs, for as long as it is seen to take its replies.
    pub fn handle_end(&mut self, id: ConnectionId) {
        self.slot(id).connection.end_input();
        self.handle_hang_up(id);
    }

    /// The connection is broken. It is finished once its requests have come back.
    pub fn handle_reset(&mut self, id: ConnectionId) {
        self.slot(id).connection.abandon();
        self.handle_hang_up(id);
    }

    /// Every connection is to finish as soon as that is safe. Call it once, and accept no more.
    pub fn handle_stop(&mut self, now: Time) {
        self.service = Service::Stopping;
        self.slots.iter_mut().flatten().for_each(|slot| slot.connection.conversation.stop(now));
        self.wake_all();
    }

    /// The same, but each first ends its watches and its transaction, and a drain may be undone.
    pub fn set_drained(&mut self, is_so: bool) {
        if matches!(self.service, Service::Open | Service::Drained) {
            self.service = if is_so { Service::Drained } else { Service::Open };
            self.wake_all();
        }
    }

    /// A cluster that is closed for good ends its connections as in a stop, so that their clients look
    /// for the new one. Later ones are told why at their first command that needs a shard.
    #[inline]
    pub(super) fn follow_replacement(&mut self, now: Time, core: &Core<Tag>) {
        if core.view().is_some_and(|it| it.closed_by() == Some(RestoreId::REPLACED))
            && matches!(self.service, Service::Open | Service::Drained)
        {
            self.service = Service::Replaced;
            let conversations =
                self.slots.iter_mut().flatten().map(|it| &mut it.connection.conversation);
            conversations.filter(|it| it.client.has_spoken()).for_each(|it| it.stop(now));
            self.wake_all();
        }
    }

    /// In a stop: whether all that is left is to wait for clients that are slow to read or to send.
    pub fn only_awaits_clients(&self) -> bool {
        !self.slots.iter().flatten().any(|slot| slot.connection.conversation.is_at_work())
    }

    /// Whether the peer has written, and is known to close its end when it has read to the end of this one.
    pub fn closes_once_it_has_read(&self, id: ConnectionId) -> bool {
        let client = &self.connection(id).conversation.client;
        client.has_written_without_token() && client.library().keeps_replies
    }

    /// Whether its socket may be shut, though it is not finished. An outage may delay that without end.
    #[inline]
    pub fn has_said_all(&self, id: ConnectionId) -> bool {
        self.connection(id).conversation.has_only_leftovers()
    }

    /// Whether a drain must still wait for it.
    pub fn holds_up_drain(&self, id: ConnectionId) -> bool {
        let is_kept =
            self.service == Service::Drained && self.connection(id).conversation.outlasts_drain();
        self.has_spoken(id) && !is_kept
    }

    /// Whether the peer has sent anything.
    pub fn has_spoken(&self, id: ConnectionId) -> bool {
        self.connection(id).conversation.client.has_spoken()
    }

    /// Call it once after each poll. Whoever may have left is taken off the watch before that poll counts for the rest.
    #[inline]
    pub(crate) fn review_gaps(&mut self, now: Now, core: &mut Core<Tag>) {
        let mut doubted = std::mem::take(&mut self.hang_ups);
        if self.gaps.review(now, core) {
            let open = self.slots.iter().zip(0..).filter(|(slot, _)| slot.is_some());
            doubted.extend(open.map(|(_, index)| ConnectionId(index)));
        }
        for id in doubted {
            let (slot, mut turn) = self.slot_and_turn(now, core, id);
            if slot.connection.doubt_presence(&mut turn) {
                self.wake(id);
            }
        }
        core.note_look(now.time, self.gaps.looked_at);
        self.contacts.tick(now.time);
    }

    pub(super) fn wake_all(&mut self) {
        for index in 0..self.slots.len() {
            if self.slots[index].is_some() {
                self.wake(ConnectionId(index));
            }
        }
    }
}
