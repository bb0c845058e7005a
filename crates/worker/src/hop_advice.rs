//! Counts a worker's packets and clients, and tells the clients when they should come in [two hops](HopChoice).

use tidemark_dpr::Time;
use tidemark_dpr::probe::reached;
use tidemark_proto::channels::{HopChoice, HopLimits, Traffic};
use tidemark_proto::{GroupSize, Link, Links, WorkerToClient};

pub(super) struct HopAdvice {
    choice: HopChoice,
    pub traffic: Traffic,
    has_packet: bool,
    /// The period's number, when it began, and the worker's counts of requests and large replies then.
    period: (u32, Time, [u64; 2]),
    /// By link index, the last period in which it brought requests.
    seen_in: Vec<u32>,
}

impl HopAdvice {
    pub fn new(limits: HopLimits, now: Time) -> HopAdvice {
        HopAdvice {
            choice: HopChoice::new(limits),
            traffic: Traffic::default(),
            has_packet: false,
            period: (1, now, [0; 2]),
            seen_in: Vec::new(),
        }
    }

    /// A worker that has never had so many links counts nothing.
    #[inline(always)]
    pub fn note_requests(&mut self, link: Link, bytes: usize, links: &mut Links) {
        if links.most_ever_open() >= self.choice.limits.ends && bytes > 0 {
            self.count(link, bytes, links);
        }
    }

    /// Call it after each read of a connection.
    #[inline(always)]
    pub fn end_packet(&mut self) {
        self.traffic.packets += u64::from(std::mem::take(&mut self.has_packet));
    }

    /// Each link is told once in a period, with its replies, so advice needs no packet and no record.
    fn count(&mut self, link: Link, bytes: usize, links: &mut Links) {
        if links.is_looped(link) {
            return;
        }
        self.has_packet = true;
        self.traffic.bytes += bytes as u64;
        if !self.is_first_in_period(link.index()) {
            return;
        }
        // Threads that share a connection are one client.
        let connection = links.connection_of(link) as usize;
        let is_gathered = links.is_gathered(link);
        if is_gathered || connection == link.index() || self.is_first_in_period(connection) {
            self.traffic.ends += 1;
        }
        if is_gathered || self.group_size().is_some() {
            links.send(link, &WorkerToClient::Hops(self.group_size()));
        }
    }

    fn is_first_in_period(&mut self, index: usize) -> bool {
        self.seen_in.resize(self.seen_in.len().max(index + 1), 0);
        std::mem::replace(&mut self.seen_in[index], self.period.0) != self.period.0
    }

    /// A worker then writes to C/g clients, and to g workers as an entry and as an owner.
    fn group_size(&self) -> Option<GroupSize> {
        self.choice.group_size(2)
    }

    /// `totals` are the worker's counts of requests, and of the bytes of large replies.
    pub fn review(&mut self, now: Time, totals: [u64; 2], workers: impl FnOnce() -> usize) {
        let (number, began, before) = self.period;
        if now - began < self.choice.limits.period {
            return;
        }
        self.period = (number.wrapping_add(1), now, totals);
        let mut traffic = std::mem::take(&mut self.traffic);
        traffic.requests = totals[0] - before[0];
        traffic.bytes += totals[1] - before[1];
        let before = self.group_size();
        self.choice.judge(traffic, now - began, workers);
        match self.group_size() {
            size if size == before => {}
            Some(size) => {
                reached("hops: a worker advises two");
                let (clients, group) = (traffic.ends, size.workers());
                tracing::info!(clients, group, "asking clients to come in two hops");
            }
            None => {
                reached("hops: a worker advises one again");
                tracing::info!("asking clients to come directly again");
            }
        }
    }
}
