//! Judges the store by how long it takes to finish requests. One that never fails may still be of no use.
//!
//! | The store | What follows |
//! | --- | --- |
//! | Was slow over its last request | A standby gives the leader longer to write |
//! | Has spent a fifth of the recent time in slow requests | It is *too slow*. Standbys stay that patient, and the leader [does without it](crate::fallback), if it may |
//! | Has then been quick for its *probation*, which doubles with each relapse | It is used again |
//! | Has had one request for seconds | Operators are told that it is not working |

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_dpr::Time;

use crate::{StoreReply, StoreRequest};

/// A request is slow if it takes over this share of a lease. A lease that is set short makes no store slower.
const SLOW_SHARE_OF_LEASE: u32 = 2;
const MIN_SLOW: Duration = Duration::from_millis(300);
/// A large write gets longer.
const TIME_PER_BYTE: Duration = Duration::from_micros(1);
/// It takes both, so that an election of etcd's, or a pause of this process, does not count.
const SLOW_REQUESTS: usize = 3;
const SLOW_FOR: Duration = Duration::from_secs(4);
const RECENT: Duration = Duration::from_secs(20);
const MIN_PROBATION: Duration = Duration::from_secs(3);
const MAX_PROBATION: Duration = Duration::from_secs(24);
const RELAPSE_WITHIN: Duration = Duration::from_secs(60);
const SAMPLE_EVERY: Duration = Duration::from_millis(50);
const HUNG_AFTER: Duration = Duration::from_secs(3);

struct Request {
    sent: Time,
    /// Nobody knows how large the answer to a whole read should be.
    has_known_size: bool,
    slow_after: Duration,
    is_logged: bool,
}

#[derive(Default)]
pub(super) struct StoreTiming {
    request: Option<Request>,
    /// How long the last request took, if it was slow.
    delay: Option<Duration>,
    /// When each recent slow request ended, and how long it took.
    slow: VecDeque<(Time, Duration)>,
    /// The end and the length of the latest.
    probation: Option<(Time, Duration)>,
    sample_at: Time,
}

impl StoreTiming {
    pub fn note_request(&mut self, now: Time, request: &StoreRequest, lease: Duration) {
        let bytes = match request {
            StoreRequest::Swap(swap) => Some(swap.puts.iter().map(|it| it.1.len() as u32).sum()),
            StoreRequest::Read | StoreRequest::ReadRevision => None,
        };
        let slow_after =
            (lease / SLOW_SHARE_OF_LEASE).max(MIN_SLOW) + TIME_PER_BYTE * bytes.unwrap_or(0);
        let has_known_size = !matches!(request, StoreRequest::Read);
        self.request = Some(Request { sent: now, has_known_size, slow_after, is_logged: false });
    }

    pub fn note_reply(&mut self, now: Time, reply: &StoreReply) {
        let Some(Request { sent, has_known_size, slow_after, .. }) = self.request.take() else {
            return;
        };
        self.delay = Some(now - sent).filter(|&took| took > slow_after);
        // An outage says nothing of how quick the store is once it is back.
        let Some(took) = self.delay.filter(|_| !matches!(reply, StoreReply::Failed(_))) else {
            return;
        };
        if has_known_size {
            self.slow.retain(|&(ended, _)| now - ended < RECENT);
            self.slow.push_back((now, took));
        }
        let total: Duration = self.slow.iter().map(|it| it.1).sum();
        let length = match self.probation {
            Some((end, length)) if sent < end => length,
            _ if !has_known_size || self.slow.len() < SLOW_REQUESTS || total < SLOW_FOR => return,
            Some((end, length)) if sent - end < RELAPSE_WITHIN => MAX_PROBATION.min(2 * length),
            _ => MIN_PROBATION,
        };
        self.probation = Some((now + length, length));
    }

    /// How long a request may take, if the last was slow or the store is too slow.
    pub fn delay(&self, now: Time) -> Option<Duration> {
        let total: Duration = self.slow.iter().map(|it| it.1).sum();
        let usual = total.checked_div(self.slow.len() as u32);
        self.delay.or(usual.filter(|_| self.is_too_slow(now)))
    }

    pub fn is_too_slow(&self, now: Time) -> bool {
        self.probation.is_some_and(|(end, _)| now < end)
    }

    /// For a leader that has left the store. Its few attempts to go back could all be quick by chance.
    pub fn poll_sample(&mut self, now: Time) -> Option<StoreRequest> {
        (self.is_too_slow(now) && now >= self.sample_at).then(|| {
            self.sample_at = now + SAMPLE_EVERY;
            StoreRequest::ReadRevision
        })
    }

    /// That delay, in words for an operator.
    pub fn slowness(&self, now: Time) -> Option<String> {
        Some(format!("each write takes up to about {} ms", self.delay(now)?.as_millis()))
    }

    /// In words for an operator, if a request has been out for too long.
    pub fn hang(&self, now: Time) -> Option<String> {
        let waited = now - self.request.as_ref()?.sent;
        (waited > HUNG_AFTER).then(|| {
            let seconds = waited.as_secs();
            format!("the coordinator's store is not working: it has not answered for {seconds} s")
        })
    }

    /// Once for each request.
    pub fn log_hang(&mut self, now: Time) {
        if let Some((hang, request)) = self.hang(now).zip(self.request.as_mut())
            && !std::mem::replace(&mut request.is_logged, true)
        {
            tracing::warn!("{hang}");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Contents;

    /// After writes that take so long, one straight after another.
    fn is_too_slow(writes_ms: &[u64]) -> bool {
        let (mut timing, mut now) = (StoreTiming::default(), Time(0));
        let write = StoreRequest::Swap(Contents::default().swap_to(&Contents::default()));
        for &ms in writes_ms {
            timing.note_request(now, &write, Duration::from_millis(600));
            now = now + Duration::from_millis(ms);
            timing.note_reply(now, &StoreReply::Swapped);
        }
        timing.is_too_slow(now)
    }

    #[test]
    fn a_store_is_too_slow_only_if_slow_writes_take_much_of_its_time() {
        assert!(is_too_slow(&[500; 8]));
        assert!(is_too_slow(&[2500, 10, 2500, 10, 10, 2500, 10]));
        assert!(!is_too_slow(&[250; 100]));
        assert!(!is_too_slow(&[60_000, 400]));
        let seldom = [&[1000][..], &[100; 90]].concat();
        assert!(!is_too_slow(&[&seldom.repeat(10)[..], &[1000]].concat()));
    }

    #[test]
    fn a_slow_store_must_be_quick_for_longer_after_a_relapse() {
        let spell = [&[2500; 3][..], &[100; 31]].concat();
        assert!(is_too_slow(&spell[..30]));
        assert!(!is_too_slow(&spell));
        assert!(is_too_slow(&spell.repeat(2)));
        assert!(!is_too_slow(&[&spell.repeat(2)[..], &[100; 30]].concat()));
        assert!(!is_too_slow(&[&spell[..], &[100; 700], &spell].concat()));
    }
}
