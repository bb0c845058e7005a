//! Judges the store by how long it takes to finish requests. One that never fails may still be of no use.
//!
//! | The store | What follows |
//! | --- | --- |
//! | Was slow over its last request | A standby gives the leader longer to write |
//! | Has been slow over every write for some seconds | The leader [does without it](crate::fallback), if it may |
//! | Has had one request for seconds | Operators are told that it is not working |

use std::time::Duration;

use tidemark_dpr::Time;

use crate::StoreRequest;

/// A request is slow if it takes over this share of a lease. A lease that is set short makes no store slower.
const SLOW_SHARE_OF_LEASE: u32 = 2;
const MIN_SLOW: Duration = Duration::from_millis(300);
/// A large write gets longer.
const TIME_PER_BYTE: Duration = Duration::from_micros(1);
/// It takes both, so that an election of etcd's, or a pause of this process, does not count.
const SLOW_WRITES: u32 = 3;
const SLOW_FOR: Duration = Duration::from_secs(4);
const HUNG_AFTER: Duration = Duration::from_secs(3);

struct Request {
    sent: Time,
    is_write: bool,
    slow_after: Duration,
    is_logged: bool,
}

#[derive(Default)]
pub(super) struct StoreTiming {
    request: Option<Request>,
    /// How long the last request took, if it was slow.
    delay: Option<Duration>,
    /// How many writes in a row have been slow, and how long they took in all.
    slow_writes: (u32, Duration),
}

impl StoreTiming {
    pub fn note_request(&mut self, now: Time, request: &StoreRequest, lease: Duration) {
        let bytes = match request {
            StoreRequest::Swap(swap) => Some(swap.puts.iter().map(|it| it.1.len() as u32).sum()),
            StoreRequest::Read | StoreRequest::ReadRevision => None,
        };
        let slow_after =
            (lease / SLOW_SHARE_OF_LEASE).max(MIN_SLOW) + TIME_PER_BYTE * bytes.unwrap_or(0);
        self.request =
            Some(Request { sent: now, is_write: bytes.is_some(), slow_after, is_logged: false });
    }

    pub fn note_reply(&mut self, now: Time) {
        let Some(Request { sent, is_write, slow_after, .. }) = self.request.take() else { return };
        self.delay = Some(now - sent).filter(|&took| took > slow_after);
        if is_write {
            let (count, total) = self.slow_writes;
            self.slow_writes = self.delay.map(|took| (count + 1, total + took)).unwrap_or_default();
        }
    }

    /// How long the last request took, if it was slow.
    pub fn delay(&self) -> Option<Duration> {
        self.delay
    }

    pub fn is_too_slow(&self) -> bool {
        self.slow_writes.0 >= SLOW_WRITES && self.slow_writes.1 >= SLOW_FOR
    }

    /// In words for an operator, if the last write was slow.
    pub fn slowness(&self) -> Option<String> {
        let (count, total) = self.slow_writes;
        Some(format!("each write takes about {} ms", total.checked_div(count)?.as_millis()))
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

    fn is_too_slow(writes_ms: &[u64]) -> bool {
        let (mut timing, mut now) = (StoreTiming::default(), Time(0));
        let write = StoreRequest::Swap(Contents::default().swap_to(&Contents::default()));
        for &ms in writes_ms {
            timing.note_request(now, &write, Duration::from_millis(600));
            now = now + Duration::from_millis(ms);
            timing.note_reply(now);
        }
        timing.is_too_slow()
    }

    #[test]
    fn a_store_is_too_slow_only_if_every_write_is_slow_for_seconds() {
        assert!(is_too_slow(&[500; 8]));
        assert!(!is_too_slow(&[250; 100]));
        assert!(!is_too_slow(&[60_000, 400]));
        assert!(!is_too_slow(&[1000, 1000, 1000, 10, 1000, 1000, 1000]));
    }
}
