//! Prints what happens in one run, stamped with simulated time.

use std::cell::Cell;
use std::fmt;

use tidemark_dpr::Time;
use tracing::Level;
use tracing::subscriber::{NoSubscriber, with_default};
use tracing_subscriber::fmt::format::Writer;

thread_local! {
    static NOW: Cell<Time> = const { Cell::new(Time(0)) };
}

pub fn set_time(now: Time) {
    NOW.set(now);
}

fn stamp(out: &mut Writer<'_>) -> fmt::Result {
    write!(out, "{:10.6}", NOW.get().0 as f64 / 1e9)
}

/// Calls `run`. At `detail` 1 it prints faults and the servers' logs, at 2 also each session's
/// dialogue, and at 3 every frame.
pub fn traced<T>(detail: u8, run: impl FnOnce() -> T) -> T {
    let level = match detail {
        0 => return with_default(NoSubscriber::new(), run),
        1 => Level::INFO,
        2 => Level::DEBUG,
        _ => Level::TRACE,
    };
    let printer = tracing_subscriber::fmt().with_max_level(level).with_target(false);
    let timer: fn(&mut Writer<'_>) -> fmt::Result = stamp;
    with_default(printer.with_ansi(false).with_timer(timer).finish(), run)
}
