//! `tidemark bench` and `tidemark bench-merge`.

use std::io::{Write, stderr};
use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tidemark_client::{Options, discover, seeds_in};
use tidemark_node::{Process, Role, up};
use tidemark_runtime::{Security, TextFile};

use crate::random::Stripe;
use crate::report::{Outcome, Report};
use crate::run::{self, Controls, ProcessorTimes, Settings};
use crate::target::multiplexer::Multiplexer;
use crate::target::native::Tidemark;
use crate::target::redis::Redis;
use crate::target::slots::Directory;
use crate::target::tokens::{self, TokenLink};
use crate::target::{Target, tasks};
use crate::workload::{Action, Workload};

/// How far the fast cluster port is above the session port.
const CLUSTER_PORT_OFFSET: u16 = 6;
/// From this many on, threads share their connections through I/O threads.
const MIN_SHARING_THREADS: u32 = 8;

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Args {
    /// The workload's file; see workloads/README.md
    workload: PathBuf,
    #[command(flatten)]
    target: TargetArgs,
    /// How the measured operations reach Tidemark
    #[arg(long, value_enum, default_value = "reactor", conflicts_with = "redis")]
    client: ClientKind,
    // A rate of 0 is a closed loop, which finds the peak that docs/performance.md gives. It is off
    // because it times operations from when they are sent, and understated Redis's peak
    // (journal/42-measuring-against-redis.md). Use it for a peak rate, and not for reply times.
    /// Operations offered a second; 0 is as fast as it goes [default: the workload's]
    #[arg(long, value_name = "OPS")]
    rate: Option<f64>,
    /// How long to measure
    #[arg(long, value_name = "S", default_value = "30", value_parser = seconds)]
    seconds: Duration,
    /// How long to run before measuring [default: half of --seconds, at most 8]
    #[arg(long, value_name = "S", value_parser = seconds)]
    warmup: Option<Duration>,
    /// Scale the workload's sessions, and its players with them
    #[arg(long, value_name = "N")]
    sessions: Option<NonZero<u32>>,
    /// Threads that generate load [default: a quarter to a third of the cores, or nearly half with --client resp]
    #[arg(long, value_name = "T")]
    threads: Option<NonZero<u16>>,
    // At 7M operations a second on a quiet host, I/O threads cut reply p99 from 1,615 and 1,471 µs to
    // 347 and 371 µs (journal/09-sharing-connections.md). They are off below eight threads because
    // each takes a core and slows a lone client. Ask for them if many threads talk to many workers.
    /// Threads that carry the others' requests on shared connections; with 0 each has its own
    /// [default: one for every four threads, if there are eight or more]
    #[arg(long = "couriers", value_name = "N")]
    io_threads: Option<usize>,
    /// Decides the data and the draws [default: random]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// With --rate 0, the operations that each thread keeps in flight
    #[arg(long, value_name = "N", default_value = "2048")]
    in_flight: NonZero<usize>,
    // Parts let several machines offer one load, as six did for 6M operations a second
    // (docs/scaling.md, whose runs journal/37-a-real-network.md discusses). The flag's own gain was
    // not measured. It is off because a part's checks are looser. Use it when one machine cannot
    // offer the load.
    /// Play part I (from 0) of N. Start all N alike, and give their JSON to bench-merge
    #[arg(long, value_name = "I/N", value_parser = part, requires = "seed")]
    part: Option<Stripe>,
    // This allows a run on a cluster that has other keys. It is off because the run may destroy
    // them. Use it only if that data can be lost. No journal entry covers it, and no gain was
    // measured.
    /// Run even if the cluster holds other data. Keys named as the workload's are overwritten
    #[arg(long)]
    overwrite: bool,
    // This and `--restart-with` also check what the disks held (journal/87-wrong-servers.md). No
    // gain was measured. They are off because they interrupt the cluster. Use one to check
    // recovery, on a cluster that nobody else needs.
    /// After the audit, kill every worker of the cluster in --dir, and audit what they reload
    #[arg(long, conflicts_with_all = ["cluster", "redis", "restart_with"])]
    restart: bool,
    /// The same for any cluster: restart it with this shell command
    #[arg(long, value_name = "COMMAND")]
    restart_with: Option<String>,
    // JSON can be read by a program. It is off because the text is for people. Use it in scripts,
    // and for `bench-merge`. No journal entry covers it, and no gain was measured.
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum ClientKind {
    /// The low-level Rust API
    Reactor,
    // This and those below measure what an application gets (journal/89-one-generator-three-clients.md).
    // They gain no speed: docs/performance.md has each one's peak. They are off because they cannot
    // see the cut, so they time only a sample of commits. Choose the one that your application uses.
    /// The async Rust API
    Async,
    /// Token sessions over the Redis protocol, through the gateways
    Resp,
    /// Token sessions over the Redis protocol, straight to the workers
    Cluster,
}

impl ClientKind {
    /// A cluster on the same machine takes half the cores for its workers, and a tenth for its disks.
    /// Filling all the rest raises the peak, but at a fixed rate it only delays replies (journal 832).
    fn default_threads(self, cores: u32, is_peak: bool) -> u32 {
        let at_peak = match self {
            ClientKind::Reactor => (cores * 5 + 8) / 16,
            ClientKind::Async | ClientKind::Cluster => (cores + 1) / 3,
            // A gateway serves each connection on one thread, so fewer would leave some of its threads idle.
            ClientKind::Resp => cores * 7 / 16,
        };
        match self {
            // Their I/O threads need cores too.
            ClientKind::Reactor | ClientKind::Cluster if !is_peak => {
                at_peak.clamp(1, (cores / 4).max(MIN_SHARING_THREADS))
            }
            _ => at_peak.max(1),
        }
    }
}

#[derive(Debug, clap::Args)]
#[group(required = true, multiple = false)]
struct TargetArgs {
    /// The directory of a running `tidemark up`
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    /// Any gateway of a Tidemark cluster. Only --client resp sends it the load
    #[arg(long, value_name = "ADDRESS")]
    cluster: Option<String>,
    /// Any node of a Redis Cluster, or Tidemark's cluster port
    #[arg(long, value_name = "ADDRESS")]
    redis: Option<String>,
}

#[derive(Debug, clap::Args)]
pub struct MergeArgs {
    /// What `tidemark bench --part I/N --json` printed, for every I
    #[arg(required = true)]
    reports: Vec<PathBuf>,
    // JSON can be read by a program. It is off because the text is for people. Use it in scripts.
    // No journal entry covers it, and no gain was measured.
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

/// In whole milliseconds.
fn seconds(text: &str) -> Result<Duration> {
    let span = Duration::try_from_secs_f64(text.parse()?)?;
    Ok(Duration::from_millis((span.as_secs_f64() * 1e3).round() as u64))
}

fn part(text: &str) -> Result<Stripe> {
    let (index, count) = text.split_once('/').context("write it as I/N, such as 0/4")?;
    let (index, count) = (index.parse::<u16>()?, count.parse::<u16>()?);
    ensure!(index < count, "parts are numbered from 0 to N - 1");
    Ok(Stripe { first: index.into(), step: count.into() })
}

impl Args {
    pub fn dir(&self) -> Option<&Path> {
        self.target.dir.as_deref()
    }

    fn settings(&self) -> Result<Settings> {
        let path = self.workload.display();
        let text = read(&self.workload)?;
        // It would otherwise run the defaults, at six million operations a second.
        ensure!(!text.trim().is_empty(), "{path} is empty; see workloads/README.md");
        let mut workload =
            Workload::parse(&text).with_context(|| format!("{path} is not a workload"))?;
        workload.rate = self.rate.unwrap_or(workload.rate);
        workload.scale_to(self.sessions.map_or(workload.sessions, NonZero::get));
        workload.validate().context("--rate or --sessions does not suit the workload")?;
        let is_for_redis = self.target.redis.is_some();
        ensure!(
            !is_for_redis || workload.share(Action::Sale) + workload.share(Action::Order) == 0.0,
            "a `sale` or an `order` is a chain, and Redis has none"
        );
        ensure!(!self.seconds.is_zero(), "--seconds must be more than 0");
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get) as u32;
        let threads = self.threads.map_or_else(
            || self.client.default_threads(cores, workload.rate == 0.0),
            |threads| threads.get().into(),
        );
        Ok(Settings {
            workload,
            seed: self.seed.unwrap_or_else(|| rand::random::<u32>().into()),
            warmup: self.warmup.unwrap_or((self.seconds / 2).min(Duration::from_secs(8))),
            window: self.seconds,
            part: self.part.unwrap_or(Stripe::ALL),
            threads,
            in_flight: self.in_flight.get(),
            may_overwrite: self.overwrite,
        })
    }

    fn gateways(&self) -> Result<Vec<SocketAddr>> {
        if let Some(address) = &self.target.cluster {
            return Ok(address.to_socket_addrs()?.take(1).collect());
        }
        let cluster = up::open(self.dir().expect("one target is required"))?;
        Ok(cluster.machines.values().map(|machine| machine.address(Role::Gateway)).collect())
    }

    /// Where each thread's token sessions go.
    fn directories(&self, threads: u32, password: Option<String>) -> Result<Vec<Directory>> {
        let gateways = self.gateways()?;
        if self.client == ClientKind::Cluster {
            let seed = |it: &SocketAddr| {
                SocketAddr::new(it.ip(), it.port().wrapping_add(CLUSTER_PORT_OFFSET))
            };
            let directory = Directory::of_cluster(gateways.iter().map(seed).collect(), password)?;
            return Ok(vec![directory; threads as usize]);
        }
        let in_turn = gateways.into_iter().cycle().take(threads as usize);
        Ok(in_turn.map(|gateway| Directory::of_one(gateway, password.clone())).collect())
    }

    fn restart(&self) -> Result<()> {
        if let Some(command) = &self.restart_with {
            // Standard output is for the report.
            let status = Command::new("sh").args(["-c", command]).stdout(stderr()).status()?;
            ensure!(status.success(), "`{command}` failed ({status})");
            return Ok(());
        }
        let processes = up::processes(self.dir().expect("--restart needs it"));
        for worker in processes.iter().filter(|it| matches!(it.role, Role::Worker(_))) {
            let pid = Pid::from_raw(worker.pid as i32).context("a worker has no pid")?;
            kill_process(pid, Signal::KILL)?;
        }
        Ok(())
    }

    fn io_threads(&self, threads: u32) -> usize {
        let default = if threads >= MIN_SHARING_THREADS { threads / 4 } else { 0 };
        self.io_threads.unwrap_or(default as usize)
    }

    /// For the Redis protocol. A lone server may be a gateway, which gives a connection only one thread.
    fn multiplexer(&self, threads: u32, servers: usize) -> Result<Option<Arc<Multiplexer>>> {
        let io_threads = NonZero::new(self.io_threads(threads));
        Ok(io_threads.filter(|_| servers > 1).map(Multiplexer::start).transpose()?)
    }
}

/// Runs a workload and prints its report. Fails on any wrong answer or error.
pub fn run(args: &Args, security: Security) -> Result<()> {
    let settings = args.settings()?;
    let restart = || args.restart();
    let processor_times = || args.dir().map(processor_times).unwrap_or_default();
    let controls = Controls {
        restart: (args.restart || args.restart_with.is_some()).then_some(&restart),
        processor_times: args.dir().map(|_| &processor_times as _),
    };
    let seeds = match &args.target {
        TargetArgs { redis: Some(address), .. } => {
            let redis = Redis::new(address, security.password)?;
            let multiplexer = args.multiplexer(settings.threads, redis.topology().shards())?;
            let connect = |_| redis.connect_by(multiplexer.clone());
            return print(run::run(&redis, connect, &settings, controls)?, args.json);
        }
        TargetArgs { cluster: Some(gateway), .. } => discover(gateway, &security)?,
        TargetArgs { dir, .. } => seeds_in(dir.as_deref().expect("one target is required"))?,
    };
    let options = Options { seeds, source_ip: None, security };
    let io_threads =
        if args.client == ClientKind::Reactor { args.io_threads(settings.threads) } else { 0 };
    let tidemark = Tidemark::new(options.clone(), io_threads)?.for_threads(settings.threads);
    let outcome = match args.client {
        ClientKind::Reactor => run::run(&tidemark, |_| tidemark.connect(), &settings, controls),
        ClientKind::Async => {
            let client = tasks::connect(&options, settings.threads)?;
            run::run(&tidemark, |_| Ok(tasks::link(client.clone())), &settings, controls)
        }
        ClientKind::Resp | ClientKind::Cluster => {
            ensure!(
                options.security.tls.is_none(),
                "--client resp and --client cluster do not speak TLS"
            );
            let directories = args.directories(settings.threads, options.security.password)?;
            let multiplexer = args.multiplexer(settings.threads, directories[0].servers().len())?;
            let routers =
                directories.into_iter().map(|it| tokens::router(it, multiplexer.clone()).map(Some));
            let routers = Mutex::new(routers.collect::<Result<Vec<_>>>()?);
            let connect = |lane: usize| {
                let router = routers.lock().expect("no holder panics")[lane].take();
                let shards = tidemark.topology().shards();
                let is_stateless = settings.workload.share(Action::Order) == 1.0;
                TokenLink::new(router.expect("a lane connects once"), (shards, lane), is_stateless)
            };
            run::run(&tidemark, connect, &settings, controls)
        }
    };
    print(outcome?, args.json)
}

fn processor_times(dir: &Path) -> ProcessorTimes {
    let timed = |process: Process| Some((process.pid, process.processor_time()?));
    up::processes(dir).into_iter().filter_map(timed).collect()
}

/// Prints the report of a whole run from those of its parts. Fails on any wrong answer or error.
pub fn merge(args: &MergeArgs) -> Result<()> {
    #[derive(serde::Deserialize)]
    struct Printed {
        part: Outcome,
    }
    let part = |path: &PathBuf| {
        let printed = serde_json::from_str::<Printed>(&read(path)?);
        let advice = || format!("{} is not the output of `bench --part --json`", path.display());
        Ok(printed.with_context(advice)?.part)
    };
    print(Outcome::merge(args.reports.iter().map(part).collect::<Result<_>>()?)?, args.json)
}

fn read(path: &Path) -> Result<String> {
    TextFile::read(path).with_context(|| format!("cannot read {}", path.display()))
}

fn print(outcome: Outcome, is_json: bool) -> Result<()> {
    let report = Report::new(outcome);
    let text = if is_json { serde_json::to_string(&report)? + "\n" } else { report.to_string() };
    std::io::stdout().write_all(text.as_bytes())?;
    ensure!(report.wrong_answers == 0, "{} wrong answers", report.wrong_answers);
    ensure!(report.errors == 0, "the cluster refused {} operations", report.errors);
    Ok(())
}
