//! How the pinner lets a worker poll. It sends a signal at each review, and the permit lapses by itself.
//!
//! A worker that polls looks full to the pinner, whatever its load. So the worker measures its own, and
//! leaves a permit unused while polling would be most of what it did.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tidemark_dpr::Time;

use crate::PollingPolicy;

/// A process that has no handler for it yet ignores it.
const SIGNAL: Signal = Signal::URG;
/// A little longer than the time between two reviews.
const LASTS: Duration = Duration::from_millis(130);
/// Longer than the gaps between a busy worker's batches.
const POLL_LIMIT: Duration = Duration::from_millis(2);
/// A worker polls only if it spent this share of the last [`LOAD_WINDOW`] on requests.
const MIN_LOAD: f32 = 0.2;
/// One that would otherwise nap needs more, since its naps already save most of the wake-ups.
const MIN_NAPPING_LOAD: f32 = 0.35;
const LOAD_WINDOW: Duration = Duration::from_millis(50);

pub(super) fn grant(process: u32) {
    if let Some(pid) = Pid::from_raw(process as i32) {
        // The process may have ended.
        let _ = kill_process(pid, SIGNAL);
    }
}

/// The worker's end.
pub struct PollingPermit {
    is_renewed: Arc<AtomicBool>,
    lapses_at: Time,
    policy: PollingPolicy,
    window_began: Time,
    worked: Duration,
    load: f32,
}

impl PollingPermit {
    pub fn listen() -> io::Result<PollingPermit> {
        let is_renewed = Arc::new(AtomicBool::new(false));
        signal_hook::flag::register(SIGNAL.as_raw(), is_renewed.clone())?;
        Ok(PollingPermit {
            is_renewed,
            lapses_at: Time(0),
            policy: PollingPolicy::with_limit(POLL_LIMIT),
            window_began: Time(0),
            worked: Duration::ZERO,
            load: 0.0,
        })
    }

    /// The worker has served a batch, from `began` until `now`.
    #[inline]
    pub fn note_work(&mut self, began: Time, now: Time) {
        self.worked += now - began;
        let window = now - self.window_began;
        if window >= LOAD_WINDOW {
            self.load = self.worked.div_duration_f32(window);
            (self.window_began, self.worked) = (now, Duration::ZERO);
        }
        if self.is_renewed.load(Relaxed) {
            self.is_renewed.store(false, Relaxed);
            self.lapses_at = now + LASTS;
        }
        self.policy.note_work(now, false);
    }

    #[inline]
    pub fn should_poll(&self, now: Time, would_nap: bool) -> bool {
        let min_load = if would_nap { MIN_NAPPING_LOAD } else { MIN_LOAD };
        self.load >= min_load && now < self.lapses_at && self.policy.should_poll(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_polls_only_for_a_while_after_the_signal_and_only_if_it_is_busy() {
        let (mut permit, mut now) = (PollingPermit::listen().unwrap(), Time(0));
        // It works for so long in each millisecond.
        let mut polls_after = |ms: u64, work_us: u64| {
            for _ in 0..ms {
                let began = now + Duration::from_micros(1000 - work_us);
                now = now + Duration::from_millis(1);
                permit.note_work(began, now);
            }
            permit.should_poll(now, false)
        };
        let signal = || signal_hook::low_level::raise(SIGNAL.as_raw()).unwrap();
        assert!(!polls_after(100, 600));
        signal();
        assert_eq!([1, 100, 100].map(|ms| polls_after(ms, 600)), [true, true, false]);
        signal();
        assert!(!polls_after(100, 100));
        signal();
        assert!(polls_after(100, 300));
        assert!(!permit.should_poll(now, true));
    }
}
