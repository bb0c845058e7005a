//! A deterministic simulator. It runs the production workers, coordinators, gateways, clients, store
//! and log on a fake clock, network and disk, and hands what the sessions saw to the checker.
//!
//! A seed decides everything, so it replays its run exactly. In reading order: `run` is the story of
//! one seed, `shape` and `nemesis` are what the seed picks, `world` is the event loop, `servers` and
//! `players` are the processes, and `network` and `env` are what lies between them.

mod dice;
mod env;
mod half_broken;
mod late_starts;
mod nemesis;
mod network;
mod orphans;
mod players;
mod process;
mod run;
mod servers;
mod shape;
mod tail;
#[cfg(test)]
mod tests;
mod trace;
mod world;

use std::any::Any;
use std::cell::{Cell, OnceCell};
use std::collections::BTreeMap;
use std::fmt;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::panic::{catch_unwind, set_hook, take_hook};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::ensure;
use tidemark_dpr::probe::{self, Paths};
use tidemark_node::OnCrash;

pub use self::run::Summary;
use crate::queues::QueueTally;

thread_local! {
    /// The seed that this thread runs.
    static SEED: Cell<Option<u64>> = const { Cell::new(None) };
    /// Where this thread sends the outcome of each seed.
    static OUTCOMES: OnceCell<Sender<Outcome>> = const { OnceCell::new() };
}

/// Runs whole clusters through faults in a deterministic simulator, and checks every promise.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// How many seeds to run [default: 1000, or 1 with --seed]
    #[arg(long)]
    seeds: Option<u64>,
    /// The first seed
    #[arg(long)]
    seed: Option<u64>,
    // `rollback` makes each killed worker test a rollback. No gain was measured. It is off as it is
    // for `up` (journal/100-a-worker-that-dies.md). Run both modes after changing the protocol, as
    // CI does.
    /// As for `up`. A seed tells a different story in each mode
    #[arg(long, value_name = "MODE", value_enum, default_value_t)]
    on_crash: OnCrash,
    // This checks scripts and streams (journal/216-scripts-and-streams.md). It is off because it takes a
    // third of the keys from the plain commands. Use it after changing either feature.
    /// Have a third of the keys be used through Lua scripts, some as streams or bitmaps
    #[arg(long)]
    scripts: bool,
    /// Have a share of the operations be chains. A seed then tells a different story
    #[arg(long)]
    chains: bool,
    // It is off because it takes processor time from the other clients. Turn it on after a change to
    // those features (journal/164-job-queues-through-faults.md).
    /// Add job queues, with blocking commands, messages, scripts and WATCH. That changes the story too
    #[arg(long)]
    queues: bool,
    // It is off so that the older seeds tell the same stories. Turn it on after a change to the
    // gateway or to the workers' requests (journal/230-one-hop.md).
    /// Add cluster clients, which the workers serve themselves. That changes the story too
    #[arg(long)]
    cluster_clients: bool,
    // It is off so that a sweep also tests clusters without mirrors. Use it after changing them
    // (journal/297-mirrors-by-default.md).
    /// Give every seed two copies and mirrors, which otherwise a third have. That changes the story too
    #[arg(long)]
    mirrors: bool,
    // It is off so that a sweep also tests clusters without zones. Use it after changing placement
    // (journal/510-eased-checks-put-back.md).
    /// Give zones to every seed that has two copies, and not to one in five
    #[arg(long)]
    zones: bool,
    // It is off so that the older seeds tell the same stories. Turn it on after a change to how the gateway or
    // the client sends writes (journal/1020-every-attempt-has-a-last-moment.md).
    /// Add clients that give up and hang up, and check that no write starts late. Not in release builds
    #[arg(long)]
    impatient_clients: bool,
    // It is off because its faults last far longer than the others. Use it after changing how the leader
    // judges nodes, paths or copies (journal/1010-a-broken-path-blames-neither-end.md).
    /// Have one zone or machine half fail for long, and then be lost, in place of the usual faults
    #[arg(long, conflicts_with_all = ["scripts", "chains", "queues", "cluster_clients", "zones", "impatient_clients"])]
    half_broken: bool,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    // This shows what happened in a run. It is off because it works on only one seed. Use it to
    // replay a failure. No gain was measured, and journal/30-the-simulator.md covers the simulator
    // but not this flag.
    /// Print faults and logs. Twice, also what sessions ask and hear; three times, every frame
    #[arg(long, short = 'v', action = clap::ArgAction::Count, requires = "seed", conflicts_with = "seeds")]
    trace: u8,
    /// Stop after this many seeds have failed
    #[arg(long, default_value_t = 10)]
    max_failures: usize,
    // This shows whether the simulator would catch a bug. Of the first 22, fifteen showed within
    // about 30 seeds, and the rarest in one of 470 (journal/30-the-simulator.md). It is off because
    // it breaks the system on purpose. Use it after adding a planted bug or changing the checker.
    /// Switch on one planted bug, by its name in the source. Not in release builds
    #[arg(long, value_name = "BUG")]
    plant: Option<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    ensure!(args.plant.is_none() || cfg!(debug_assertions), "a release build has no planted bugs");
    let usual_hook = take_hook();
    set_hook(Box::new(move |panic| {
        SEED.get().inspect(|seed| eprintln!("seed {seed} panicked"));
        usual_hook(panic);
        if cfg!(panic = "abort") {
            abandon_thread(panic.payload());
        }
    }));
    let first = args.seed.unwrap_or(0);
    let count = args.seeds.unwrap_or(if args.seed.is_some() { 1 } else { 1000 });
    let campaign = Campaign {
        threads: args.threads.map_or_else(cores, usize::from),
        max_failures: args.max_failures,
        bug: args.plant.map(|bug| &*bug.leak()),
        detail: args.trace,
        on_crash: args.on_crash,
        has_scripts: args.scripts,
        has_chains: args.chains,
        has_queues: args.queues,
        has_cluster_clients: args.cluster_clients,
        has_impatient_clients: args.impatient_clients,
        has_zones: args.zones,
        is_half_broken: args.half_broken,
        has_mirrors: args.mirrors,
        may_draw_mirrors: true,
    };
    let started = Instant::now();
    let results = campaign.run(first..first.saturating_add(count));
    println!("{results}\ntook {:.1?} on {} threads", started.elapsed(), campaign.threads);
    ensure!(
        results.failures.is_empty(),
        "replay a failure with `tidemark sim --seed N --trace`, in the same mode"
    );
    Ok(())
}

/// A release build aborts once the panic hook returns. So a thread of a campaign reports its seed from
/// the hook and stays there, and the campaign goes on with another thread.
fn abandon_thread(panic: &(dyn Any + Send)) {
    let (Some(seed), Some(outcomes)) = (SEED.get(), OUTCOMES.with(|it| it.get().cloned())) else {
        return;
    };
    let result = Err(describe(panic));
    let _ =
        outcomes.send(Outcome { seed, result, reached: Paths::default(), is_thread_lost: true });
    loop {
        std::thread::park();
    }
}

fn describe(panic: &(dyn Any + Send)) -> String {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    format!("Panic: {}", text.or(panic.downcast_ref().copied()).unwrap_or("?"))
}

struct Outcome {
    seed: u64,
    result: Result<Summary, String>,
    reached: Paths,
    is_thread_lost: bool,
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// How to run many seeds.
#[derive(Clone, Copy, Debug)]
pub struct Campaign {
    pub threads: usize,
    pub max_failures: usize,
    // This and `detail` are `--plant` and `--trace`, which `Args` explains
    // (journal/30-the-simulator.md).
    pub bug: Option<&'static str>,
    pub detail: u8,
    // `Recover` tests that a killed worker loses nothing (journal/100-a-worker-that-dies.md). No
    // gain was measured. It is off here because the older tests were written for rollbacks
    // (journal/96-tests-that-changed-with-their-code.md). Choose it in a test of dying workers.
    pub on_crash: OnCrash,
    pub has_scripts: bool,
    pub has_chains: bool,
    pub has_queues: bool,
    pub has_cluster_clients: bool,
    pub has_impatient_clients: bool,
    pub has_mirrors: bool,
    /// Whether every seed that has two copies has zones too. Otherwise one in five has.
    pub has_zones: bool,
    pub is_half_broken: bool,
    // It is off where planted bugs are sought, since mirrors leave a rollback little to get wrong
    // (journal/297-mirrors-by-default.md). Turn it on in a campaign that must be clean.
    /// Whether most seeds that have two copies have mirrors too.
    pub may_draw_mirrors: bool,
}

impl Default for Campaign {
    fn default() -> Campaign {
        Campaign {
            threads: cores(),
            max_failures: 1,
            bug: None,
            detail: 0,
            on_crash: OnCrash::Rollback,
            has_scripts: false,
            has_chains: false,
            has_queues: false,
            has_cluster_clients: false,
            has_impatient_clients: false,
            has_mirrors: false,
            has_zones: false,
            is_half_broken: false,
            may_draw_mirrors: false,
        }
    }
}

type RunOne = fn(Campaign, u64) -> (Result<Summary, String>, Paths);

impl Campaign {
    pub fn run(self, seeds: Range<u64>) -> Results {
        self.run_each(seeds, Campaign::run_one)
    }

    fn run_each(self, mut seeds: Range<u64>, run_one: RunOne) -> Results {
        let (to_threads, next_seeds) = channel();
        let next_seeds = Arc::new(Mutex::new(next_seeds));
        let (to_campaign, outcomes) = channel();
        let add_thread = || {
            let (next_seeds, to_campaign) = (next_seeds.clone(), to_campaign.clone());
            let next = move || next_seeds.lock().expect("no thread panics in here").recv().ok();
            std::thread::spawn(move || {
                OUTCOMES.with(|it| it.set(to_campaign.clone())).expect("the thread is new");
                while let Some(seed) = next() {
                    let (result, reached) = run_one(self, seed);
                    let _ =
                        to_campaign.send(Outcome { seed, result, reached, is_thread_lost: false });
                }
            });
        };
        (0..self.threads).for_each(|_| add_thread());
        let (mut results, mut running) = (Results::default(), 0);
        loop {
            if results.failures.len() < self.max_failures {
                for seed in seeds.by_ref().take(self.threads - running) {
                    to_threads.send(seed).expect("the receiver is kept above");
                    running += 1;
                }
            }
            if running == 0 {
                return results;
            }
            let outcome: Outcome = outcomes.recv().expect("a sender is kept above");
            running -= 1;
            if outcome.is_thread_lost {
                add_thread();
            }
            results.add(outcome.seed, outcome.result, outcome.reached);
        }
    }

    /// Also returns the rare paths that the run reached.
    pub fn run_one(self, seed: u64) -> (Result<Summary, String>, Paths) {
        SEED.set(Some(seed));
        probe::observe(self.bug, || {
            catch_unwind(|| trace::traced(self.detail, || run::run(seed, self)))
                .unwrap_or_else(|panic| Err(describe(&*panic)))
        })
    }
}

#[derive(Debug, Default)]
pub struct Results {
    pub failures: BTreeMap<u64, String>,
    pub clean: BTreeMap<u64, Summary>,
    /// How many seeds reached each rare path.
    pub reached: BTreeMap<&'static str, u64>,
}

impl Results {
    fn add(&mut self, seed: u64, outcome: Result<Summary, String>, paths: Paths) {
        match outcome {
            Ok(summary) => drop(self.clean.insert(seed, summary)),
            Err(failure) => drop(self.failures.insert(seed, failure)),
        }
        paths.into_keys().for_each(|path| *self.reached.entry(path).or_default() += 1);
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "   seeds  that reached")?;
        self.reached.iter().try_for_each(|(path, seeds)| writeln!(f, "{seeds:8}  {path}"))?;
        let sum = |part: fn(&Summary) -> u64| self.clean.values().map(part).sum::<u64>();
        writeln!(
            f,
            "\n{:.1} simulated hours, {} faults, {} rollbacks\n\
             {} operations: {} answered and lost, {} survived unanswered, {} retries answered",
            sum(|run| run.simulated.as_millis() as u64) as f64 / 3.6e6,
            sum(|run| run.faults),
            sum(|run| run.rollbacks),
            sum(|run| run.tally.operations),
            sum(|run| run.tally.lost),
            sum(|run| run.tally.survived_unanswered),
            sum(|run| run.tally.retries_answered),
        )?;
        let (whole, refused) =
            (sum(|run| run.tally.whole_chains), sum(|run| run.tally.refused_chains));
        if whole + refused > 0 {
            let unanswered = sum(|run| run.tally.whole_chains_unanswered);
            writeln!(
                f,
                "{whole} chains whole ({unanswered} unanswered), {refused} refused by a condition"
            )?;
        }
        let queues = self.clean.values().map(|run| run.tally.queues);
        write!(f, "{}", queues.fold(QueueTally::default(), |sum, run| sum + run))?;
        let mut healing: Vec<(Duration, u64)> =
            self.clean.iter().map(|(&seed, run)| (run.healed_in, seed)).collect();
        healing.sort_unstable();
        if let Some((longest, seed)) = healing.last() {
            let [median, p99] = [50, 99].map(|percent| healing[healing.len() * percent / 100].0);
            writeln!(
                f,
                "healthy after the last fault: median {median:?}, p99 {p99:?}, at worst {longest:?} \
                 (seed {seed})"
            )?;
        }
        self.failures.iter().try_for_each(|(seed, why)| writeln!(f, "\nseed {seed}: {why}"))?;
        write!(f, "\n{} seeds clean, {} failed", self.clean.len(), self.failures.len())
    }
}
