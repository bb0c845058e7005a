//! Whether the leader has gone, by its heartbeats and by the leases that it grants.
//!
//! A standby *suspects* a leader whose heartbeats have stopped, and claims without waiting for the store to go quiet.
//! But the fault may be its own path to that leader. So each witness that it asks for a report says when it last got a
//! lease, and a recent one calls the claim off before it has taken a term.

use std::time::Duration;

use tidemark_dpr::Time;

use crate::timing::{QUIET_STORE, SUSPICION_LASTS, Timing};

#[derive(Clone, Copy)]
struct Heartbeat {
    at: Time,
    next_by: Time,
    timing: Timing,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Suspicion {
    last: Option<Heartbeat>,
    /// A lease that was asked for before this may be from a leader that is known to have gone.
    vacant_since: Time,
}

impl Suspicion {
    pub fn handle_heartbeat(&mut self, now: Time, timing: Timing, timeout: Duration) {
        self.last = Some(Heartbeat { at: now, next_by: now + timeout, timing });
    }

    /// The leader has resigned, or was this coordinator.
    pub fn handle_vacancy(&mut self, now: Time) {
        self.vacant_since = now;
        self.last.iter_mut().for_each(|last| last.next_by = now);
    }

    /// When it begins or began, and the timeouts of the leader's lease.
    pub fn begins(&self) -> Option<(Time, Timing)> {
        self.last.map(|last| (last.next_by, last.timing))
    }

    pub fn holds(&self, now: Time) -> bool {
        self.last.is_some_and(|last| now >= last.next_by)
    }

    pub fn expire(&mut self, now: Time) {
        self.last.take_if(|last| now - last.next_by > SUSPICION_LASTS);
    }

    /// Takes a worker's word that it was granted a lease which it asked for so long `ago`. Gives `true` if that shows
    /// a leader at work. One that died may have granted some a little after its last heartbeat, so it asks again soon.
    pub fn handle_grant(&mut self, now: Time, ago: Duration) -> bool {
        let suspected = self.last.filter(|_| self.holds(now));
        let silence = suspected.map_or(QUIET_STORE, |last| QUIET_STORE.min(now - last.at));
        let is_at_work = ago < (silence * 3 / 4).min(now - self.vacant_since);
        if let Some(last) = suspected.filter(|_| is_at_work) {
            let next_by = now + silence / 4;
            self.last = (silence < QUIET_STORE).then_some(Heartbeat { next_by, ..last });
        }
        is_at_work
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a lease that was asked for so long ago shows a leader, this long after its last heartbeat.
    fn shows_leader(silence_ms: u64, ago_ms: u64) -> bool {
        let (ms, mut suspicion) = (Duration::from_millis, Suspicion::default());
        let heard = Time(0) + ms(10_000);
        suspicion.handle_heartbeat(heard, Timing::of(ms(600)), ms(180));
        suspicion.handle_grant(heard + ms(silence_ms), ms(ago_ms))
    }

    #[test]
    fn a_grant_shows_a_leader_unless_it_is_from_about_when_the_heartbeats_stopped() {
        assert!(shows_leader(180, 100) && shows_leader(2000, 300));
        assert!(!shows_leader(180, 150) && !shows_leader(2000, 400));
    }

    #[test]
    fn a_recent_heartbeat_makes_no_grant_too_old() {
        assert!(shows_leader(30, 100));
    }
}
