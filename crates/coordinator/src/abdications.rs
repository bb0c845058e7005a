//! How often a leader that hears from too few nodes may give way to a standby. If the next one hears
//! no better, the fault is not the leader's, and taking turns only stops what still works.

use std::time::Duration;

use tidemark_dpr::Time;

const AT_MOST_EVERY: Duration = Duration::from_secs(30);
const MAX_WAIT: Duration = Duration::from_secs(240);

#[derive(Clone, Copy)]
pub(super) enum Cause {
    CutOff,
    Slowed,
    /// A standby hears more nodes, or has the store that it lacks.
    Outdone,
    /// Its node is drained, and no longer in the config of the one that is left.
    Drained,
    /// Its machine is slow, keeps pausing or loses packets.
    Sick,
}

impl Cause {
    pub fn reason(self) -> &'static str {
        match self {
            Cause::CutOff | Cause::Slowed => "it hears from too few nodes",
            Cause::Drained => "its node has left the cluster",
            Cause::Outdone => "a standby hears from more nodes, or can reach the store",
            Cause::Sick => "its machine is slow or keeps pausing, or loses packets",
        }
    }
}

/// Each cause has a limit of its own, and only that for being cut off is ever lifted. It takes seconds
/// to find a link slow or a standby better, so every new leader seems well at first, and that shows nothing.
#[derive(Default)]
pub(super) struct Abdications {
    if_cut_off_at: Time,
    if_slowed: Backoff,
    if_outdone: Backoff,
}

/// A wait that doubles for as long as its cause lasts.
#[derive(Default)]
struct Backoff {
    until: Time,
    wait: Duration,
}

impl Backoff {
    fn begin(&mut self, now: Time) {
        let has_lasted = now - self.until < AT_MOST_EVERY;
        let doubled = if has_lasted { self.wait * 2 } else { Duration::ZERO };
        self.wait = doubled.clamp(AT_MOST_EVERY, MAX_WAIT);
        self.until = now + self.wait;
    }
}

impl Abdications {
    pub fn allow(&self, now: Time, cause: Cause) -> bool {
        now >= match cause {
            Cause::CutOff => self.if_cut_off_at,
            Cause::Slowed | Cause::Sick => self.if_slowed.until,
            Cause::Outdone | Cause::Drained => self.if_outdone.until,
        }
    }

    pub fn record(&mut self, now: Time, cause: Cause) {
        match cause {
            Cause::CutOff => self.if_cut_off_at = now + AT_MOST_EVERY,
            Cause::Slowed | Cause::Sick => self.if_slowed.begin(now),
            Cause::Outdone | Cause::Drained => self.if_outdone.begin(now),
        }
    }

    /// Being cut off after this is a new fault.
    pub fn note_hearing_enough(&mut self, now: Time) {
        self.if_cut_off_at = now;
    }
}
