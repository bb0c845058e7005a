//! How often a leader that hears from too few nodes may give way to a standby. If the next one hears
//! no better, the fault is not the leader's, and taking turns only stops what still works.

use std::time::Duration;

use tidemark_dpr::Time;

const AT_MOST_EVERY: Duration = Duration::from_secs(30);
const MAX_SLOW_WAIT: Duration = Duration::from_secs(240);

/// Slow links have a limit of their own. It takes workers seconds to find a link slow, so every new
/// leader hears enough of them at first, and that shows nothing.
#[derive(Default)]
pub(super) struct Abdications {
    if_cut_off_at: Time,
    if_slowed_at: Time,
    /// The last wait for that, which doubles for as long as the links stay slow.
    slow_wait: Duration,
}

impl Abdications {
    pub fn allow(&self, now: Time, is_slowed: bool) -> bool {
        now >= if is_slowed { self.if_slowed_at } else { self.if_cut_off_at }
    }

    pub fn record(&mut self, now: Time, is_slowed: bool) {
        if is_slowed {
            let has_lasted = now - self.if_slowed_at < AT_MOST_EVERY;
            let doubled = if has_lasted { self.slow_wait * 2 } else { Duration::ZERO };
            self.slow_wait = doubled.clamp(AT_MOST_EVERY, MAX_SLOW_WAIT);
            self.if_slowed_at = now + self.slow_wait;
        } else {
            self.if_cut_off_at = now + AT_MOST_EVERY;
        }
    }

    /// Being cut off after this is a new fault.
    pub fn note_hearing_enough(&mut self, now: Time) {
        self.if_cut_off_at = now;
    }
}
