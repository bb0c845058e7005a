//! `tidemark restart`: stops and starts nodes one at a time, with no rollback.

use std::io::Write;
use std::time::Duration;

use anyhow::bail;
use tidemark_dpr::NodeId;
use tidemark_node::admin::restart::{Progress, RestartError, Restarter, all_nodes};

use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// The nodes' ids, in order. With none it restarts all, the leader's last
    #[arg(value_name = "NODE")]
    nodes: Vec<u16>,
    /// Give up once it has waited this long for one node
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout: u32,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.target.cluster()?;
    let mut nodes = Vec::from_iter(args.nodes.into_iter().map(NodeId));
    nodes.iter().try_for_each(|&node| cluster.machine(node).map(drop))?;
    if nodes.is_empty() {
        nodes = all_nodes(&cluster)?;
    }
    let timeout = Duration::from_secs(args.timeout.into());
    let mut restarter = Restarter { cluster: &cluster, timeout, tell };
    for (place, &node) in nodes.iter().enumerate() {
        let Err(error) = restarter.restart(node) else { continue };
        let has_stopped =
            matches!(error, RestartError::NotBack { .. } | RestartError::RolledBack(..));
        let left = nodes[place + usize::from(has_stopped)..].iter().map(NodeId::to_string);
        match left.reduce(|all, id| format!("{all} {id}")) {
            Some(left) => bail!("{error}\nOnce that is mended, go on with `restart {left}`"),
            None => bail!(error),
        }
    }
    restarter.settle()?;
    let noun = if nodes.len() == 1 { "node" } else { "nodes" };
    say(&format!("restarted {} {noun}; the cluster is healthy", nodes.len()));
    Ok(())
}

fn tell(progress: Progress) {
    say(&match progress {
        Progress::Waiting(why) => format!("waiting: {why}"),
        Progress::Stopping(node) => format!("restarting node {node}"),
        Progress::Back(node, took) => format!("node {node} is ready again, after {took:.1?}"),
    });
}

/// Nobody listening is no reason to leave the work half done.
fn say(line: &str) {
    let _ = writeln!(std::io::stdout(), "{line}");
}
