//! A run from end to end: clear, load, warm up, measure, end every session, and audit. If asked, it
//! then restarts the cluster and audits again, which shows that the disks hold what memory did.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tidemark_dpr::Time;
use tidemark_runtime::cores::{Loops, Pinner};

use crate::audit::audit;
use crate::barrier::Barrier;
use crate::guard;
use crate::lane::{Job, Lane, Ready, Window};
use crate::load::{clear, load};
use crate::model::{Model, Roster};
use crate::progress::{Goal, in_parallel};
use crate::random::Stripe;
use crate::report::{Outcome, Setup, Tally};
use crate::target::{Link, Target};
use crate::workload::Workload;
use crate::world::World;

/// A longer run's timeline has a tick each second, and a shorter one's ten.
const FINE_TIMELINE_UP_TO: Duration = Duration::from_secs(120);

#[derive(Clone, Debug)]
pub struct Settings {
    pub workload: Workload,
    pub seed: u64,
    pub warmup: Duration,
    pub window: Duration,
    /// The players and sessions that this process plays.
    pub part: Stripe,
    pub threads: u32,
    /// For each thread, with a rate of 0.
    pub in_flight: usize,
    // This is `--overwrite`, which command.rs explains. No journal entry covers it, and no gain was
    // measured.
    /// Whether to run on a cluster that holds other data.
    pub may_overwrite: bool,
}

/// What only the caller knows how to do to the cluster.
#[derive(Clone, Copy, Default)]
pub struct Controls<'a> {
    pub restart: Option<&'a dyn Fn() -> Result<()>>,
    /// Gives the processor time that each of its processes has used so far, by pid.
    pub processor_times: Option<&'a (dyn Fn() -> ProcessorTimes + Sync)>,
}

pub type ProcessorTimes = BTreeMap<u32, Duration>;

/// `connect` makes the link of each thread that plays, by its number.
pub fn run<T: Target, L: Link<Job> + Send>(
    target: &T,
    connect: impl Fn(usize) -> Result<L> + Sync,
    settings: &Settings,
    Controls { restart, processor_times }: Controls,
) -> Result<Outcome> {
    let Settings { ref workload, seed, warmup, window, part, .. } = *settings;
    let threads = settings.threads.min(part.len(workload.sessions));
    ensure!(part.step <= workload.sessions, "there are more parts than sessions");
    let world = World::new(workload.clone(), seed, target.topology());
    let roster = Roster::new(&world, part);
    let players = Goal::Players(part.len(workload.players));
    let agreed = format!("{workload:?} {seed} {warmup:?} {window:?} {}", restart.is_some());
    let mut barrier = Barrier::new(part, &agreed);
    if !settings.may_overwrite {
        in_parallel("looking for other data", Goal::Players(1), 0..threads, |thread, _| {
            guard::refuse_other_data(target, part.split(thread, threads))
        })?;
    }
    barrier.wait(target)?;
    if !settings.may_overwrite {
        guard::leave_marker(target)?;
    }

    let began = Instant::now();
    let mut models = in_parallel("clearing", players, 0..threads, |thread, _| {
        let model = Model::new(&world, &roster, part.split(thread, threads), T::HAS_DEBIT);
        clear(&mut target.connect()?, &model)?;
        Ok(model)
    })?;
    barrier.wait(target)?;
    in_parallel("loading", players, &models, |model, progress| {
        load(&mut target.connect()?, model, progress)
    })?;
    let load_s = began.elapsed().as_secs_f64();

    let lanes = models.iter().enumerate();
    let ready = in_parallel("connecting", Goal::Players(1), lanes, |(lane, model), _| {
        Ok(Ready::new(connect(lane)?, model))
    })?;
    barrier.wait(target)?;
    let tick = Duration::from_millis(if window <= FINE_TIMELINE_UP_TO { 100 } else { 1_000 });
    let (start, end) = (Time(0) + warmup, Time(0) + warmup + window);
    let times = Window { zero: Instant::now(), start, end, tick };
    let (mut tallies, server_cores) = std::thread::scope(|scope| {
        let (is_running, ended) = channel();
        let cores =
            processor_times.map(|read| scope.spawn(move || cores_used(read, times, &ended)));
        let tallies = measure(ready, &mut models, settings, times, target.max_loss());
        drop(is_running);
        tallies.map(|tallies| (tallies, cores.map(|it| it.join().expect("it does not panic"))))
    })?;
    barrier.wait(target)?;

    let began = Instant::now();
    let mut audit = |title| {
        in_parallel(title, players, &mut models, |model, progress| {
            audit(&mut target.connect()?, model, times, progress)
        })
    };
    tallies.extend(audit("auditing")?);
    let audit_s = began.elapsed().as_secs_f64();
    if let Some(restart) = restart {
        barrier.wait(target)?;
        if part.first == 0 {
            restart()?;
        }
        barrier.wait(target)?;
        tallies.extend(audit("auditing again")?.into_iter().map(Tally::after_restart));
    }

    let mut tally = Tally::default();
    tallies.iter().for_each(|other| tally.merge(other));
    let setup = Setup {
        run: barrier.run(),
        seed,
        sessions: workload.sessions,
        players: workload.players,
        shards: world.shards(),
        window_ms: window.as_millis() as u64,
        tick_ms: times.tick.as_millis() as u64,
    };
    Ok(Outcome { setup, part, threads, load_s, audit_s, server_cores, tally })
}

fn measure<L: Link<Job> + Send>(
    mut ready: Vec<Ready<L>>,
    models: &mut [Model],
    &Settings { warmup, window, in_flight, .. }: &Settings,
    times: Window,
    max_loss: Duration,
) -> Result<Vec<Tally>> {
    tracing::info!("loaded; warming up for {warmup:?}, then measuring for {window:?}");
    let pages = ready.iter_mut().zip(&*models).map(|(ready, model)| ready.page(model, times));
    let pages: Vec<_> = pages.collect();
    let _pinner = Pinner::start(|| vec![(std::process::id(), Loops::Named(&["bench-", "io-"]))])?;
    let (lanes, total) = (ready.into_iter().zip(models).enumerate(), warmup + window);
    in_parallel(
        "measuring",
        Goal::Time { warmup, total },
        lanes,
        |(lane, (ready, model)), progress| {
            Lane::new(ready, model, (&pages, lane), times, (in_flight, max_loss)).run(progress)
        },
    )
}

/// The cluster's processor time for each second of the window. It is read every second, so that a
/// process that dies still counts.
fn cores_used(read: &dyn Fn() -> ProcessorTimes, window: Window, ended: &Receiver<()>) -> f64 {
    let sleep_until = |time: Time| ended.recv_timeout(time - window.now());
    let _ = sleep_until(window.start);
    let (first, began) = (read(), window.now());
    let mut last = first.clone();
    while window.now() < window.end {
        let slept = sleep_until(window.end.min(window.now() + Duration::from_secs(1)));
        last.extend(read());
        if slept == Err(RecvTimeoutError::Disconnected) {
            break;
        }
    }
    let total = |times: &ProcessorTimes| times.values().sum::<Duration>();
    total(&last).saturating_sub(total(&first)).div_duration_f64(window.now() - began)
}
