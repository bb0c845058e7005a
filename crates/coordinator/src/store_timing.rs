//! Judges the store by how long it takes to finish requests. One that never fails may still be of no use.
//!
//! | The store | What follows |
//! | --- | --- |
//! | Was slow over its last request | A standby gives the leader longer to write, and a leader that [does without it](crate::fallback) does not go back |
//! | Has spent a fifth of the recent time in slow requests | It is *too slow*, and both of those last |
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
const MIN_PROBATION: Duration = Duration::from_secs(3);
const MAX_PROBATION: Duration = Duration::from_secs(24);
const RELAPSE_WITHIN: Duration = Duration::from_secs(60);
const SAMPLE_EVERY: Duration = Duration::from_millis(50);
const HUNG_AFTER: Duration = Duration::from_secs(3);

/// How long a slow request counts. Three that take a fifth of the time span ten times their length.
fn counts_for(took: Duration) -> Duration {
    (10 * took).clamp(Duration::from_secs(20), Duration::from_secs(100))
}

struct Request {
    sent: Time,
    /// Nobody knows how large the answer to a whole read should be.
    has_known_size: bool,
    is_write: bool,
    slow_after: Duration,
    for_size: Duration,
    is_logged: bool,
}

/// A request that failed slowly.
struct Timeout {
    took: Duration,
    is_write: bool,
}

#[derive(Default)]
pub(super) struct StoreTiming {
    request: Option<Request>,
    /// How long the last request took, if it was slow.
    delay: Option<Duration>,
    /// The last request, if it timed out. An outage counts as one slow request, when it ends.
    timeout: Option<Timeout>,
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
            StoreRequest::Read | StoreRequest::ReadRevision | StoreRequest::TryWrite => None,
        };
        let for_size = TIME_PER_BYTE * bytes.unwrap_or(0);
        let slow_after = (lease / SLOW_SHARE_OF_LEASE).max(MIN_SLOW) + for_size;
        let has_known_size = !matches!(request, StoreRequest::Read);
        let is_write = matches!(request, StoreRequest::Swap(_));
        self.request = Some(Request {
            sent: now,
            has_known_size,
            is_write,
            slow_after,
            for_size,
            is_logged: false,
        });
    }

    pub fn forget_request(&mut self) {
        self.request = None;
    }

    pub fn note_reply(&mut self, now: Time, reply: &StoreReply) {
        let Some(request) = self.request.take() else { return };
        let Request { sent, is_write, .. } = request;
        self.delay = Some(now - sent).filter(|&took| took > request.slow_after);
        let counted = if matches!(reply, StoreReply::Failed(_)) {
            self.timeout = self.delay.map(|took| Timeout { took, is_write });
            None
        } else {
            match self.timeout.take() {
                // A store that is only out of space fails a write, and answers the next read at once.
                Some(timeout) if !timeout.is_write || self.delay.is_some() => {
                    Some(timeout.took + (now - sent))
                }
                _ => self.delay.filter(|_| request.has_known_size),
            }
        };
        if let Some(took) = counted {
            self.slow.retain(|&(ended, took)| now - ended < counts_for(took));
            self.slow.push_back((now, took));
        } else if self.delay.is_none() {
            return;
        }
        let total: Duration = self.slow.iter().map(|it| it.1).sum();
        let length = match self.probation {
            Some((end, length)) if sent < end => length,
            _ if counted.is_none() || self.slow.len() < SLOW_REQUESTS || total < SLOW_FOR => return,
            Some((end, length)) if sent - end < RELAPSE_WITHIN => MAX_PROBATION.min(2 * length),
            _ => MIN_PROBATION,
        };
        self.probation = Some((now + length, length));
    }

    /// When the request that is out will be late, if a small one may take `timeout`.
    pub fn late_at(&self, timeout: Duration) -> Option<Time> {
        self.request.as_ref().map(|it| it.sent + timeout + it.for_size)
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

    #[derive(Clone, Copy)]
    enum Call {
        Write,
        FailedWrite,
        Read,
        FailedRead,
    }

    /// After calls that take so long, one straight after another.
    fn is_too_slow_after(calls_ms: &[(Call, u64)]) -> bool {
        let (mut timing, mut now) = (StoreTiming::default(), Time(0));
        let write = StoreRequest::Swap(Contents::default().swap_to(&Contents::default()));
        for &(call, ms) in calls_ms {
            let failed = StoreReply::Failed("timed out".into());
            let (request, reply) = match call {
                Call::Write => (&write, StoreReply::Swapped),
                Call::FailedWrite => (&write, failed),
                Call::Read => (&StoreRequest::Read, StoreReply::Contents(Contents::default())),
                Call::FailedRead => (&StoreRequest::Read, failed),
            };
            timing.note_request(now, request, Duration::from_millis(600));
            now = now + Duration::from_millis(ms);
            timing.note_reply(now, &reply);
        }
        timing.is_too_slow(now)
    }

    fn is_too_slow(writes_ms: &[u64]) -> bool {
        is_too_slow_after(&Vec::from_iter(writes_ms.iter().map(|&ms| (Call::Write, ms))))
    }

    #[test]
    fn a_store_that_keeps_hanging_is_too_slow() {
        let hang = [(Call::FailedWrite, 5000), (Call::Read, 3500), (Call::Write, 10)];
        let then_quick_for =
            |seconds: usize| [&hang[..], &vec![(Call::Write, 100); 10 * seconds]].concat();
        for (seconds, is_too_slow) in [(0, true), (2, true), (30, true), (60, false)] {
            assert_eq!(
                is_too_slow_after(&[&then_quick_for(seconds).repeat(2)[..], &hang].concat()),
                is_too_slow
            );
        }
        assert!(is_too_slow_after(&[(Call::FailedRead, 5000), (Call::Read, 10)].repeat(3)));
    }

    #[test]
    fn one_outage_or_a_lack_of_space_does_not_make_a_store_too_slow() {
        let outage = [&[(Call::FailedRead, 5000); 10][..], &[(Call::Read, 1000)]].concat();
        assert!(!is_too_slow_after(&outage));
        assert!(!is_too_slow_after(&[(Call::FailedWrite, 5000), (Call::Read, 10)].repeat(10)));
    }

    #[test]
    fn a_request_that_times_out_starts_the_probation_again() {
        let then = [(Call::Read, 10), (Call::Write, 10)];
        for failure in [Call::FailedRead, Call::FailedWrite] {
            let calls = [&[(Call::Write, 2500); 3][..], &[(failure, 5000)], &then].concat();
            assert!(is_too_slow_after(&calls));
        }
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
