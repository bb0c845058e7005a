//! The `tidemark` command. It parses arguments and calls the other crates.

mod accept;
mod backup;
mod bench;
mod changes;
mod confirm;
mod demo;
mod drain;
mod heap;
mod import;
mod init;
mod node;
mod paths;
mod process;
mod restart;
mod rewind;
mod status;
mod target;
mod top;
mod up;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use tidemark_node::Cluster;
use tidemark_runtime::Release;

/// A sharded in-memory key-value cluster that recovers every session to an exact prefix.
#[derive(Parser)]
#[command(name = "tidemark", version = &*Release::this().to_string().leak())]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a whole cluster on this machine
    Up(Box<up::Args>),
    /// Trade gold on a cluster of its own, kill a worker and then a machine, and show what survived
    Demo,
    /// Run this machine's part of a cluster
    Node(node::Args),
    /// Begin a new, empty cluster on running nodes whose disks are all blank
    Init(target::Target),
    /// Show the processes and shards, and what is wrong
    Status(status::Args),
    /// Watch the shards, and see which is holding commits back
    Top(top::Args),
    /// Move every shard off a node, with no rollback
    Drain(drain::Args),
    /// Restart every node in turn, each only while all the others are ready
    Restart(restart::Args),
    /// Copy one committed cut of a running cluster to a directory or to S3
    Backup(backup::BackupArgs),
    /// Load a backup, or any moment of an archive, into a running cluster that has no keys
    Restore(backup::RestoreArgs),
    /// Print the changes that an archive holds, as lines of JSON
    Changes(changes::Args),
    /// Copy a running Redis or Redis Cluster into a running cluster, and verify the copy
    Import(import::Args),
    /// Start a stopped cluster from an old copy of its store, and lose all that came after
    Rewind(rewind::Args),
    /// Have a cluster go on without something that it waits for, at a stated risk
    #[command(subcommand)]
    Accept(accept::What),
    /// Check the promises on real processes, under load and real faults
    Chaos(Box<tidemark_verify::chaos::Args>),
    /// Run a workload against Tidemark or Redis, and check every answer
    Bench(bench::Args),
    /// Join the reports of a run that `bench --part` shared among machines
    BenchMerge(tidemark_bench::MergeArgs),
    /// Run whole clusters through faults in a deterministic simulator
    Sim(tidemark_verify::sim::Args),
    /// Measure the coordinator alone, against stand-ins for any number of shards
    BenchCut(tidemark_bench::cut::Args),
    /// Print the bearer token that Prometheus needs to read /metrics
    MetricsToken {
        // It is off because the names of keys are data, which Prometheus has no need of. Use it for
        // those who are on call (journal/961-the-page-on-call.md). No gain was measured.
        /// Print another, which also shows the names of hot keys on the web page
        #[arg(long)]
        keys: bool,
        #[command(flatten)]
        target: target::Target,
    },
    /// One of a node's processes. Only its supervisor runs this
    #[command(hide = true)]
    Serve {
        /// For whoever reads a list of processes
        name: String,
    },
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Up(args) => up::run(*args),
        Command::Demo => demo::run(),
        Command::Node(args) => node::run(args),
        Command::Init(target) => init::run(&target),
        Command::Status(args) => status::run(args),
        Command::Top(args) => top::run(args),
        Command::Drain(args) => drain::run(args),
        Command::Restart(args) => restart::run(args),
        Command::Backup(args) => backup::backup(args),
        Command::Restore(args) => backup::restore(args),
        Command::Changes(args) => changes::run(args),
        Command::Import(args) => import::run(args),
        Command::Rewind(args) => rewind::run(args),
        Command::Accept(what) => accept::run(what),
        Command::Chaos(args) => tidemark_verify::chaos::run(*args),
        Command::Bench(args) => bench::run(args),
        Command::BenchMerge(args) => tidemark_bench::merge(&args),
        Command::Sim(args) => tidemark_verify::sim::run(args),
        Command::BenchCut(args) => tidemark_bench::cut::run(args),
        Command::MetricsToken { keys, target } => {
            let token = if keys { Cluster::key_names_token } else { Cluster::metrics_token };
            target.settings().map(|cluster| println!("{}", token(&cluster)))
        }
        Command::Serve { .. } => tidemark_node::serve().map_err(anyhow::Error::from_boxed),
    }
}

fn main() -> ExitCode {
    let is_server =
        |command: std::ffi::OsString| ["serve", "up", "node"].iter().any(|it| command == *it);
    heap::keep_warm(std::env::args_os().nth(1).is_some_and(is_server));
    let matches = paths::refuse_urls(Cli::command()).get_matches();
    let cli = Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    process::raise_file_limit();
    let logs = process::start_logging();
    let result = run(cli.command);
    drop(logs);
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
