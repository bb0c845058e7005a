//! A worker's lease, and when it asks to renew it.

use tidemark_dpr::Time;
use tidemark_proto::{RenewalRequest, Timing};

#[derive(Default)]
pub(super) struct LeaseRenewal {
    lease_until: Time,
    next_number: u64,
    /// Every request below this number has been granted, or overtaken by one that was.
    granted_below: u64,
    renew_at: Time,
    /// A client waits for the next grant, to have its view confirmed.
    is_urgent_wanted: bool,
    /// There is one urgent request at a time, so that many clients' questions share one.
    is_urgent_out: bool,
}

impl LeaseRenewal {
    #[inline]
    pub fn has_lease(&self, now: Time) -> bool {
        now < self.lease_until
    }

    pub fn next_deadline(&self) -> Time {
        self.renew_at
    }

    pub fn renew_now(&mut self) {
        (self.renew_at, self.is_urgent_out) = (Time::default(), false);
    }

    /// Returns the number of the request, which has not been sent yet.
    pub fn request_urgent(&mut self) -> u64 {
        self.is_urgent_wanted = true;
        self.next_number
    }

    /// If a progress report `is_leaving` anyway, it carries a request that would soon be due.
    pub fn poll_request(
        &mut self,
        now: Time,
        timing: Timing,
        is_leaving: bool,
    ) -> Option<RenewalRequest> {
        let interval = timing.renewal_interval();
        let horizon = if is_leaving { now + interval * 3 / 5 } else { now };
        let is_urgent = self.is_urgent_wanted;
        if horizon < self.renew_at && (!is_urgent || self.is_urgent_out) {
            return None;
        }
        let request = RenewalRequest { number: self.next_number, sent: now, is_urgent };
        (self.next_number, self.renew_at) = (self.next_number + 1, now + interval);
        (self.is_urgent_wanted, self.is_urgent_out) = (false, is_urgent);
        Some(request)
    }

    /// Returns whether it is news, and not a repeat from another link.
    pub fn handle_grant(&mut self, request: RenewalRequest, timing: Timing) -> bool {
        self.lease_until = self.lease_until.max(request.sent + timing.lease());
        self.is_urgent_out &= request.number + 1 < self.next_number;
        let is_news = request.number >= self.granted_below;
        self.granted_below = self.granted_below.max(request.number + 1);
        is_news
    }
}
