//! A run from end to end: clear, load, warm up, measure, end every session, and audit. If asked, it
//! then restarts the cluster and audits again, which shows that the disks hold what memory did.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tidemark_dpr::Time;
use tidemark_server::cores::Cores;

use crate::audit::audit;
use crate::barrier::Barrier;
use crate::guard;
use crate::lane::{Lane, Ready, Window};
use crate::load::{clear, load};
use crate::model::{Model, Roster};
use crate::progress::{Goal, in_parallel};
use crate::random::Stripe;
use crate::report::{Outcome, Setup, Tally};
use crate::target::Target;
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
    /// The cores that the threads take seats on while they measure, if there are enough.
    pub cores: Option<Cores>,
    /// Whether to run on a cluster that holds other data.
    pub may_overwrite: bool,
}

pub type Restart<'a> = &'a dyn Fn() -> Result<()>;

pub fn run<T: Target>(
    target: &T,
    settings: &Settings,
    restart: Option<Restart>,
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

    let (times, mut tallies) = measure(target, settings, &mut models, &mut barrier)?;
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
    Ok(Outcome { setup, part, threads, load_s, audit_s, tally })
}

fn measure(
    target: &impl Target,
    &Settings { warmup, window, in_flight, cores, .. }: &Settings,
    models: &mut [Model],
    barrier: &mut Barrier,
) -> Result<(Window, Vec<Tally>)> {
    let mut ready = in_parallel("connecting", Goal::Players(1), &*models, |model, _| {
        Ok(Ready::new(target.connect()?, model))
    })?;
    barrier.wait(target)?;
    let total = warmup + window;
    let tick = Duration::from_millis(if window <= FINE_TIMELINE_UP_TO { 100 } else { 1_000 });
    let times =
        Window { zero: Instant::now(), start: Time(0) + warmup, end: Time(0) + total, tick };
    tracing::info!("loaded; warming up for {warmup:?}, then measuring for {window:?}");
    let pages = ready.iter_mut().zip(&*models).map(|(ready, model)| ready.page(model, times));
    let pages: Vec<_> = pages.collect();
    let _seats = cores.map(|cores| cores.seat_threads("courier")).transpose()?;
    let lanes = ready.into_iter().zip(models).enumerate();
    let tallies = in_parallel(
        "measuring",
        Goal::Time { warmup, total },
        lanes,
        |(lane, (ready, model)), progress| {
            let _seat = cores.map(|cores| cores.seat_this_thread());
            Lane::new(ready, model, (&pages, lane), times, in_flight).run(progress)
        },
    )?;
    Ok((times, tallies))
}
