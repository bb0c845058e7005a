//! How long a heartbeat has lately waited for the answers of one coordinator or relay.
//!
//! A machine that pauses, loses packets or is far away shows it here alike. One whose event loops are
//! merely full does not, since the heartbeat has a thread that does nothing else.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_dpr::Time;

/// A shorter wait, as for a busy processor, is no lapse.
const PROMPT_SHARE_OF_LEASE: u32 = 8;
/// TCP soon makes good a heartbeat's lost packet, but a busy link's loss costs far more. So it counts for this.
const LOSS_SHARE_OF_LEASE: u32 = 4;
const LEASES_REMEMBERED: u32 = 16;
/// One that has not answered for so many leases is down, and says nothing about this machine.
const LEASES_UNTIL_DOWN: u32 = 5;

#[derive(Default)]
pub(crate) struct Lapses {
    answered_at: Option<Time>,
    /// Whether a packet has been lost since then.
    has_lost: bool,
    /// Whether the last answer was late.
    was_late: bool,
    /// When each ended, and what it counts for.
    recent: VecDeque<(Time, Duration)>,
}

/// How answers are expected.
#[derive(Clone, Copy)]
pub(crate) struct Expected {
    pub lease: Duration,
    pub every: Duration,
    /// How long a hearer that is well may keep one back.
    pub held_for: Duration,
}

impl Lapses {
    /// The next answer counts as late.
    pub fn note_loss(&mut self) {
        self.has_lost = true;
    }

    /// One stall counts once, however many answers it held up, and for one lease at most. A wait that is shorter
    /// than a loss counts only after another, since a burst of log on a busy link causes those.
    pub fn note_answer(&mut self, now: Time, sent: Time, expected: Expected) {
        let Expected { lease, every, held_for } = expected;
        let gap = now - self.answered_at.replace(now).unwrap_or(now);
        let wait = (now - sent).max(gap.saturating_sub(every)).saturating_sub(held_for);
        let wait =
            wait.max(lease / LOSS_SHARE_OF_LEASE * std::mem::take(&mut self.has_lost).into());
        self.recent.retain(|&(at, _)| now - at < lease * LEASES_REMEMBERED);
        let was_late = std::mem::replace(&mut self.was_late, wait > lease / PROMPT_SHARE_OF_LEASE);
        if self.was_late && (was_late || wait >= lease / LOSS_SHARE_OF_LEASE) {
            self.recent.push_back((now, wait.min(gap).min(lease)));
        }
    }

    /// `None` if the hearer is down.
    pub fn total(&self, now: Time, lease: Duration) -> Option<Duration> {
        self.answered_at.filter(|&at| now - at < lease * LEASES_UNTIL_DOWN)?;
        Some(self.recent.iter().map(|&(_, lapse)| lapse).sum())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After twenty seconds of questions, each answered at the millisecond that `answered` gives.
    fn total_ms(answered: impl Fn(u64) -> u64) -> u128 {
        let (ms, mut lapses) = (Duration::from_millis, Lapses::default());
        let expected = Expected { lease: ms(600), every: ms(150), held_for: Duration::ZERO };
        for sent in (0..20_000).step_by(150) {
            lapses.note_answer(Time(0) + ms(answered(sent)), Time(0) + ms(sent), expected);
        }
        lapses.total(Time(0) + ms(20_000), expected.lease).unwrap().as_millis()
    }

    #[test]
    fn a_lost_packet_counts_though_the_answer_is_prompt() {
        let (ms, mut lapses) = (Duration::from_millis, Lapses::default());
        let expected = Expected { lease: ms(600), every: ms(150), held_for: Duration::ZERO };
        for at in [0, 150, 300].map(|at| Time(0) + ms(at)) {
            lapses.note_answer(at, at, expected);
            (at == Time(0)).then(|| lapses.note_loss());
        }
        assert_eq!(lapses.total(Time(0) + ms(300), expected.lease), Some(ms(150)));
    }

    #[test]
    fn a_short_wait_is_nothing_a_stall_counts_once_and_a_steady_delay_adds_up() {
        assert_eq!(total_ms(|sent| sent + 70), 0);
        assert_eq!(total_ms(|sent| sent + if sent % 300 == 0 { 120 } else { 0 }), 0);
        assert_eq!(
            total_ms(|sent| if (12_000..16_000).contains(&sent) { 16_050 } else { sent }),
            600
        );
        assert_eq!(total_ms(|sent| if (2000..6000).contains(&sent) { 6000 } else { sent }), 0);
        assert_eq!(total_ms(|sent| sent + 100), 6400);
    }
}
