//! `tidemark chaos`: the history checker, on real processes under load and real faults.
//!
//! The `load` records and knows nothing of the faults. The `faults` are injected into a
//! `cluster` that the runner starts, or, with `--cluster`, by someone else into theirs.

mod cluster;
mod faults;
mod host;
mod load;
mod restores;
mod timeline;

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustix::process::Signal;
use signal_hook::consts::{SIGINT, SIGTERM};
use tidemark_dpr::{MAX_SLOTS, Time};
use tidemark_node::{OnCrash, read_password};
use tidemark_runtime::Security;

use self::cluster::Cluster;
use self::faults::{FaultKind, Injector};
use self::load::{LibraryName, Load, Mix, Target, start_libraries};
use self::restores::Archive;
use crate::checker::{Report, check};
use crate::history::{Fault, History};

#[derive(clap::Args)]
pub struct Args {
    /// A new directory for the cluster, its logs, the history and the timeline
    #[arg(long, value_name = "D", default_value = "tidemark-chaos")]
    dir: PathBuf,
    /// How long to go on starting faults
    #[arg(long, value_name = "S", default_value_t = 60)]
    seconds: u64,
    /// Picks the faults and the commands, though not how they interleave [default: random]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    // This spends a run on a few kinds of fault, as journal/27-the-history-checker.md did to catch
    // planted bugs. The gain was not measured. It is off so that a run meets every kind. Use it to
    // reproduce a failure.
    /// Only these faults [default: all that the cluster's shape allows]
    #[arg(long, value_name = "KINDS", value_delimiter = ',')]
    faults: Vec<FaultKind>,
    // This tests that shards refuse an old world-line, and it caught that bug when it was planted
    // (journal/27-the-history-checker.md). One run had 250,000 requests in flight
    // (journal/28-bugs-found-on-real-processes.md). It is off because it replaces the other faults.
    // Use it after changing rollbacks.
    /// Instead, crash one worker with this many requests in flight, while stale sessions send on.
    /// It implies `--on-crash rollback`
    #[arg(long, value_name = "REQUESTS", conflicts_with_all = ["faults", "cluster"])]
    flood: Option<usize>,
    /// Have a share of the operations be chains, on the native client, tokens and connections
    #[arg(long, conflicts_with = "flood")]
    chains: bool,
    // This checks a cluster on real machines (journal/36-faults-on-real-machines.md). No gain was
    // measured. It is off because it injects no faults, and cannot judge whether a rollback had a
    // cause. Use it when the faults are someone else's, with `--password-file` if that cluster has
    // a password.
    /// Instead, only record and check, through these gateways. Someone else injects the faults,
    /// and must end them by `--seconds`. Nodes may stay dead if the rest can serve every shard
    #[arg(long, value_name = "ADDRESSES", value_delimiter = ',', conflicts_with = "faults")]
    cluster: Vec<String>,
    /// The password of that cluster
    #[arg(long, value_name = "FILE", requires = "cluster")]
    password_file: Option<PathBuf>,
    // This adds the fast, durable and cluster ports to a check on real machines
    // (journal/300-mirrors-on-many-machines.md). It is off because a config can move those ports.
    // Use it whenever the config does not.
    /// That cluster's other ports are at their default distance from these, so check them too
    #[arg(long, requires = "cluster")]
    all_ports: bool,
    // This judges a saved history without a new run. It is off because it tests no cluster. Use it
    // after changing the checker. No journal entry covers it, and no gain was measured.
    /// Instead, check again the history that a run left in `--dir`
    #[arg(long, conflicts_with_all = ["faults", "flood", "cluster"])]
    recheck: bool,
    /// Operations a second. The history takes about 150 bytes of memory for each operation
    #[arg(long, value_name = "OPS", default_value_t = 30_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Sessions on the native client
    #[arg(long, value_name = "N", default_value_t = 1000)]
    sessions: usize,
    /// Sessions through the gateways, each on a thread
    #[arg(long, value_name = "N", default_value_t = 48)]
    gateway_sessions: usize,
    /// The stock clients to run, at their default options [default: those that are installed]
    #[arg(long, value_name = "LIBRARIES", value_delimiter = ',', conflicts_with = "flood")]
    stock: Vec<LibraryName>,
    // This checks scripts and streams (journal/216-scripts-and-streams.md). It is off because it takes a
    // third of the keys from the plain commands. Use it after changing either feature.
    /// Have a third of the keys be used through Lua scripts, some as streams or bitmaps
    #[arg(long)]
    scripts: bool,
    // It is off because it takes processor time from the other clients. Turn it on after a change to
    // those features (journal/164-job-queues-through-faults.md).
    /// Add job queues on the fast and durable ports, with blocking commands, messages, scripts and WATCH
    #[arg(long)]
    queues: bool,
    // This puts shared connections under faults, and five such runs found no violation
    // (journal/28-bugs-found-on-real-processes.md). No gain was measured, and no reason is recorded
    // for leaving it off. Use it after changing I/O threads or trunks.
    /// Have the native clients share their connections, through this many I/O threads
    #[arg(long = "couriers", value_name = "N")]
    io_threads: Option<std::num::NonZero<usize>>,
    #[command(flatten)]
    shape: Shape,
}

#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "The cluster to start, as for `up`")]
struct Shape {
    #[arg(long, value_name = "N", default_value_t = 16)]
    shards: usize,
    #[arg(long, value_name = "M", default_value_t = 3)]
    nodes: usize,
    // With three, a whole zone is lost or cut off (journal/211-zones-and-two-machines.md). It is off as
    // it is for `up`. Use it with two copies, after changing placement or failure detection.
    #[arg(long, value_name = "Z")]
    zones: Option<usize>,
    #[arg(long, value_name = "W", default_value_t = 6)]
    workers: usize,
    // A second copy puts replication under faults, as in the runs that found the bugs of
    // journal/28-bugs-found-on-real-processes.md. No gain was measured. It is off as it is for
    // `up`. Use it after changing how copies are kept.
    #[arg(long, value_name = "K", default_value_t = 1)]
    copies: usize,
    #[arg(long, value_name = "MS")]
    checkpoint_ms: Option<u64>,
    // With 100, leaders change within a lease, and any pause of a node is a failover
    // (journal/850-a-leader-within-the-lease.md). It is off so that the cluster has the default of
    // `up`. Set it after changing elections or failure detection.
    #[arg(long, value_name = "MS")]
    lease_ms: Option<u64>,
    // With 100, three runs had 58 to 150 migrations among their faults
    // (journal/28-bugs-found-on-real-processes.md). It is off so that the cluster has the default
    // of `up`, which the usual load is too light to reach. Set it after changing migrations.
    /// As for `up`. A low one makes shards migrate between a node's workers
    #[arg(long, value_name = "LOAD")]
    balance_above: Option<u64>,
    // With 0, relays meet faults too: two runs, with 93 faults, found no violation
    // (journal/54-relays.md). It is off because so small a cluster has no relays by default. Set it
    // after changing them.
    /// As for `up`. A low one makes workers reach the coordinators through relays
    #[arg(long, value_name = "WORKERS")]
    relay_above: Option<usize>,
    // `rollback` makes each killed worker test a rollback. No gain was measured. It is off as it is
    // for `up` (journal/100-a-worker-that-dies.md). Run both modes after changing the protocol, as
    // CI does.
    /// As for `up`. With `recover`, killing or pausing workers must cost no rollback
    #[arg(long, value_name = "MODE", value_enum, default_value_t)]
    on_crash: OnCrash,
    /// As for `up`
    #[arg(long, value_name = "BOOL", default_value_t = true)]
    #[arg(action = clap::ArgAction::Set, num_args = 0..=1, default_missing_value = "true")]
    mirrors: bool,
    // This puts etcd and the standbys under faults (journal/28-bugs-found-on-real-processes.md). No
    // gain was measured. It is off as it is for `up`, and needs etcd installed. Use it after
    // changing the coordinator.
    /// Start three etcd members for the coordinators' store
    #[arg(long)]
    etcd: bool,
    // This checks the archive (journal/980-reading-the-archive.md). It is off as the archive is for
    // `up`, and takes about a second for each moment. Set it after changing the archive or the log.
    /// Keep an archive, and afterwards restore and check this many moments: the last, and random ones
    #[arg(long, value_name = "N", default_value_t = 0)]
    restores: usize,
    #[arg(long, value_name = "P", default_value_t = 7379)]
    port: u16,
}

/// Fails if any promise was broken. Call it on the main thread, whose end also ends the cluster.
pub fn run(args: Args) -> Result<()> {
    let history_path = args.dir.join("history.bin");
    if args.recheck {
        let bytes = fs::read(&history_path).with_context(|| history_path.display().to_string())?;
        return judge(&postcard::from_bytes(&bytes)?, &args.dir, Vec::new()).map(drop);
    }
    fs::create_dir_all(&args.dir)?;
    ensure!(
        fs::read_dir(&args.dir)?.next().is_none(),
        "{} is not empty; choose another --dir",
        args.dir.display()
    );
    // The first signal ends the run early, and a second ends it at once.
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, is_interrupted.clone())?;
        signal_hook::flag::register(signal, is_interrupted.clone())?;
    }
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    println!("seed {seed}");
    let (history, objections) = if args.cluster.is_empty() {
        break_own_cluster(&args, seed, &is_interrupted)?
    } else {
        (watch_cluster(&args, seed, &is_interrupted)?, Vec::new())
    };
    postcard::to_io(&history, BufWriter::new(File::create(&history_path)?))?.flush()?;
    let tally = judge(&history, &args.dir, objections)?.tally;
    ensure!(args.flood.is_none() || tally.refusals > 0, "no stale session sent anything");
    Ok(())
}

/// Says what this machine lacks the means to test. Under `.ci/run` that fails the run.
fn skip(what: impl std::fmt::Display) -> Result<()> {
    // `TIDEMARK_RUN_EVERY_TEST` makes a skipped check fail (journal/111-making-ci-dependable.md).
    // No gain was measured. It is off so that a machine without root or a tool can run the rest.
    // Set it where everything must run, as `.ci/run` does.
    let may_skip = std::env::var_os("TIDEMARK_RUN_EVERY_TEST").is_none();
    ensure!(may_skip, "nothing may be skipped, but this run would skip {what}");
    println!("skipping {what}");
    Ok(())
}

fn judge(history: &History, dir: &Path, objections: Vec<String>) -> Result<Report> {
    fs::write(dir.join("timeline.svg"), timeline::draw(history))?;
    let report = check(history);
    let last = history.faults.iter().map(|fault| fault.ended).max().unwrap_or_default();
    println!("{} faults in {} s\n{report}", history.faults.len(), (last - Time(0)).as_secs());
    objections.iter().for_each(|objection| println!("VIOLATION: {objection}"));
    ensure!(
        report.is_clean() && objections.is_empty(),
        "a promise was broken; see {}",
        dir.display()
    );
    Ok(report)
}

fn mix(args: &Args) -> Mix {
    let (native_sessions, gateway_sessions, rate) =
        (args.sessions, args.gateway_sessions, args.rate);
    let mix = Mix {
        native_clients: 2,
        io_threads: args.io_threads,
        native_sessions,
        gateway_sessions,
        rate,
        is_flood: false,
        has_scripts: args.scripts,
        has_chains: args.chains,
        has_queues: args.queues,
    };
    args.flood.map_or(mix, |requests| Mix {
        // A margin, for the sessions that are between requests at any instant.
        native_sessions: requests + requests / 4,
        native_clients: (2 * requests).div_ceil(MAX_SLOTS * args.shape.shards).max(2),
        is_flood: true,
        ..mix
    })
}

fn break_own_cluster(
    args: &Args,
    seed: u64,
    is_interrupted: &AtomicBool,
) -> Result<(History, Vec<String>)> {
    let on_crash = args.flood.map_or(args.shape.on_crash, |_| OnCrash::Rollback);
    let shape = Shape { on_crash, ..args.shape.clone() };
    let mut cluster = Cluster::start(&std::path::absolute(&args.dir)?, shape)?;
    let mut kinds =
        if args.faults.is_empty() { FaultKind::value_variants() } else { &args.faults }.to_vec();
    kinds.retain(|kind| kind.is_possible(&cluster));
    let target = cluster.target()?;
    let libraries = match args.flood {
        Some(_) => Vec::new(),
        None => start_libraries(&args.stock, &target)?,
    };
    let load = Load::start(target, mix(args), libraries, seed)?;
    let archive =
        (args.shape.restores > 0).then(|| Archive::open(&args.dir, load.now())).transpose()?;
    let rng = SmallRng::seed_from_u64(!seed);
    let (faults, outages, ports_hit) = Default::default();
    let mut injector = Injector {
        cluster: &mut cluster,
        load: &load,
        rng,
        is_interrupted,
        faults,
        outages,
        ports_hit,
    };
    let result = match args.flood {
        Some(requests) => crash_in_flood(&mut injector, requests),
        None => injector.run(&kinds, Duration::from_secs(args.seconds)),
    };
    let Injector { faults, outages, ports_hit, .. } = injector;
    cluster.objections.extend(result.err().map(|error| format!("{error:#}")));
    let mut history = History { faults, outages, ports_hit, ..load.finish()? };
    let Some(archive) = archive else { return Ok((history, cluster.stop())) };
    let (is_current, mut objections) = (archive.wait_until_current(), cluster.stop());
    let (Shape { restores, port, .. }, mut rng) = (&args.shape, SmallRng::seed_from_u64(seed));
    match is_current.and_then(|()| archive.restore(*restores, *port, &history.workload, &mut rng)) {
        Ok(restored) => history.restores = restored,
        Err(error) => objections.push(format!("{error:#}")),
    }
    Ok((history, objections))
}

/// The worker is paused first, so that requests pile up and the other shards run on from versions
/// that it will never persist.
fn crash_in_flood(injector: &mut Injector, requests: usize) -> Result<()> {
    sleep(Duration::from_secs(2));
    let workers = injector.cluster.processes().into_iter();
    let victim = [workers
        .rev()
        .find(|process| process.role.starts_with("worker"))
        .context("no worker runs")?
        .pid()];
    injector.fault("kill a worker in a flood".into(), true, |injector| {
        host::halt(&victim, Signal::STOP)?;
        let in_flight = host::persist(Duration::from_secs(5), || {
            let in_flight = injector.load.in_flight();
            ensure!(in_flight >= requests as i64, "only {in_flight} requests were in flight");
            Ok(in_flight)
        });
        host::signal(&victim, Signal::KILL);
        println!("{} requests were in flight", in_flight?);
        Ok(())
    })?;
    injector.cluster.wait_until_healthy(Duration::from_secs(3)).map(drop)
}

fn watch_cluster(args: &Args, seed: u64, is_interrupted: &AtomicBool) -> Result<History> {
    let password = args.password_file.as_deref().map(read_password).transpose()?;
    let security = Security { password, ..Security::default() };
    let resolve = |name: &String| {
        name.to_socket_addrs()
            .ok()
            .and_then(|mut found| found.next())
            .with_context(|| format!("{name} is not a host and port"))
    };
    let gateways = args.cluster.iter().map(resolve).collect::<Result<_>>()?;
    let discover = |name: &String| tidemark_client::discover(name, &security).ok();
    let seeds = args.cluster.iter().find_map(discover).context("none of the gateways answers")?;
    let has_plain_ports = args.all_ports;
    let target = Target { gateways, seeds, security, has_plain_ports, op_timeout: Duration::ZERO };
    let libraries = start_libraries(&args.stock, &target)?;
    if !has_plain_ports {
        println!("skipping the fast, durable and cluster ports, which --all-ports would check");
    }
    let load = Load::start(target, mix(args), libraries, seed)?;
    println!("recording for {} s", args.seconds);
    let deadline = Instant::now() + Duration::from_secs(args.seconds);
    while Instant::now() < deadline && !is_interrupted.load(Ordering::Relaxed) {
        sleep(Duration::from_millis(100));
    }
    let what = "whatever was done to the cluster".into();
    let faults = vec![Fault { what, began: Time(0), ended: load.now(), may_roll_back: true }];
    // The faults may end at the last moment, so any delay while sessions settle is excused.
    let (recovery, outages) = (Duration::from_secs(3600), vec![(Time(0), load.now())]);
    let history = load.finish()?;
    let ports = history.disconnections.iter().filter_map(|it| it.cluster_port);
    let ports_hit = ports.map(|port| (port, 0)).collect();
    Ok(History { faults, recovery, outages, ports_hit, ..history })
}
