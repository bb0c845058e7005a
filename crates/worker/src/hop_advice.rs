//! Deciding whether this worker's clients should reach it in two hops, and telling them.
//!
//! With many clients each packet brings about one request, and costs more than running it. Sent through
//! one *entry* for each group of workers, requests arrive in fewer and fuller packets, some milliseconds later.
//!
//! - The advice begins when the worker is busy with thin packets from many connections.
//! - It is first on trial. Clients that wait for each reply are slowed by the delay, so if the rate falls
//!   the advice ends, and the next trial comes later each time.
//! - It then lasts until the clients or the rate have long been halved. Two hops change neither of those,
//!   as they do the packets and the time spent, so the advice does not undo its own reason.

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_dpr::probe::reached;
use tidemark_proto::{GroupSize, Link, Links, WorkerToClient};

/// Fuller packets than this leave too little to save.
const MAX_REQUESTS_PER_PACKET: u64 = 8;
/// Larger requests and replies than this cost more to pass on than their packets do.
const MAX_BYTES_PER_REQUEST: u64 = 2 << 10;
/// These all count periods.
const PERIODS_TO_BEGIN: u32 = 2;
const TRIAL_PERIODS: u32 = 6;
const PERIODS_TO_END: u32 = 20;
const FIRST_REST: u32 = 20;
const LONGEST_REST: u32 = 1280;

/// The least for which two hops win (journal/871-two-hops.md). Only the simulator has others.
#[derive(Clone, Copy, Debug)]
pub struct HopLimits {
    pub period: Duration,
    pub clients: usize,
    /// In the cluster, and so in a group.
    pub workers: usize,
    pub packets_per_s: u64,
    /// Of the worker's time.
    pub busy_percent: u32,
}

impl Default for HopLimits {
    fn default() -> HopLimits {
        let period = Duration::from_millis(500);
        HopLimits { period, clients: 128, workers: 8, packets_per_s: 4000, busy_percent: 33 }
    }
}

/// What came in one period.
#[derive(Clone, Copy, Default)]
pub(super) struct Traffic {
    clients: usize,
    packets: u64,
    requests: u64,
    bytes: u64,
    pub busy: Duration,
}

#[derive(Clone, Copy)]
enum Stage {
    /// `rate` is the least of the last `periods`, all of which called for two hops.
    Direct {
        periods: u32,
        rate: f64,
    },
    Resting {
        periods_left: u32,
    },
    OnTrial {
        periods: u32,
        rate: f64,
    },
    /// `periods` counts those in a row that had no need of them.
    TwoHops {
        periods: u32,
        rate: f64,
    },
}

const DIRECT: Stage = Stage::Direct { periods: 0, rate: f64::INFINITY };

pub(super) struct HopAdvice {
    limits: HopLimits,
    stage: Stage,
    next_rest: u32,
    /// The number of clients for which groups were last sized.
    sized_for: usize,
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
            limits,
            stage: DIRECT,
            next_rest: FIRST_REST,
            sized_for: 0,
            traffic: Traffic::default(),
            has_packet: false,
            period: (1, now, [0; 2]),
            seen_in: Vec::new(),
        }
    }

    /// A worker that has never had so many links counts nothing.
    #[inline(always)]
    pub fn note_requests(&mut self, link: Link, bytes: usize, links: &mut Links) {
        if links.most_ever_open() >= self.limits.clients && bytes > 0 {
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
            self.traffic.clients += 1;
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
        let is_on = matches!(self.stage, Stage::OnTrial { .. } | Stage::TwoHops { .. });
        is_on.then(|| GroupSize::at_least((self.sized_for / 2).isqrt().max(self.limits.workers)))
    }

    /// `totals` are the worker's counts of requests, and of the bytes of large replies.
    pub fn review(&mut self, now: Time, totals: [u64; 2], workers: impl FnOnce() -> usize) {
        let (number, began, before) = self.period;
        if now - began < self.limits.period {
            return;
        }
        self.period = (number.wrapping_add(1), now, totals);
        let mut traffic = std::mem::take(&mut self.traffic);
        traffic.requests = totals[0] - before[0];
        traffic.bytes += totals[1] - before[1];
        let before = self.group_size();
        self.judge(traffic, now - began, workers);
        match self.group_size() {
            size if size == before => {}
            Some(size) => {
                reached("hops: a worker advises two");
                let (clients, group) = (traffic.clients, size.workers());
                tracing::info!(clients, group, "asking clients to come in two hops");
            }
            None => {
                reached("hops: a worker advises one again");
                tracing::info!("asking clients to come directly again");
            }
        }
    }

    fn judge(&mut self, traffic: Traffic, span: Duration, workers: impl FnOnce() -> usize) {
        let Traffic { clients, packets, requests, bytes, busy } = traffic;
        let (limits, seconds) = (self.limits, span.as_secs_f64());
        let latest = requests as f64 / seconds;
        let calls_for_two = || {
            clients >= limits.clients
                && packets as f64 / seconds >= limits.packets_per_s as f64
                && requests <= packets * MAX_REQUESTS_PER_PACKET
                && bytes <= requests * MAX_BYTES_PER_REQUEST
                && busy * 100 >= span * limits.busy_percent
                && workers() >= limits.workers
        };
        let has_halved = |rate: f64| {
            clients < limits.clients / 2
                || latest < rate / 2.0
                || bytes > requests * 2 * MAX_BYTES_PER_REQUEST
        };
        self.stage = match self.stage {
            Stage::Direct { periods, rate } => match (calls_for_two(), rate.min(latest)) {
                (false, _) => DIRECT,
                (true, rate) if periods + 1 < PERIODS_TO_BEGIN => {
                    Stage::Direct { periods: periods + 1, rate }
                }
                (true, rate) => {
                    self.sized_for = clients;
                    Stage::OnTrial { periods: 0, rate }
                }
            },
            Stage::Resting { periods_left: 0 | 1 } => DIRECT,
            Stage::Resting { periods_left } => Stage::Resting { periods_left: periods_left - 1 },
            // In the first, some requests still came directly.
            Stage::OnTrial { periods, rate } if periods > 0 && latest >= rate * 0.75 => {
                self.next_rest = FIRST_REST;
                Stage::TwoHops { periods: 0, rate }
            }
            Stage::OnTrial { periods, rate } if periods + 1 < TRIAL_PERIODS => {
                Stage::OnTrial { periods: periods + 1, rate }
            }
            Stage::OnTrial { .. } => {
                let periods_left = self.next_rest;
                self.next_rest = (4 * periods_left).min(LONGEST_REST);
                Stage::Resting { periods_left }
            }
            Stage::TwoHops { rate, .. } if !has_halved(rate) => {
                // An overloaded worker had heard from only some of its clients in a period.
                if !(self.sized_for / 4..self.sized_for).contains(&clients) {
                    self.sized_for = clients;
                }
                Stage::TwoHops { periods: 0, rate }
            }
            Stage::TwoHops { periods, rate } if periods + 1 < PERIODS_TO_END => {
                Stage::TwoHops { periods: periods + 1, rate }
            }
            Stage::TwoHops { .. } => DIRECT,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const THIN: Traffic = Traffic {
        clients: 1000,
        packets: 50_000,
        requests: 60_000,
        bytes: 6_000_000,
        busy: Duration::from_millis(700),
    };

    /// The size of group after each period. `traffic` is told whether there are two hops.
    fn advise(periods: usize, traffic: impl Fn(usize, bool) -> Traffic) -> Vec<Option<usize>> {
        let mut advice = HopAdvice::new(HopLimits::default(), Time(0));
        let step = |period| {
            advice.judge(traffic(period, advice.group_size().is_some()), SECOND, || 32);
            advice.group_size().map(GroupSize::workers)
        };
        (0..periods).map(step).collect()
    }

    #[test]
    fn the_advice_lasts_though_it_removes_the_packets_and_the_work_that_began_it() {
        let relieved = Traffic { packets: 3000, busy: Duration::from_millis(200), ..THIN };
        let sizes = advise(500, |_, is_on| if is_on { relieved } else { THIN });
        assert!(sizes[0].is_none() && sizes[1..].iter().all(|&it| it == Some(32)));
    }

    #[test]
    fn few_clients_full_packets_large_values_or_time_to_spare_each_keep_it_off() {
        for traffic in [
            Traffic { clients: 100, ..THIN },
            Traffic { requests: 500_000, ..THIN },
            Traffic { bytes: 600_000_000, ..THIN },
            Traffic { busy: Duration::from_millis(200), ..THIN },
            Traffic { packets: 2000, requests: 2000, bytes: 200_000, ..THIN },
        ] {
            assert!(advise(50, |_, _| traffic).iter().all(Option::is_none));
        }
    }

    #[test]
    fn clients_that_wait_for_each_reply_are_seldom_slowed() {
        let slowed = Traffic { requests: 20_000, ..THIN };
        let sizes = advise(7200, |_, is_on| if is_on { slowed } else { THIN });
        assert!(sizes.iter().flatten().count() < 60);
    }

    #[test]
    fn it_outlasts_a_stall_and_ends_once_the_load_has_gone() {
        let is_idle = |period| (20..30).contains(&period) || period >= 50;
        let sizes = advise(80, |at, _| if is_idle(at) { Traffic::default() } else { THIN });
        assert_eq!(sizes.iter().rposition(Option::is_some), Some(68));
        assert!(sizes[1..68].iter().all(Option::is_some));
    }

    #[test]
    fn groups_grow_with_the_clients_and_do_not_shrink_at_a_small_fall() {
        let clients = |period| if period < 10 { 130 } else { 570 + period % 2 * 100 };
        let mut sizes = advise(50, |period, _| Traffic { clients: clients(period), ..THIN });
        sizes.dedup();
        assert_eq!(sizes, [None, Some(8), Some(16), Some(32)]);
    }
}
