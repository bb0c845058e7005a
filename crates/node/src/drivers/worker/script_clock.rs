//! The clock by which a worker times its scripts.

use std::cell::Cell;
use std::time::Duration;

use rustix::time::{ClockId, Timespec, clock_gettime};

/// This thread's. Asking takes a system call, so that is done only once in each of the kernel's ticks.
pub fn processor_time() -> Duration {
    thread_local!(static LAST: Cell<(Timespec, Duration)> = Cell::default());
    let tick = clock_gettime(ClockId::MonotonicCoarse);
    if LAST.get().0 != tick {
        LAST.set((tick, clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()));
    }
    LAST.get().1
}
