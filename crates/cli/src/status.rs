//! `tidemark status`: what runs, and what is wrong.

use std::collections::BTreeSet;
use std::io::{self, Write};

use bytesize::ByteSize;
use tidemark_archive::Timestamp;
use tidemark_dpr::NodeId;
use tidemark_node::Role;
use tidemark_node::admin::{Report, runs};
use tidemark_proto::problems::last_witness;
use tidemark_proto::{ArchiveStatus, ChainCounts, ShardState};

use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    // This gives every shard, and `healthy`, in a form that programs can read. It is off because
    // the text is for people. Use it in scripts. No journal entry covers it, and no gain was
    // measured.
    /// Print one JSON object, with every shard
    #[arg(long)]
    json: bool,
}

/// An unhealthy cluster is an answer. Only one of which nothing runs is an error.
pub fn run(args: Args) -> anyhow::Result<()> {
    let report = args.target.report()?;
    let out = &mut io::stdout().lock();
    let printed =
        if args.json { writeln!(out, "{}", report.to_json()) } else { print(&report, out) };
    if printed.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::BrokenPipe) {
        printed?;
    }
    anyhow::ensure!(!report.processes.is_empty() || report.status.is_some(), "nothing is running");
    Ok(())
}

fn print(report: &Report, out: &mut impl Write) -> io::Result<()> {
    writeln!(out, "{}", headline(report))?;
    chains(report).iter().try_for_each(|line| writeln!(out, "{line}"))?;
    archive(report).iter().try_for_each(|line| writeln!(out, "{line}"))?;
    zones(report).iter().try_for_each(|line| writeln!(out, "{line}"))?;
    releases(report).iter().try_for_each(|line| writeln!(out, "{line}"))?;
    for problem in report.problems.iter().chain(&report.warnings()) {
        writeln!(out, "  ! {problem}")?;
    }
    if let Some(status) = &report.status {
        for &node in &status.last_witnesses {
            writeln!(out, "  {}", last_witness(status, node))?;
        }
        for worker in status.unmirrored_workers() {
            writeln!(out, "  {worker} has no mirror")?;
        }
        if let sessions @ 1.. = status.last_rollback_sessions() {
            writeln!(out, "  sessions that the last rollback touched: {sessions}")?;
        }
    }
    if report.processes.is_empty() {
        return Ok(());
    }
    writeln!(out, "\n{:<22}{:>8}  {:<22}{:>8}  SHARDS", "PROCESS", "PID", "ADDRESS", "RESTARTS")?;
    let leader = report.status.as_ref().map(|status| status.leader);
    for process in &report.processes {
        let duty = match process.role {
            Role::Coordinator if process.node == leader => "(leads)".into(),
            _ => runs(&report.shards_of(process)),
        };
        let (name, address) = (process.name(), process.address.to_string());
        let line =
            format!("{name:<22}{:>8}  {address:<22}{:>8}  {duty}", process.pid, process.restarts);
        writeln!(out, "{}", line.trim_end())?;
    }
    Ok(())
}

/// It leaves out how many have begun, since that count leaps when a shard is given up.
fn chains(report: &Report) -> Option<String> {
    let (ChainCounts { begun, failed, unfinished, .. }, oldest_age) = report.chains();
    let mut line = format!("{unfinished} unfinished chains");
    if unfinished > 0 {
        line += &format!(" (the oldest for {} ms)", oldest_age.as_millis());
    }
    if failed > 0 {
        line += &format!(", {failed} with a failed step (the workers' logs have them)");
    }
    (begun > 0).then_some(line)
}

fn archive(report: &Report) -> Option<String> {
    let ArchiveStatus { cut, lag, .. } = report.archive()?;
    let Some((number, time)) = *cut else { return Some("the archive has no cut yet".into()) };
    let (lag, time) = (lag.as_secs_f64(), Timestamp(time));
    Some(format!("the archive is {lag:.1} s behind, at cut {number} of {time}"))
}

fn releases(report: &Report) -> Vec<String> {
    let releases = report.releases();
    let line = |(release, nodes): (_, &BTreeSet<NodeId>)| {
        if releases.len() == 1 {
            return format!("release {release}");
        }
        let noun = if nodes.len() == 1 { "node" } else { "nodes" };
        let ids: Vec<_> = nodes.iter().map(NodeId::to_string).collect();
        format!("release {release} on {noun} {}", ids.join(", "))
    };
    releases.iter().map(line).collect()
}

fn zones(report: &Report) -> Option<String> {
    let sizes =
        report.zones().into_iter().map(|(zone, nodes)| format!("{} in {zone}", nodes.len()));
    let mut line = format!("nodes by zone: {}", sizes.reduce(|all, it| format!("{all}, {it}"))?);
    let unspread = report.unspread().len();
    if unspread > 0 {
        line += &format!("; {unspread} shards have too many of their copies in one zone");
    }
    Some(line)
}

pub fn headline(report: &Report) -> String {
    let health = if report.is_healthy() { "healthy" } else { "NOT HEALTHY" };
    let Some(status) = &report.status else { return health.into() };
    let states = || status.shards.iter().filter_map(|shard| shard.state.as_ref());
    let total = |of: fn(&ShardState) -> u64| states().map(of).sum::<u64>();
    let draining: String = status.draining.iter().map(|n| format!(", node {n} drains")).collect();
    let serving = status.shards.iter().filter(|shard| shard.serves()).count();
    let keys = status.keys.map_or("an unknown number of".into(), |keys| keys.to_string());
    let scope = if serving == status.shards.len() { "" } else { "the loaded shards have " };
    format!(
        "{health}: {serving} of {} shards serve, world-line {}{draining}\n\
         {keys} keys, {scope}{} in memory ({} of it receipts), {} on disk, {} uncommitted",
        status.shards.len(),
        status.worldline,
        ByteSize(total(|state| state.memory_bytes)),
        ByteSize(total(|state| state.receipt_bytes)),
        ByteSize(total(|state| state.disk_bytes)),
        ByteSize(total(|state| state.uncommitted_bytes)),
    )
}
