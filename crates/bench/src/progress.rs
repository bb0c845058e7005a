//! Progress bars, drawn on standard error if that is a terminal.

use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use indicatif::{HumanCount, ProgressBar, ProgressStyle};

const REDRAW_EVERY: Duration = Duration::from_millis(100);
const RATE_OVER: Duration = Duration::from_secs(1);

/// Threads add to it a few times a second, never for each operation.
#[derive(Default)]
pub struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, count: u64) {
        self.0.fetch_add(count, Ordering::Relaxed);
    }
}

#[derive(Clone, Copy)]
pub enum Goal {
    Players(u32),
    /// The counter is of operations.
    Time {
        warmup: Duration,
        total: Duration,
    },
}

/// Runs `work` on a thread for each input, and shows how far they have got.
pub fn in_parallel<I: Send, O: Send>(
    name: &'static str,
    goal: Goal,
    inputs: impl IntoIterator<Item = I>,
    work: impl Fn(I, &Counter) -> Result<O> + Sync,
) -> Result<Vec<O>> {
    let (counter, work, main) = (&Counter::default(), &work, &thread::current());
    let finished = &AtomicU64::new(0);
    thread::scope(|scope| {
        let spawn = |(index, input)| {
            thread::Builder::new().name(format!("bench-{index}")).spawn_scoped(scope, move || {
                let output = work(input, counter);
                finished.fetch_add(1, Ordering::Relaxed);
                main.unpark();
                output
            })
        };
        let threads = inputs.into_iter().enumerate().map(spawn).collect::<Result<Vec<_>, _>>()?;
        draw(name, goal, counter, || {
            finished.load(Ordering::Relaxed) == threads.len() as u64
                || threads.iter().all(|thread| thread.is_finished())
        });
        let join = |thread: thread::ScopedJoinHandle<_>| thread.join();
        threads
            .into_iter()
            .map(|t| join(t).unwrap_or_else(|e| std::panic::resume_unwind(e)))
            .collect()
    })
}

fn draw(name: &'static str, goal: Goal, counter: &Counter, is_done: impl Fn() -> bool) {
    let style = ProgressStyle::with_template("{prefix:<10} {bar:40} {percent:>3}%  {msg}");
    let bar =
        ProgressBar::new(1_000).with_style(style.expect("a valid template")).with_prefix(name);
    let began = Instant::now();
    let mut sample = (began, 0);
    while !is_done() {
        let count = counter.0.load(Ordering::Relaxed);
        let share = match goal {
            Goal::Players(players) => {
                bar.set_message(format!("{} players", HumanCount(count)));
                count as f64 / f64::from(players)
            }
            Goal::Time { warmup, total } => {
                if sample.0.elapsed() >= RATE_OVER {
                    let rate = (count - sample.1) as f64 / sample.0.elapsed().as_secs_f64();
                    bar.set_message(format!("{} operations a second", HumanCount(rate as u64)));
                    sample = (Instant::now(), count);
                }
                bar.set_prefix(if began.elapsed() < warmup { "warming up" } else { name });
                began.elapsed().div_duration_f64(total)
            }
        };
        bar.set_position((share.min(1.0) * 1e3) as u64);
        thread::park_timeout(REDRAW_EVERY);
    }
    bar.finish_and_clear();
}
