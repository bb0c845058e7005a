//! `tidemark accept`: has a cluster go on without something that it waits for, at a stated risk.

use anyhow::{Context, ensure};
use tidemark_dpr::NodeId;
use tidemark_node::admin::Admin;
use tidemark_proto::{Risk, Stage};

use crate::confirm::confirm;
use crate::target::Target;

#[derive(clap::Subcommand)]
pub enum What {
    /// Lead from the witnesses' record, though they have all restarted and etcd does not answer
    NoEtcd(Options),
    /// With one copy, let the machine with the store confirm writes alone until another node is back
    OneWitness(Options),
    /// With one copy, serve from a node's old or empty disk, and give up what only its last disk had
    Disk {
        /// The node's id
        node: u16,
        #[command(flatten)]
        options: Options,
    },
}

#[derive(clap::Args)]
pub struct Options {
    // This lets a script accept the risk. It is off because confirmed writes may be lost. Use it only
    // once you know that they will not be (journal/202-waiting-instead-of-guessing.md). No gain was
    // measured.
    /// Do not ask first
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    target: Target,
}

const NO_ETCD: &str = "\
The cluster will go on from the record on the nodes' disks, and go back to etcd once that takes a write.

That loses nothing if those disks are the newest, as after a power cut. But if the machines were started from snapshots:
  - every write since then is lost, though clients were told that it was committed;
  - reads give the old values, with no error;
  - etcd holds another history, so empty it before it can be reached again.
";

const ONE_WITNESS: &str = "\
The machine with the store will confirm writes alone, until another node is back or its coordinator restarts.

No other disk will know of those writes. If that machine is then started from a snapshot or an old disk,
they are lost, and reads give the old values with no error.
";

pub fn run(what: What) -> anyhow::Result<()> {
    match what {
        What::NoEtcd(options) => accept(Risk::NoEtcd, &options),
        What::OneWitness(options) => accept(Risk::OneWitness, &options),
        What::Disk { node, options } => accept(Risk::OldDisk(NodeId(node)), &options),
    }
}

fn accept(risk: Risk, options: &Options) -> anyhow::Result<()> {
    const NOT_OFFERED: &str =
        "there is nothing to accept until `tidemark status` names this command";
    let admin = Admin::new(&options.target.cluster()?);
    ensure!(admin.is_offered(risk).context(NOT_OFFERED)?, NOT_OFFERED);
    let warning = match risk {
        Risk::NoEtcd => NO_ETCD,
        Risk::OneWitness => ONE_WITNESS,
        Risk::OldDisk(node) => &what_a_disk_loses(&admin, node)?,
    };
    println!("{warning}");
    if !options.yes {
        confirm("accept")?;
    }
    println!("Accepted. Node {} leads.", admin.accept(risk)?.leader);
    Ok(())
}

fn what_a_disk_loses(admin: &Admin, node: NodeId) -> anyhow::Result<String> {
    let (mut kept, mut lost, mut unknown) = (Vec::new(), Vec::new(), Vec::new());
    for status in admin.status()?.shards.into_iter().filter(|it| it.placement.owner == node) {
        match status.state.unwrap_or_default().stage {
            Stage::Loaded => kept.push(status.shard.index()),
            Stage::Unloadable(_) => lost.push(status.shard.index()),
            _ => unknown.push(status.shard.index()),
        }
    }
    let mut words = format!("Node {node} will use the disk that it has now.\n\n");
    if !kept.is_empty() {
        words += &format!(
            "  - Shards {kept:?} have all their committed writes on it, and will serve.\n"
        );
    }
    if !unknown.is_empty() {
        words +=
            &format!("  - Shards {unknown:?} have yet to load, and may turn out to be lost.\n");
    }
    if !lost.is_empty() {
        words += &format!(
            "  - Shards {lost:?} are lost, since it lacks some of their committed writes.\n    \
             They stay out of service unless you copy their directories from the node's last disk.\n"
        );
    }
    Ok(words
        + "  - That last disk cannot be put back, since it will lack what is written from now on.\n")
}
