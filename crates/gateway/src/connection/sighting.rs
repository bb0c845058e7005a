//! When a connection's client was last seen to be there. Its writes with no token start only within a lease of that.
//!
//! A client is usually just *watched*: it was there before each poll that shows no hang-up. After a gap it is not,
//! until it has been [read out](super::leaving). Once it has hung up, it may only have closed its sending side.
//! Then it is seen by each reply that draws no reset.

use tidemark_client_core::Sighting;
use tidemark_dpr::Time;
use tidemark_proto::Moment;

use super::Connection;
use super::leaving::RESET_DELAY;
use crate::thread::Turn;

#[derive(Default)]
pub struct Watch {
    /// Whether the core has it as watched.
    is_kept: bool,
    /// It has been written to since its last turn, after its hang-up.
    pub has_new_reply: bool,
    /// A moment before such a reply, and one by which any reset has come.
    reply: Option<(Moment, Moment)>,
    /// Until then a reset may come for the refusals of a connection that could not be read out.
    pub is_lost_until: Time,
    pub review_at: Option<Time>,
}

impl Connection {
    /// Call it at a hang-up or a gap, before the latest poll counts. Returns whether it needs a turn.
    #[cold]
    pub fn doubt_presence(&mut self, turn: &mut Turn) -> bool {
        let (now, client) = (turn.now.time, turn.id.client());
        let mut seen = turn.core.last_seen(client);
        // A hang-up may have waited behind unread input, though not past a reply.
        if let Some(since) = self.arrivals.unread_since().filter(|_| self.liveness.has_hung_up) {
            let silence = now - self.conversation.client.waiting_since(turn);
            seen = seen.min(since.max(turn.core.moment(turn.now).earlier_by(silence)));
        }
        self.watch.is_kept = false;
        let sighting = match self.liveness.has_hung_up {
            true => self.sighting_after_hang_up(turn, seen),
            false => Sighting::Unsure(seen),
        };
        turn.core.set_sighting(now, client, sighting);
        !self.conversation.is_idle() || self.conversation.is_blocked()
    }

    /// Call it once it is known whether the connection is being read out.
    #[inline]
    pub(super) fn review_presence(&mut self, turn: &mut Turn) {
        if !self.watch.is_kept || self.liveness.is_in_doubt(turn) {
            self.update_sighting(turn);
        }
    }

    #[cold]
    fn update_sighting(&mut self, turn: &mut Turn) {
        let (now, client) = (turn.now.time, turn.id.client());
        let seen = turn.core.last_seen(client);
        self.watch.review_at = None;
        let sighting = if self.liveness.has_hung_up {
            self.sighting_after_hang_up(turn, seen)
        } else if now < self.watch.is_lost_until {
            self.watch.review_at = Some(self.watch.is_lost_until);
            Sighting::Left(seen)
        } else if let Some(until) = self.hidden_until(turn) {
            let is_busy = !self.conversation.is_idle() || self.conversation.is_blocked();
            self.watch.review_at = is_busy.then_some(until);
            Sighting::Unsure(seen)
        } else if !self.conversation.client.has_spoken() {
            // No poll may have looked at it yet.
            Sighting::Unsure(seen)
        } else {
            Sighting::Watched
        };
        self.watch.is_kept = sighting == Sighting::Watched;
        turn.core.set_sighting(now, client, sighting);
    }

    fn sighting_after_hang_up(&mut self, turn: &mut Turn, mut seen: Moment) -> Sighting {
        let (looked_at, moment) = (turn.gaps.looked_at, turn.core.moment(turn.now));
        if turn.gaps.suspects(self.liveness.opened_at, turn.now.time) {
            return Sighting::Left(Moment::LONG_AGO);
        }
        if self.is_abandoned() || self.conversation.client.has_left() {
            return Sighting::Left(seen);
        }
        let is_backlogged = self.is_backlogged();
        let Watch { has_new_reply, reply, review_at, .. } = &mut self.watch;
        if let Some((written_after, _)) = reply.take_if(|(_, due)| *due <= looked_at) {
            seen = seen.max(written_after);
        }
        // To close a socket that has unread replies is to reset it.
        if reply.is_none() && (std::mem::take(has_new_reply) || is_backlogged) {
            *reply = Some((looked_at, moment + RESET_DELAY));
        }
        *review_at = reply.map(|(_, due)| turn.now.time + (due - moment));
        if reply.is_some() { Sighting::Unsure(seen) } else { Sighting::Left(seen) }
    }

    /// Whether its writes may have been overtaken by their own client.
    #[inline]
    pub(super) fn has_left(&self, turn: &Turn) -> bool {
        self.liveness.has_hung_up
            && !self.watch.has_new_reply
            && turn.core.has_left(turn.now.time, turn.id.client())
    }
}
