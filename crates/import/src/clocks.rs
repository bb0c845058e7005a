//! The servers' clocks. This command's own may be wrong too, so it only measures spans.
//!
//! A deadline means something only by the clock of the server that holds it. So all that is read is put
//! in the target's time, and a key keeps the time that it had left.

use std::time::Instant;

use anyhow::{Context, ensure};

use crate::server::{Server, Words, words};

/// Clocks that differ by less agree, and deadlines are then copied exactly. A larger difference is
/// counted in these steps, so that a second run finds the same.
const STEP_MS: i64 = 1000;
/// The reading that came back soonest is used.
const READINGS: usize = 3;

#[derive(Clone, Copy)]
pub struct Clock {
    read_at: Instant,
    reading_ms: u64,
    /// How far the target's clock is ahead of it.
    shift_ms: i64,
}

impl Clock {
    /// Stands in until the server is asked.
    pub fn unread() -> Clock {
        Clock { read_at: Instant::now(), reading_ms: 0, shift_ms: 0 }
    }

    pub fn of(server: &mut Server) -> anyhow::Result<Clock> {
        let mut readings = Vec::new();
        for _ in 0..READINGS {
            let asked_at = Instant::now();
            let failed = format!("cannot read the clock of {}; allow it TIME", server.address());
            let (reading_ms, took) = (ask(server).context(failed)?, asked_at.elapsed());
            readings.push((took, Clock { read_at: asked_at + took / 2, reading_ms, shift_ms: 0 }));
        }
        Ok(readings.into_iter().min_by_key(|(took, _)| *took).expect("there are some").1)
    }

    pub fn set_against(self, target: Clock) -> Clock {
        Clock { shift_ms: self.lag_behind(target) / STEP_MS * STEP_MS, ..self }
    }

    /// Fails if a clock has been set, since deadlines before and after that would not fit together.
    pub fn require_steady(self, server: &mut Server) -> anyhow::Result<()> {
        ensure!(
            self.lag_behind(Clock::of(server)?).abs() < STEP_MS,
            "the clock of {} has been set during the import. Run this again with --overwrite",
            server.address()
        );
        Ok(())
    }

    /// A replica has its master's deadlines, but hides the keys that its own clock calls expired.
    pub fn require_same_as(self, master: &mut Server) -> anyhow::Result<()> {
        let apart_ms = self.lag_behind(Clock::of(master)?).abs();
        ensure!(apart_ms < STEP_MS, "their clocks are {} s apart", apart_ms / 1000);
        Ok(())
    }

    /// In the target's time.
    pub fn now_ms(self) -> u64 {
        self.to_target(self.own_ms())
    }

    pub fn to_target(self, own_ms: u64) -> u64 {
        own_ms.saturating_add_signed(self.shift_ms).min(i64::MAX as u64)
    }

    fn own_ms(self) -> u64 {
        self.reading_ms + self.read_at.elapsed().as_millis() as u64
    }

    fn lag_behind(self, other: Clock) -> i64 {
        other.own_ms() as i64 - self.own_ms() as i64
    }
}

/// A user who may only read lacks `TIME`.
fn ask(server: &mut Server) -> anyhow::Result<u64> {
    match server.call::<(u64, u64)>(words![b"TIME"]) {
        Ok((seconds, micros)) => Ok(seconds * 1000 + micros / 1000),
        Err(error) => Ok(server.info("server_time_usec")?.ok_or(error)?.parse::<u64>()? / 1000),
    }
}
