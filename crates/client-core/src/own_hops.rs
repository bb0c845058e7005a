//! A client's own choice of [two hops](HopChoice).
//!
//! Among a thousand workers each may have time to spare, and so give no advice, while every client spends
//! its own on a packet for each request. So a client also counts for itself.

use tidemark_dpr::Time;
use tidemark_dpr::probe::reached;
use tidemark_proto::GroupSize;
use tidemark_proto::channels::{HopChoice, HopLimits, Traffic};

use super::Core;

/// It cannot know how many clients share its entries. Groups of half the root of the workers suit a hundred
/// clients, and cost the workers no more than larger ones do with a thousand.
const GROUP_DIVISOR: usize = 4;

pub(super) struct OwnHops {
    choice: HopChoice,
    traffic: Traffic,
    has_packet: bool,
    period_began: Time,
}

impl OwnHops {
    pub fn new(limits: HopLimits) -> OwnHops {
        let (traffic, has_packet, period_began) = Default::default();
        OwnHops { choice: HopChoice::new(limits), traffic, has_packet, period_began }
    }

    pub fn group_size(&self) -> Option<GroupSize> {
        self.choice.group_size(GROUP_DIVISOR)
    }

    #[inline]
    pub fn note_replies(&mut self, count: usize, bytes: usize) {
        self.has_packet = true;
        self.traffic.requests += count as u64;
        self.traffic.bytes += bytes as u64;
    }

    /// Call it before each read of a connection.
    #[inline]
    pub fn end_packet(&mut self) {
        self.traffic.packets += u64::from(std::mem::take(&mut self.has_packet));
    }
}

impl<T> Core<T> {
    /// For the simulator, whose clusters are small.
    pub fn set_hop_limits(&mut self, limits: HopLimits) {
        self.own_hops = OwnHops::new(limits);
    }

    /// A client of few workers times nothing.
    #[inline]
    pub(super) fn tick_own_hops(&mut self, now: Time) {
        let OwnHops { choice, period_began, .. } = &self.own_hops;
        if self.peers.count() >= choice.limits.ends / 2 || choice.group_size(1).is_some() {
            let span = now - *period_began;
            if span >= choice.limits.period {
                self.review_own_hops(now, span);
            }
        }
    }

    #[cold]
    fn review_own_hops(&mut self, now: Time, span: std::time::Duration) {
        let before = self.own_hops.group_size();
        let mut traffic = std::mem::take(&mut self.own_hops.traffic);
        traffic.ends = self.peers.take_count_of_answered();
        // Reading the replies costs about as much as writing the requests.
        let spent = self.links.take_writing_time() * 2;
        // Workers that ask for gaps have found packets dear, though the cost may not fall on this thread.
        traffic.busy = if 2 * self.peers.count_of_paced() > traffic.ends { span } else { spent };
        self.own_hops.period_began = now;
        self.own_hops.choice.judge(traffic, span, || self.peers.count());
        match self.own_hops.group_size() {
            size if size == before => {}
            Some(size) => {
                reached("hops: a client chooses two");
                let (workers, group) = (traffic.ends, size.workers());
                tracing::info!(workers, group, "reaching the workers in two hops");
            }
            None => tracing::info!("reaching the workers directly again"),
        }
        // Also for new workers, and those that it has had to reach directly for a while.
        if before.or(self.own_hops.group_size()).is_some() {
            self.peers.all().into_iter().for_each(|peer| self.choose_way(now, peer));
        }
    }
}
