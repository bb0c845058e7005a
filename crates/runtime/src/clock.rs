//! Both clocks for the price of one reading.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::{SystemTime, UNIX_EPOCH};

use tidemark_dpr::{Now, Time, WallTime};

use super::os;

/// How long a step of the wall clock may go unnoticed.
const WALL_REFRESH_NS: u64 = 5_000_000;

/// Every `Clock` of a process tells the same [`Time`], so sessions may move between threads.
#[derive(Debug, Default)]
pub struct Clock {
    wall_ahead_ns: AtomicU64,
    refresh_at_ns: AtomicU64,
}

impl Clock {
    pub fn new() -> Clock {
        Clock::default()
    }

    #[inline]
    pub fn now(&self) -> Now {
        let time_ns = os::since_boot_ns();
        if time_ns >= self.refresh_at_ns.load(Acquire) {
            self.refresh(time_ns);
        }
        let wall_ns = time_ns.wrapping_add(self.wall_ahead_ns.load(Relaxed));
        Now { time: Time(time_ns), wall: WallTime(wall_ns / 1_000_000) }
    }

    /// For judging a token or a lease. A wall clock that has moved is the only sign of a suspension.
    pub fn now_afresh(&self) -> Now {
        self.refresh(os::since_boot_ns());
        self.now()
    }

    #[cold]
    fn refresh(&self, time_ns: u64) {
        let wall = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        self.wall_ahead_ns.store((wall.as_nanos() as u64).wrapping_sub(time_ns), Relaxed);
        self.refresh_at_ns.store(time_ns + WALL_REFRESH_NS, Release);
    }
}
