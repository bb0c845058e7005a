//! Reading a connection to its end after a [gap](crate::thread::Gaps), since its hang-up may lie behind its input.

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_proto::Moment;

use super::Connection;
use crate::client::Presence;
use crate::thread::{Gaps, Poll, Turn};

/// If a client has gone, its machine answers a reply with a reset within this time.
pub(super) const RESET_DELAY: Duration = Duration::from_millis(100);

/// TCP resends one segment at a time, so a hang-up follows its write only after a delayed acknowledgement.
pub(super) const HANG_UP_DELAY: Duration = Duration::from_millis(100);
/// A hang-up may lie behind all that two machines' socket buffers hold. A client that sends more was
/// still there after the gap.
pub(super) const MAX_READ_OUT_BYTES: usize = 16 << 20;
/// The delay begins again if this much has come in it, but only so many times.
const BACKLOG_BYTES: usize = 16 << 10;
pub(super) const MAX_DELAYS: u32 = 10;

/// Reading far ahead, in search of a hang-up.
#[derive(Default)]
struct ReadOut {
    delays: u32,
    /// In the latest of those.
    bytes: usize,
}

/// The input that may have waited through a gap, here or on its way.
#[derive(Default)]
pub struct Backlog {
    /// How much of the input that is.
    pub bytes: usize,
    /// Until when more of it may come. If that is within the gap, input has yet to resume.
    until: Time,
}

#[derive(Default)]
pub struct Liveness {
    pub backlog: Backlog,
    pub opened_at: Time,
    /// Its end has been announced, though input may be left before that.
    pub has_hung_up: bool,
    has_new_input: bool,
    read_out: Option<ReadOut>,
    last_input_in: Poll,
    /// The latest gap after which it has been read to its end.
    read_out_after: Poll,
    /// Until when its writes then wait for a hang-up.
    pub awaited_until: Time,
    /// When the next command began that wait, which counts towards its time.
    pub awaited_since: Option<Time>,
    /// When an untimed client was last known to be there, or was owed nothing.
    pub seen_at: Time,
    /// When a pause was found to have left that too long ago.
    pub doubted_at: Option<Time>,
    pub is_probed: bool,
}

impl Liveness {
    pub fn since(opened_at: Time) -> Liveness {
        Liveness { opened_at, ..Liveness::default() }
    }

    #[inline]
    pub fn note_input(&mut self, bytes: usize) {
        self.has_new_input = true;
        self.read_out.iter_mut().for_each(|it| it.bytes += bytes);
    }

    /// Whether anything may hide a hang-up.
    #[inline]
    pub fn is_in_doubt(&self, turn: &Turn) -> bool {
        turn.gaps.suspects(self.opened_at, turn.now.time) || self.doubted_at.is_some()
    }

    #[inline]
    pub fn wants_more(&self, unread: usize) -> bool {
        self.read_out.is_some() && unread < MAX_READ_OUT_BYTES
    }
}

impl Connection {
    /// In a flood, many connections have no end to be read to. But an untimed one takes any refusal for final.
    fn has_room_to_read_out(&self, turn: &Turn) -> bool {
        let is_endless = self.is_paced(turn) && !self.conversation.client.is_untimed();
        turn.holdings.admits_read_ahead() && !is_endless
    }

    pub fn note_hang_up(&mut self) {
        self.liveness.has_hung_up = true;
    }

    /// When to look again, if a gap may still be hiding a hang-up.
    pub(super) fn hidden_until(&self, turn: &Turn) -> Option<Time> {
        let (now, gaps, it) = (turn.now.time, turn.gaps, &self.liveness);
        let is_empty = self.is_starved
            && self.arrivals.unread_since().is_none()
            && gaps.read_through > gaps.noticed_in;
        let is_read_out = it.read_out_after == gaps.noticed_in || is_empty;
        match it.doubted_at.is_some() || (!is_read_out && gaps.suspects(it.opened_at, now)) {
            true => Some(now),
            false => (now < it.awaited_until).then_some(it.awaited_until),
        }
    }

    pub(super) fn presence(&self) -> Presence {
        match self.wants_input() {
            _ if self.liveness.has_hung_up || self.is_abandoned() => Presence::Gone,
            true => Presence::There,
            false => Presence::Unknown,
        }
    }

    /// The earliest that the next command may have been sent.
    #[inline]
    pub(super) fn sent_after(&mut self, turn: &mut Turn) -> Moment {
        let arrived_after = self.arrivals.sent_after(self.input.bytes().len());
        if self.liveness.backlog.bytes == 0 {
            return arrived_after;
        }
        arrived_after.min(turn.core.moment(turn.now).earlier_by(turn.gaps.age(turn.now.time)))
    }

    /// Call it before the turn notes when the latest input came.
    #[inline]
    pub(super) fn review_backlog(&mut self, turn: &Turn) {
        if turn.gaps.suspects(self.liveness.opened_at, turn.now.time) {
            self.extend_backlog(turn.gaps.seen_at, turn.now.time);
        }
    }

    /// A backlog is given its longest time to arrive, from when it begins to, and there is room for it.
    #[cold]
    fn extend_backlog(&mut self, gap: Time, now: Time) {
        let (unread, is_full) = (self.input.bytes().len(), self.presence() == Presence::Unknown);
        let end = if is_full { Time(u64::MAX) } else { now + HANG_UP_DELAY * MAX_DELAYS };
        let Backlog { bytes, until } = &mut self.liveness.backlog;
        if *until <= gap {
            if self.input_at.is_none() && unread > 0 {
                *until = end;
            }
        } else if now >= *until {
            return;
        } else if is_full || end < *until {
            *until = end;
        }
        *bytes = unread;
    }

    /// Whether its commands must wait for a poll that brings no more of them.
    #[inline]
    pub(super) fn is_being_read_out(&mut self, turn: &Turn) -> bool {
        if (self.liveness.read_out.is_some() || turn.now.time < self.liveness.awaited_until)
            && self.liveness.read_out_after == turn.gaps.noticed_in
        {
            self.review_delay(turn);
        }
        self.liveness.read_out_after != turn.gaps.noticed_in
            && !self.is_starved
            && self.read_out(turn)
    }

    #[cold]
    fn read_out(&mut self, turn: &Turn) -> bool {
        let (now, &Gaps { poll, read_through, noticed_in, absence, .. }) =
            (turn.now.time, turn.gaps);
        if turn.gaps.suspects(self.liveness.opened_at, now) {
            if std::mem::take(&mut self.liveness.has_new_input) {
                self.liveness.last_input_in = poll;
            }
            self.liveness.read_out = self.has_room_to_read_out(turn).then(ReadOut::default);
            match self.presence() {
                Presence::There if read_through <= self.liveness.last_input_in.max(noticed_in) => {
                    return true;
                }
                Presence::Unknown if self.liveness.read_out.is_none() => {
                    self.refuse_unread_writes(turn)
                }
                Presence::Unknown => {
                    self.conversation.client.note_absence(turn, absence, now + RESET_DELAY)
                }
                Presence::There => self.liveness.awaited_until = now + HANG_UP_DELAY,
                Presence::Gone => {}
            }
        }
        self.liveness.read_out_after = noticed_in;
        false
    }

    /// Has writes wait on while a backlog is still arriving, as one does when TCP resumes.
    #[cold]
    fn review_delay(&mut self, turn: &Turn) {
        let has_room = self.has_room_to_read_out(turn);
        let (now, Liveness { read_out, awaited_until, .. }) = (turn.now.time, &mut self.liveness);
        if !has_room {
            *read_out = None;
            let has_backlog = self.input.bytes().len() >= BACKLOG_BYTES;
            if now < *awaited_until && (has_backlog || self.presence() == Presence::Unknown) {
                self.refuse_unread_writes(turn);
            }
        } else if read_out.is_none() {
            // There was no room when the wait began.
            *read_out = Some(ReadOut::default());
        } else if let Some(ReadOut { delays, bytes }) = read_out.take_if(|_| *awaited_until <= now)
            && bytes >= BACKLOG_BYTES
            && delays + 1 < MAX_DELAYS
        {
            *awaited_until = *awaited_until + HANG_UP_DELAY;
            *read_out = Some(ReadOut { delays: delays + 1, bytes: 0 });
        }
    }

    /// It cannot be read to its end. If its client has gone, the refusals will draw a reset.
    /// So the first of them does not wait for a share.
    pub(super) fn refuse_unread_writes(&mut self, turn: &Turn) {
        self.flow.admit_one();
        self.watch.is_lost_until = turn.now.time + RESET_DELAY;
        self.conversation.client.note_unread(turn, turn.now.time + RESET_DELAY);
    }
}
