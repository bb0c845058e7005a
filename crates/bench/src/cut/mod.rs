//! `tidemark bench-cut`: can one coordinator keep up with this many shards?
//!
//! The `subject` is the real coordinator process. A few threads each run a `group` of `stand_in`
//! workers, whose versions depend on each other by a `pattern`. They note when each report leaves
//! and when each cut arrives, and the `lag` between the two is worked out afterwards.

mod group;
mod lag;
mod pattern;
mod stand_in;
mod subject;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;
use std::{fmt, thread};

use anyhow::ensure;
use serde::Serialize;
use tidemark_dpr::{Cut, ShardId, Time};
use tidemark_runtime::Clock;

use self::lag::Micros;
use self::pattern::Pattern;
use self::subject::Subject;

const SHARDS_PER_WORKER: usize = 8;
const WORKERS_PER_THREAD: usize = 16;
const MAX_THREADS: usize = 8;
const START_TIMEOUT: Duration = Duration::from_secs(120);
/// Before the measurement, and after it so that the last versions can be announced.
const SETTLE: Duration = Duration::from_secs(1);
/// By then every shard that waits for the stalled one has reached its bound on loss.
const STALL_ONSET: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(10);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// How many shards report, eight to a stand-in worker
    #[arg(long, value_name = "N", default_value_t = 128)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=Cut::MAX_SHARDS as i64))]
    shards: u32,
    /// How long to measure for
    #[arg(long, value_name = "S", default_value_t = 10)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=1800))]
    seconds: u64,
    /// What each version depends on
    #[arg(long, value_enum, default_value_t = Pattern::Dense)]
    deps: Pattern,
    // This shows whether a stall makes the coordinator grow. Through one of 60 s at 8,192 shards,
    // it went from 74.8 to 74.6 MB (journal/33-coordinator-at-8192-shards.md). No reason for the
    // default is recorded. Use it after changing what the coordinator keeps.
    /// Then stall one shard's disk for this many seconds, and watch the coordinator's memory
    #[arg(long, value_name = "S", value_parser = clap::value_parser!(u64).range(1..=1800))]
    stall: Option<u64>,
    /// Where to make the coordinator's store; its fsync is part of the lag [default: temporary]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    // JSON can be read by a program. It is off because the text is for people. Use it in scripts.
    // No journal entry covers it, and no gain was measured.
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

/// What the threads share.
struct Plan {
    shards: usize,
    workers: usize,
    pattern: Pattern,
    began: Time,
    has_stall: AtomicBool,
    is_over: AtomicBool,
    /// How many stand-ins have all their shards in service.
    serving: AtomicUsize,
    bytes_in: AtomicU64,
    bytes_out: AtomicU64,
    cuts: AtomicU64,
}

impl Plan {
    fn micros(&self, now: Time) -> Micros {
        (now - self.began).as_micros() as Micros
    }

    fn is_all_serving(&self) -> bool {
        self.serving.load(Relaxed) == self.workers
    }

    fn is_stalled(&self, shard: ShardId) -> bool {
        shard == ShardId(0) && self.has_stall.load(Relaxed)
    }
}

#[derive(Default, Serialize)]
struct Outcome {
    shards: usize,
    workers: usize,
    deps: Pattern,
    /// From starting the coordinator until every shard was in service.
    start_up_ms: u128,
    /// From the last report that a version needs until the last worker hears that it is committed.
    report_to_cut_ms: Percentiles,
    versions_per_s: f64,
    cuts_per_s: f64,
    coordinator_cores: f64,
    coordinator_bytes_in_per_s: f64,
    coordinator_bytes_out_per_s: f64,
    coordinator_resident_bytes: u64,
    /// How often a real worker's lease would have run out, start-up included.
    lapsed_leases: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    stall: Option<Stall>,
}

#[derive(Default, Serialize)]
struct Percentiles {
    p50: f64,
    p99: f64,
    max: f64,
}

#[derive(Serialize)]
struct Stall {
    seconds: u64,
    resident_bytes_at_onset: u64,
    resident_bytes_at_end: u64,
    coordinator_cores: f64,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let shards = args.shards as usize;
    let plan = &Plan {
        shards,
        workers: shards.div_ceil(SHARDS_PER_WORKER),
        pattern: args.deps,
        began: Clock::new().now().time,
        has_stall: AtomicBool::new(false),
        is_over: AtomicBool::new(false),
        serving: AtomicUsize::new(0),
        bytes_in: AtomicU64::new(0),
        bytes_out: AtomicU64::new(0),
        cuts: AtomicU64::new(0),
    };
    let dir = args.dir.clone().unwrap_or_else(std::env::temp_dir);
    let subject = Subject::start(&dir, shards, plan.workers)?;
    let (address, threads) =
        (subject.address, plan.workers.div_ceil(WORKERS_PER_THREAD).min(MAX_THREADS));
    let (watched, accounts) = thread::scope(|scope| {
        let start = |index: usize| {
            let nodes = index * plan.workers / threads..(index + 1) * plan.workers / threads;
            let give_up = |_: &anyhow::Error| plan.is_over.store(true, Relaxed);
            scope.spawn(move || group::run(plan, address, nodes).inspect_err(give_up))
        };
        let groups: Vec<_> = (0..threads).map(start).collect();
        let watched = Watch { plan, subject: &subject, clock: Clock::new() }.run(&args);
        plan.is_over.store(true, Relaxed);
        let accounts = groups.into_iter().map(|group| group.join().expect("a group never panics"));
        (watched, accounts.collect::<anyhow::Result<Vec<_>>>())
    });
    drop(subject);
    let (mut accounts, (mut outcome, window)) = (accounts?, watched?);
    outcome.lapsed_leases = accounts.iter().map(|account| account.lapses).sum();
    let heard = std::mem::take(&mut accounts[threads - 1].heard);
    let sent: Vec<_> = accounts.into_iter().flat_map(|account| account.sent).collect();
    let lags = lag::measure(args.deps, &sent, &heard, window)?;
    ensure!(lags.count() > 0, "no version was committed");
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| lags.quantile(share) as f64 / 1e3);
    outcome.report_to_cut_ms = Percentiles { p50, p99, max };
    outcome.versions_per_s = lags.count() as f64 / args.seconds as f64;
    match args.json {
        true => println!("{}", serde_json::to_string_pretty(&outcome)?),
        false => print!("{outcome}"),
    }
    Ok(())
}

/// The main thread, which times the phases and reads the meters.
struct Watch<'a> {
    plan: &'a Plan,
    subject: &'a Subject,
    clock: Clock,
}

impl Watch<'_> {
    /// Returns what can be seen from outside, and the span that was measured.
    fn run(&self, args: &Args) -> anyhow::Result<(Outcome, Range<Micros>)> {
        let Plan { shards, workers, pattern, began, .. } = *self.plan;
        while !self.plan.is_all_serving() {
            ensure!(self.now() - began < START_TIMEOUT, "the shards were never put in service");
            self.wait(LOOK_EVERY)?;
        }
        let start_up_ms = (self.now() - began).as_millis();
        self.wait(SETTLE)?;
        let start = self.plan.micros(self.now());
        let [cores, bytes_in, bytes_out, cuts] = self.rates_over(args.seconds)?;
        let window = start..self.plan.micros(self.now());
        let resident_bytes = self.subject.resident_bytes()?;
        self.wait(SETTLE)?;
        let outcome = Outcome {
            shards,
            workers,
            deps: pattern,
            start_up_ms,
            cuts_per_s: cuts,
            coordinator_cores: cores,
            coordinator_bytes_in_per_s: bytes_in.round(),
            coordinator_bytes_out_per_s: bytes_out.round(),
            coordinator_resident_bytes: resident_bytes,
            stall: args.stall.map(|seconds| self.stall(seconds)).transpose()?,
            ..Outcome::default()
        };
        Ok((outcome, window))
    }

    fn stall(&self, seconds: u64) -> anyhow::Result<Stall> {
        self.plan.has_stall.store(true, Relaxed);
        self.wait(STALL_ONSET)?;
        let resident_bytes_at_onset = self.subject.resident_bytes()?;
        let [coordinator_cores, ..] = self.rates_over(seconds)?;
        let resident_bytes_at_end = self.subject.resident_bytes()?;
        self.plan.has_stall.store(false, Relaxed);
        self.wait(SETTLE)?;
        Ok(Stall { seconds, resident_bytes_at_onset, resident_bytes_at_end, coordinator_cores })
    }

    /// Processor seconds, bytes in, bytes out and cuts, each for one second.
    fn rates_over(&self, seconds: u64) -> anyhow::Result<[f64; 4]> {
        let read = || {
            let Plan { bytes_in, bytes_out, cuts, .. } = self.plan;
            let [a, b, c] = [bytes_in, bytes_out, cuts].map(|count| count.load(Relaxed) as f64);
            self.subject.cpu_time().map(|cpu| (self.now(), [cpu.as_secs_f64(), a, b, c]))
        };
        let (start, before) = read()?;
        self.wait(Duration::from_secs(seconds))?;
        let (end, after) = read()?;
        Ok(std::array::from_fn(|at| (after[at] - before[at]) / (end - start).as_secs_f64()))
    }

    fn wait(&self, span: Duration) -> anyhow::Result<()> {
        let until = self.now() + span;
        while self.now() < until {
            ensure!(!self.plan.is_over.load(Relaxed), "a stand-in has failed");
            thread::sleep(LOOK_EVERY.min(until - self.now()));
        }
        Ok(())
    }

    fn now(&self) -> Time {
        self.clock.now().time
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mb = |bytes: f64| bytes / 1e6;
        let Outcome { shards, workers, start_up_ms, versions_per_s, cuts_per_s, .. } = self;
        let Percentiles { p50, p99, max } = self.report_to_cut_ms;
        writeln!(f, "{shards} shards on {workers} workers, in service after {start_up_ms} ms")?;
        writeln!(f, "committed      {versions_per_s:.0} versions/s in {cuts_per_s:.0} cuts/s")?;
        writeln!(f, "report to cut  p50 {p50:.1} ms, p99 {p99:.1} ms, max {max:.1} ms")?;
        writeln!(
            f,
            "coordinator    {:.3} cores, {:.2} MB/s in, {:.2} MB/s out, {:.0} MB resident",
            self.coordinator_cores,
            mb(self.coordinator_bytes_in_per_s),
            mb(self.coordinator_bytes_out_per_s),
            mb(self.coordinator_resident_bytes as f64),
        )?;
        writeln!(f, "lapsed leases  {}", self.lapsed_leases)?;
        self.stall.iter().try_for_each(|stall| {
            writeln!(
                f,
                "stalled {} s   {:.3} cores, resident from {:.1} to {:.1} MB",
                stall.seconds,
                stall.coordinator_cores,
                mb(stall.resident_bytes_at_onset as f64),
                mb(stall.resident_bytes_at_end as f64),
            )
        })
    }
}
