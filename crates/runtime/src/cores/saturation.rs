//! Whether a worker's own work fills its machine.
//!
//! Packets wait on such a machine, and so it looks slow or lossy to others. Moving its shards would
//! not help, since their work would fill the next machine too.

use std::num::NonZero;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tidemark_dpr::Time;

const READ_EVERY: Duration = Duration::from_millis(500);
/// A machine is full when less than this share of its cores is idle.
const MIN_IDLE: f64 = 0.15;
/// The worker is the cause if it uses this much of its share of them. The kernel's work on its packets
/// may be several times as much. Programs that made it wait 50 ms for a core would leave it far less.
const MIN_OWN: f64 = 0.15;

pub struct Saturation {
    cores: f64,
    workers: f64,
    last: Option<Reading>,
    read_at: Time,
}

#[derive(Clone, Copy)]
struct Reading {
    at: Time,
    own: Duration,
    idle: Duration,
}

impl Saturation {
    /// For one of so many workers on this machine.
    pub fn new(workers: u16) -> Saturation {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get) as f64;
        Saturation { cores, workers: workers.into(), last: None, read_at: Time(0) }
    }

    /// Says twice a second whether it has been so.
    #[inline]
    pub fn poll(&mut self, now: Time) -> Option<bool> {
        if now < self.read_at {
            return None;
        }
        self.read_at = now + READ_EVERY;
        let new = Reading::take(now)?;
        self.last.replace(new).map(|old| self.judge(old, new))
    }

    fn judge(&self, old: Reading, new: Reading) -> bool {
        let share = |time: Duration| time.div_duration_f64(new.at - old.at) / self.cores;
        share(new.idle.saturating_sub(old.idle)) < MIN_IDLE
            && share(new.own.saturating_sub(old.own)) * self.workers >= MIN_OWN
    }
}

impl Reading {
    fn take(at: Time) -> Option<Reading> {
        let uptime = std::fs::read_to_string("/proc/uptime").ok()?;
        let idle = Duration::try_from_secs_f64(uptime.split_whitespace().nth(1)?.parse().ok()?);
        let own = clock_gettime(ClockId::ProcessCPUTime).try_into();
        Some(Reading { at, own: own.ok()?, idle: idle.ok()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_that_has_time_to_spare_or_that_others_fill_is_not_saturated_by_the_worker() {
        let saturation = Saturation { cores: 4.0, ..Saturation::new(2) };
        let reading = |at, own, idle| {
            let [at, own, idle] = [at, own, idle].map(Duration::from_millis);
            Reading { at: Time(0) + at, own, idle }
        };
        let judge = |own, idle| saturation.judge(reading(0, 0, 0), reading(1000, own, idle));
        assert_eq!([judge(900, 100), judge(900, 1500), judge(100, 0)], [true, false, false]);
        assert!(Reading::take(Time(0)).is_some());
    }
}
