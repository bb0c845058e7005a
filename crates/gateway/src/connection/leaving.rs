//! Whether a connection's client is still there, above all after a [gap](crate::gaps).

use std::time::Duration;

use tidemark_dpr::Time;

use super::Connection;
use crate::blocking::Presence;
use crate::gaps::{Gaps, Poll};
use crate::turn::Turn;

/// If a client has gone, its machine answers a reply with a reset within this time.
const RESET_DELAY: Duration = Duration::from_millis(100);

/// TCP resends one segment at a time, so a hang-up follows its write only after a delayed acknowledgement.
const HANG_UP_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Sightings {
    opened_at: Time,
    /// Its end has been announced, though input may be left before that.
    has_hung_up: bool,
    pub has_new_input: bool,
    last_input_in: Poll,
    /// The latest gap after which it has been read to its end.
    read_out_after: Poll,
    /// Until when its writes then wait for a hang-up.
    pub awaited_until: Time,
}

impl Sightings {
    pub fn since(opened_at: Time) -> Sightings {
        Sightings { opened_at, ..Sightings::default() }
    }
}

impl Connection {
    pub fn note_hang_up(&mut self) {
        self.sightings.has_hung_up = true;
    }

    /// Whether its writes may have been overtaken by their own client.
    #[inline]
    pub fn is_forsaken(&self, gaps: &Gaps, now: Time) -> bool {
        self.sightings.has_hung_up && gaps.suspects(self.sightings.opened_at, now)
    }

    pub(super) fn presence(&self) -> Presence {
        match self.wants_input() {
            _ if self.sightings.has_hung_up || self.is_abandoned() => Presence::Gone,
            true => Presence::There,
            false => Presence::Unknown,
        }
    }

    /// Whether its commands must wait for a poll that brings no more of them.
    #[inline]
    pub(super) fn is_being_read_out(&mut self, turn: &Turn) -> bool {
        self.sightings.read_out_after != turn.gaps.noticed_in
            && !self.is_starved
            && self.read_out(turn)
    }

    #[cold]
    fn read_out(&mut self, turn: &Turn) -> bool {
        let (now, &Gaps { poll, noticed_in, absence, .. }) = (turn.now.time, turn.gaps);
        if turn.gaps.suspects(self.sightings.opened_at, now) {
            if std::mem::take(&mut self.sightings.has_new_input) {
                self.sightings.last_input_in = poll;
            }
            match self.presence() {
                Presence::There if poll == self.sightings.last_input_in.max(noticed_in) => {
                    return true;
                }
                Presence::Unknown => {
                    self.conversation.silence.note_absence(turn, absence, now + RESET_DELAY)
                }
                Presence::There => self.sightings.awaited_until = now + HANG_UP_DELAY,
                Presence::Gone => {}
            }
        }
        self.sightings.read_out_after = noticed_in;
        false
    }
}
