//! Whether requests should go in two hops. Each worker judges for its clients, and each client for itself.
//!
//! Between many clients and many workers each packet brings about one request, and costs more than running it.
//! Sent through one *entry* for each group of workers, requests travel in fewer and fuller packets, some
//! milliseconds later.
//!
//! - Two hops begin when the judge is busy with thin packets from many *ends*: a worker's clients, or a client's workers.
//! - They are first on trial. Clients that wait for each reply are slowed by the delay, so if the rate falls
//!   the trial ends, and the next comes later each time.
//! - They then last until the ends or the rate have long been halved. Two hops change neither of those,
//!   as they do the packets and the time spent, so the choice does not undo its own reason.

use std::time::Duration;

use crate::GroupSize;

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
    /// A worker's clients, or a client's workers.
    pub ends: usize,
    /// In the cluster, and so in a group.
    pub workers: usize,
    pub packets_per_s: u64,
    /// Of the judge's own time.
    pub busy_percent: u32,
}

impl Default for HopLimits {
    fn default() -> HopLimits {
        let period = Duration::from_millis(500);
        HopLimits { period, ends: 128, workers: 8, packets_per_s: 4000, busy_percent: 33 }
    }
}

/// What came in one period.
#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub ends: usize,
    pub packets: u64,
    pub requests: u64,
    pub bytes: u64,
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

pub struct HopChoice {
    pub limits: HopLimits,
    stage: Stage,
    next_rest: u32,
    /// The number of ends for which groups were last sized.
    sized_for: usize,
}

impl HopChoice {
    pub fn new(limits: HopLimits) -> HopChoice {
        HopChoice { limits, stage: DIRECT, next_rest: FIRST_REST, sized_for: 0 }
    }

    /// `None` while requests should go directly. Otherwise the root of the ends, after they are divided so.
    pub fn group_size(&self, divisor: usize) -> Option<GroupSize> {
        let is_on = matches!(self.stage, Stage::OnTrial { .. } | Stage::TwoHops { .. });
        let workers = || (self.sized_for / divisor).isqrt().max(self.limits.workers);
        is_on.then(|| GroupSize::at_least(workers()))
    }

    /// `workers` counts the cluster's.
    pub fn judge(&mut self, traffic: Traffic, span: Duration, workers: impl FnOnce() -> usize) {
        let Traffic { ends, packets, requests, bytes, busy } = traffic;
        let (limits, seconds) = (self.limits, span.as_secs_f64());
        let latest = requests as f64 / seconds;
        let calls_for_two = || {
            ends >= limits.ends
                && packets as f64 / seconds >= limits.packets_per_s as f64
                && requests <= packets * MAX_REQUESTS_PER_PACKET
                && bytes <= requests * MAX_BYTES_PER_REQUEST
                && busy * 100 >= span * limits.busy_percent
                && workers() >= limits.workers
        };
        let has_halved = |rate: f64| {
            ends < limits.ends / 2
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
                    self.sized_for = ends;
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
                // Under overload only some of them were heard from in a period.
                if !(self.sized_for / 4..self.sized_for).contains(&ends) {
                    self.sized_for = ends;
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
        ends: 1000,
        packets: 50_000,
        requests: 60_000,
        bytes: 6_000_000,
        busy: Duration::from_millis(700),
    };

    /// The size of group after each period. `traffic` is told whether there are two hops.
    fn advise(periods: usize, traffic: impl Fn(usize, bool) -> Traffic) -> Vec<Option<usize>> {
        let mut choice = HopChoice::new(HopLimits::default());
        let step = |period| {
            choice.judge(traffic(period, choice.group_size(2).is_some()), SECOND, || 32);
            choice.group_size(2).map(GroupSize::workers)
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
            Traffic { ends: 100, ..THIN },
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
        let mut sizes = advise(50, |period, _| Traffic { ends: clients(period), ..THIN });
        sizes.dedup();
        assert_eq!(sizes, [None, Some(8), Some(16), Some(32)]);
    }
}
