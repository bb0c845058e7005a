//! How long an [untimed](crate::client::TimeoutPolicy) connection stays so: one timeout past the last sign of its client.
//!
//! A client that has died may have a successor, whose writes its own must not replace. No hang-up comes
//! from a dead machine, so the sign is a packet. But a dead process's machine still sends those, while
//! its hang-up waits behind unread input. So a packet counts only if all input has been read, or as of
//! the last reply, which would have drawn a reset.

use std::time::Duration;

use tidemark_dpr::Time;

use super::Connection;
use super::leaving::{HANG_UP_DELAY, MAX_DELAYS};
use crate::client::{Presence, RUN_TIMEOUT, TimeoutPolicy};
use crate::thread::Turn;

/// What the kernel knows of a client.
#[derive(Clone, Copy, Debug)]
pub struct Contact {
    /// Since the last packet from its machine.
    pub silent_for: Duration,
    pub has_unread_input: bool,
}

impl Contact {
    /// How often the driver must have TCP probe a silent client, once it has been asked about it.
    pub const PROBE_EVERY: Duration = Duration::from_secs(1);
}

impl Connection {
    /// However short the timeout, one probe may be lost.
    fn contact_expiry(&self, turn: &Turn) -> Time {
        self.liveness.seen_at + turn.config.op_timeout.max(Contact::PROBE_EVERY * 5 / 2)
    }

    /// Returns false if it cannot tell yet, because what came during a pause is still being read.
    pub fn review_contact(&mut self, turn: &mut Turn, ask: impl FnOnce() -> Contact) -> bool {
        let now = turn.now.time;
        let is_waiting = self.conversation.client.is_untimed() && self.is_owed();
        let is_first = !std::mem::replace(&mut self.liveness.is_probed, true);
        let Some(contact) = (is_waiting || is_first).then(ask).filter(|_| is_waiting) else {
            (self.liveness.seen_at, self.liveness.doubted_at) = (now, None);
            return true;
        };
        let heard_at = Time((now - Time(0)).saturating_sub(contact.silent_for).as_nanos() as u64);
        let is_all_read = !contact.has_unread_input && self.presence() == Presence::There;
        let is_doubted = turn.gaps.is_waking || self.liveness.doubted_at.is_some();
        let was_paused = is_doubted && self.contact_expiry(turn) <= now;
        if was_paused {
            let delay = HANG_UP_DELAY * if is_all_read { 1 } else { MAX_DELAYS };
            if now < *self.liveness.doubted_at.get_or_insert(now) + delay {
                return false;
            }
        }
        self.liveness.doubted_at = None;
        if is_all_read || !was_paused {
            let open_at =
                if is_all_read { now } else { self.conversation.client.waiting_since(turn) };
            self.liveness.seen_at = self.liveness.seen_at.max(heard_at.min(open_at));
        }
        if self.contact_expiry(turn) <= now {
            self.start_timeouts(turn, now, TimeoutPolicy::Lapsed);
        }
        true
    }

    /// A client that has left may have written elsewhere since, so what has waited long ends at once.
    #[inline]
    pub(super) fn review_timeout_policy(&mut self, turn: &mut Turn) {
        let timeout = turn.config.op_timeout;
        let due = match self.conversation.client.timeout_policy() {
            TimeoutPolicy::Untimed | TimeoutPolicy::Ending if self.presence() == Presence::Gone => {
                self.conversation.client.waiting_since(turn) + timeout
            }
            TimeoutPolicy::Ending => {
                self.contact_expiry(turn).min(turn.now.time + timeout.min(RUN_TIMEOUT))
            }
            TimeoutPolicy::Unknown => {
                self.liveness.seen_at = turn.now.time;
                return;
            }
            TimeoutPolicy::Untimed | TimeoutPolicy::Lapsed | TimeoutPolicy::Timed => return,
        };
        self.start_timeouts(turn, due, TimeoutPolicy::Timed);
    }

    #[inline]
    pub(super) fn resume_untimed(&mut self, turn: &Turn) {
        if self.conversation.client.timeout_policy() == TimeoutPolicy::Lapsed && !self.is_owed() {
            self.conversation.client.set_timeout_policy(TimeoutPolicy::Untimed);
            self.liveness.seen_at = turn.now.time;
        }
    }

    #[cold]
    fn start_timeouts(&mut self, turn: &mut Turn, due: Time, next: TimeoutPolicy) {
        if due.max(self.conversation.client.waiting_since(turn) + turn.config.op_timeout)
            <= turn.now.time
        {
            self.refuse_unread_writes(turn);
        }
        self.conversation.client.set_timeout_policy(next);
        self.conversation.set_deadline(turn, due);
    }
}
