//! `tidemark bench` and `tidemark bench-merge`.

use std::io::{Write, stderr};
use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tidemark_client::{Options, discover, seeds_in};
use tidemark_node::{Process, Role, local};
use tidemark_runtime::Security;

use crate::random::Stripe;
use crate::report::{Outcome, Report};
use crate::run::{self, Controls, ProcessorTimes, Settings};
use crate::target::Target;
use crate::target::native::Tidemark;
use crate::target::redis::Redis;
use crate::target::tasks;
use crate::target::tokens::{Gateway, TokenLink};
use crate::workload::{Action, Workload};

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Args {
    /// The workload's file; see workloads/README.md [default: the main job, sized to this machine]
    workload: Option<PathBuf>,
    #[command(flatten)]
    target: TargetArgs,
    /// How the measured operations reach Tidemark
    #[arg(long, value_enum, default_value = "reactor", conflicts_with = "redis")]
    client: ClientKind,
    /// Operations offered a second; 0 is as fast as it goes [default: the workload's, scaled with
    /// --sessions]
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
    /// Threads that generate load [default: 6 for 16 cores; 5 over TCP, or 3 with --client resp]
    #[arg(long, value_name = "T")]
    threads: Option<NonZero<u16>>,
    /// Threads that carry the others' requests on shared connections; with 0 each has its own
    /// [default: one for every four threads, if there are eight or more]
    #[arg(long, value_name = "N")]
    io_threads: Option<usize>,
    /// Use TCP, as a client on another machine would [default: shared memory, if the cluster is one
    /// node on this machine]
    #[arg(long)]
    tcp: bool,
    /// Send requests through the forwarders of a large cluster, and not straight to each worker
    #[arg(long, conflicts_with_all = ["io_threads", "client", "redis"])]
    forwarded: bool,
    /// Have each thread make at most so many writes a second, so that requests share packets
    #[arg(long, value_name = "N", conflicts_with_all = ["io_threads", "client", "redis"])]
    writes_per_s: Option<NonZero<u32>>,
    /// Decides the data and the draws [default: random]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// With --rate 0, the operations that each thread keeps in flight
    #[arg(long, value_name = "N", default_value = "2048")]
    in_flight: NonZero<usize>,
    /// Play part I (from 0) of N. Start all N alike, and give their JSON to bench-merge
    #[arg(long, value_name = "I/N", value_parser = part, requires = "seed")]
    part: Option<Stripe>,
    /// Run even if the cluster holds other data. Keys named as the workload's are overwritten
    #[arg(long)]
    overwrite: bool,
    /// After the audit, kill every worker of the cluster in --dir, and audit what they reload
    #[arg(long, conflicts_with_all = ["cluster", "redis", "restart_with"])]
    restart: bool,
    /// The same for any cluster: restart it with this shell command
    #[arg(long, value_name = "COMMAND")]
    restart_with: Option<String>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum ClientKind {
    /// The low-level Rust API
    Reactor,
    /// The async Rust API
    Async,
    /// Token sessions over the Redis protocol, through the gateways
    Resp,
}

#[derive(Debug, clap::Args)]
#[group(multiple = false)]
struct TargetArgs {
    /// The directory of a running `tidemark up` [default: tidemark-data]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    /// Any gateway of a Tidemark cluster. Only --client resp sends it the load
    #[arg(long, value_name = "ADDRESS")]
    cluster: Option<String>,
    /// Any node of a Redis Cluster
    #[arg(long, value_name = "ADDRESS")]
    redis: Option<String>,
}

#[derive(Debug, clap::Args)]
pub struct MergeArgs {
    /// What `tidemark bench --part I/N --json` printed, for every I
    #[arg(required = true)]
    reports: Vec<PathBuf>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

const MAIN_JOB: &str = include_str!("tidewater.toml");

/// The whole job takes 32 cores and 16 GiB, with its generator. A smaller machine gets half of its
/// share of those cores, since it has no room for a core's worth of noise.
fn share_of_main_job(cores: u32) -> f64 {
    let machine = rustix::system::sysinfo();
    let gib = machine.totalram as f64 * f64::from(machine.mem_unit) / f64::from(1 << 30);
    let of_cores = if cores >= 32 { 1.0 } else { f64::from(cores) / 64.0 };
    of_cores.min(gib / 16.0)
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
        let TargetArgs { dir, cluster, redis } = &self.target;
        let is_local = cluster.is_none() && redis.is_none();
        is_local.then(|| dir.as_deref().unwrap_or(Path::new(local::DEFAULT_DIR)))
    }

    fn settings(&self, shares_memory: bool) -> Result<Settings> {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get) as u32;
        let (mut workload, share) = match &self.workload {
            Some(path) => {
                let not_one = || format!("{} is not a workload", path.display());
                (Workload::parse(&read(path)?).with_context(not_one)?, 1.0)
            }
            None => (Workload::parse(MAIN_JOB)?, share_of_main_job(cores)),
        };
        let fitting = (f64::from(workload.sessions) * share) as u32;
        let sessions = self.sessions.map_or(fitting, NonZero::get);
        let scaled_rate = workload.rate * f64::from(sessions) / f64::from(workload.sessions);
        workload.rate = self.rate.unwrap_or(scaled_rate);
        workload.scale_to(sessions);
        workload.validate().context("--rate or --sessions does not suit the workload")?;
        let is_for_redis = self.target.redis.is_some();
        ensure!(
            !is_for_redis || workload.share(Action::Sale) == 0.0,
            "a `sale` is a chain, and Redis has none"
        );
        ensure!(!self.seconds.is_zero(), "--seconds must be more than 0");
        let default = match self.client {
            // Each thread that speaks to a gateway keeps one of the gateway's busy too.
            ClientKind::Resp => (cores + 1) / 5,
            // No I/O threads need cores.
            _ if shares_memory => cores * 3 / 8,
            _ => (cores * 5 + 8) / 16,
        };
        let threads = self.threads.map_or(default.max(1), |threads| threads.get().into());
        Ok(Settings {
            workload,
            seed: self.seed.unwrap_or_else(|| rand::random::<u32>().into()),
            warmup: self.warmup.unwrap_or((self.seconds / 2).min(Duration::from_secs(8))),
            window: self.seconds,
            part: self.part.unwrap_or(Stripe::ALL),
            threads,
            shares_memory,
            in_flight: self.in_flight.get(),
            may_overwrite: self.overwrite,
        })
    }

    fn gateways(&self) -> Result<Vec<SocketAddr>> {
        if let Some(address) = &self.target.cluster {
            return Ok(address.to_socket_addrs()?.take(1).collect());
        }
        let cluster = local::open(self.dir().expect("one target is required"))?;
        Ok(cluster.machines.values().map(|machine| machine.address(Role::Gateway)).collect())
    }

    fn restart(&self) -> Result<()> {
        if let Some(command) = &self.restart_with {
            // Standard output is for the report.
            let status = Command::new("sh").args(["-c", command]).stdout(stderr()).status()?;
            ensure!(status.success(), "`{command}` failed ({status})");
            return Ok(());
        }
        let processes = local::processes(self.dir().expect("--restart needs it"));
        for worker in processes.iter().filter(|it| matches!(it.role, Role::Worker(_))) {
            let pid = Pid::from_raw(worker.pid as i32).context("a worker has no pid")?;
            kill_process(pid, Signal::KILL)?;
        }
        Ok(())
    }

    fn needs_tcp(&self) -> bool {
        let shapes_packets =
            self.io_threads.is_some() || self.forwarded || self.writes_per_s.is_some();
        self.tcp || shapes_packets || self.client == ClientKind::Resp
    }

    fn io_threads(&self, threads: u32) -> usize {
        self.io_threads.unwrap_or(
            if threads >= 8 && !self.forwarded && self.writes_per_s.is_none() {
                threads.div_ceil(4) as usize
            } else {
                0
            },
        )
    }
}

/// Runs a workload and prints its report. Fails on any wrong answer or error.
pub fn run(args: &Args, security: Security) -> Result<()> {
    // A mistake in the workload is reported before anything is asked of the cluster.
    let settings = args.settings(false)?;
    let restart = || args.restart();
    let processor_times = || args.dir().map(processor_times).unwrap_or_default();
    let controls = Controls {
        restart: (args.restart || args.restart_with.is_some()).then_some(&restart),
        processor_times: args.dir().map(|_| &processor_times as _),
    };
    let seeds = match &args.target {
        TargetArgs { redis: Some(address), .. } => {
            let redis = Redis::new(address, security.password, args.io_threads(settings.threads))?;
            return print(run::run(&redis, |_| redis.connect(), &settings, controls)?, args.json);
        }
        TargetArgs { cluster: Some(gateway), .. } => discover(gateway, &security)?,
        TargetArgs { .. } => seeds_in(args.dir().expect("one target is required"))?,
    };
    let options = Options { seeds, source_ip: None, security, tcp_only: args.needs_tcp() };
    let settings = args.settings(options.shares_memory())?;
    let is_multiplexed = args.client == ClientKind::Reactor && !settings.shares_memory;
    let io_threads = if is_multiplexed { args.io_threads(settings.threads) } else { 0 };
    let tidemark = Tidemark::new(options.clone(), io_threads)?.limited(args.writes_per_s);
    let (part, threads) = (settings.part.first as usize, settings.threads as usize);
    let tidemark = tidemark.forwarded(args.forwarded.then(|| part * threads..(part + 1) * threads));
    let outcome = match args.client {
        ClientKind::Reactor => run::run(&tidemark, |_| tidemark.connect(), &settings, controls),
        ClientKind::Async => {
            let client = tasks::connect(&options, settings.threads)?;
            run::run(&tidemark, |_| Ok(tasks::link(client.clone())), &settings, controls)
        }
        ClientKind::Resp => {
            ensure!(
                options.security.tls.is_none(),
                "--client resp does not speak TLS; use another client"
            );
            let (gateways, password) = (args.gateways()?, options.security.password);
            let gateway = |lane: usize| Gateway {
                address: gateways[lane % gateways.len()],
                password: password.clone(),
            };
            let dial = |lane| gateway(lane).dial().map(Some);
            let busy = (0..settings.threads as usize).map(dial).collect::<Result<Vec<_>>>()?;
            let busy = Mutex::new(busy);
            let connect = |lane: usize| {
                let commands = busy.lock().expect("no holder panics")[lane].take();
                TokenLink::new(gateway(lane), commands.expect("a lane connects once"))
            };
            run::run(&tidemark, connect, &settings, controls)
        }
    };
    print(outcome?, args.json)
}

fn processor_times(dir: &Path) -> ProcessorTimes {
    let timed = |process: Process| Some((process.pid, process.processor_time()?));
    local::processes(dir).into_iter().filter_map(timed).collect()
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
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

fn print(outcome: Outcome, is_json: bool) -> Result<()> {
    let report = Report::new(outcome);
    let text = if is_json { serde_json::to_string(&report)? + "\n" } else { report.to_string() };
    std::io::stdout().write_all(text.as_bytes())?;
    ensure!(report.wrong_answers == 0, "{} wrong answers", report.wrong_answers);
    ensure!(report.errors == 0, "the cluster refused {} operations", report.errors);
    Ok(())
}
