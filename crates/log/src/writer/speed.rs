//! How fast a copy takes its jobs, while it has any.

use std::time::Duration;

/// Work is forgotten after about this much more.
const AVERAGED_S: f64 = 2.0;

#[derive(Default)]
pub(super) struct Speed {
    bytes: f64,
    busy_s: f64,
}

impl Speed {
    pub fn note(&mut self, bytes: u64, took: Duration) {
        let kept = AVERAGED_S / (AVERAGED_S + took.as_secs_f64());
        self.bytes = self.bytes * kept + bytes as f64;
        self.busy_s = self.busy_s * kept + took.as_secs_f64();
    }

    pub fn bytes_per_s(&self) -> f64 {
        self.bytes / self.busy_s.max(f64::EPSILON)
    }
}
