//! How far this process's monotonic clock may lately have jumped.
//!
//! A live feed is confirmed many times a second, so a jump looks like a silence of that length, and
//! cannot be told from one. So after a silence the client asks its worker for the time. If that
//! worker's clock has jumped too, the leader sees the gap in its beats, and replaces the clock.
//! Until both have had time to happen, the client's copy may be ahead by the sum of the silences.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_proto::ClusterClock;

/// A feed that has not been confirmed for this long is given up.
pub const MAX_SILENCE: Duration = Duration::from_millis(400);
/// A silence counts until the feed has been live for this long since.
const MEMORY: Duration = Duration::from_secs(2);
/// None counts for more, since a longer one makes the copy [stale](ClusterClock::is_stale).
const MAX_LENGTH: Duration = ClusterClock::TELL_EVERY.saturating_mul(3);

#[derive(Default)]
pub struct Silences {
    heard_at: Option<Time>,
    /// For how long the feed has been live. No jump moves this by more than [`MAX_SILENCE`].
    live: Duration,
    /// What `live` was as each ended, and its length. There are at most `MEMORY / MAX_SILENCE`.
    recent: VecDeque<(Duration, Duration)>,
}

impl Silences {
    pub fn note_heard(&mut self, now: Time) {
        let gap = self.gap(now);
        (self.heard_at, self.live) = (Some(now), self.live + gap.min(MAX_SILENCE));
        if gap > MAX_SILENCE {
            self.recent.push_back((self.live, gap));
        }
        while self.recent.front().is_some_and(|&(ended, _)| ended + MEMORY <= self.live) {
            self.recent.pop_front();
        }
    }

    pub fn is_silent(&self, now: Time) -> bool {
        self.gap(now) > MAX_SILENCE
    }

    /// With the one that has not ended yet.
    pub fn total(&self, now: Time) -> Duration {
        let open = self.is_silent(now).then(|| self.gap(now));
        self.recent.iter().map(|&(_, length)| length).chain(open).sum()
    }

    fn gap(&self, now: Time) -> Duration {
        self.heard_at.map_or(Duration::ZERO, |at| (now - at).min(MAX_LENGTH))
    }
}
