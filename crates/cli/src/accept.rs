//! `tidemark accept`: has a cluster go on without something that it waits for, at a stated risk.

use anyhow::{Context, ensure};
use tidemark_dpr::NodeId;
use tidemark_node::admin::{Admin, runs};
use tidemark_node::backup::{
    abandon_restore, lost_shards, share_code, start_empty, unfinished_restore,
};
use tidemark_proto::{Risk, Stage};

use crate::confirm::confirm;
use crate::target::Target;

#[derive(clap::Subcommand)]
pub enum What {
    /// Lead from the witnesses' record, though they have all restarted and etcd does not answer
    NoEtcd(Options),
    /// Open after a start, though the archive cannot be read, and a standby may have been promoted from it
    NoArchive(Options),
    /// With one copy, let one machine confirm writes alone until another node is back
    OneWitness(Options),
    /// With one copy, serve from a node's old or empty disk, and give up what only its last disk had
    Disk {
        /// The node's id
        node: u16,
        #[command(flatten)]
        options: Options,
    },
    /// Start the shards that no copy can load, or whose restore is unfinished, with no keys. `restore --shards` gives them a backup's
    LostShards(Options),
    /// Keep the store's history, and give up the commits that only some nodes' disks have
    LostCommits(Options),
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
  - the cluster stops once etcd is back and shows that, until you choose a history.
";

const NO_ARCHIVE: &str = "\
The cluster will open without having read its archive, and go on adding to that once it is back.

That loses nothing unless a standby was promoted while this cluster was down. If one was, both serve
until this one can read the archive. It then closes for good, with every write that it has confirmed meanwhile.
";

const ONE_WITNESS: &str = "\
One machine will confirm writes alone, until another node is back or the coordinator restarts.

No other disk will know of those writes. If that machine is then started from a snapshot or an old disk,
they are lost, and reads give the old values with no error.
";

const LOST_COMMITS: &str = "\
The cluster will go on from the store's history.

  - Every write that only the other history has is lost, though clients were told that it was committed.
  - The disks of the nodes named above will be overwritten, so copy them first if you may want those writes.
";

const NOT_OFFERED: &str = "there is nothing to accept until `tidemark status` names this command";

/// What follows when some shards lose their latest writes, and the others do not.
pub const SHARDS_GO_BACK: &str = "\
The other shards keep all that they have. So the cluster breaks these promises:
  - Committed writes to these shards are lost, though clients were told that they were committed.
  - Sessions keep later operations on other shards, so they no longer have a prefix. None is told: reads give no error.
  - Chains and trades that touched these shards keep only their other steps. Those that began on them and were unfinished
    are never finished or paid back.
  - A write to these shards that is sent again with RETRY runs again, since its receipt is gone.
  - Files of these shards that turn up later cannot be put back. Copy any that are left first, since they will be deleted.
";

pub fn run(what: What) -> anyhow::Result<()> {
    match what {
        What::NoEtcd(options) => accept(Risk::NoEtcd, &options),
        What::NoArchive(options) => accept(Risk::NoArchive, &options),
        What::OneWitness(options) => accept(Risk::OneWitness, &options),
        What::Disk { node, options } => accept(Risk::OldDisk(NodeId(node)), &options),
        What::LostCommits(options) => accept(Risk::LostCommits, &options),
        What::LostShards(options) => accept_lost_shards(&options),
    }
}

fn accept_lost_shards(options: &Options) -> anyhow::Result<()> {
    let cluster = options.target.cluster()?;
    let mut lost = lost_shards(&Admin::new(&cluster).status().context(NOT_OFFERED)?);
    let restore = unfinished_restore(&cluster);
    lost.extend(restore.iter().flat_map(|it| &it.shards));
    lost.sort_unstable();
    lost.dedup();
    if lost.is_empty() && share_code(&cluster)? {
        println!("No shard is lost. Those that lacked scripts or functions now have them.");
        return Ok(());
    }
    ensure!(!lost.is_empty(), NOT_OFFERED);
    let names = runs(&lost);
    println!("Shards {names} will start again with no keys.\n\n{SHARDS_GO_BACK}");
    if let Some(restore) = &restore {
        let names = runs(&restore.shards);
        println!("The restore of shards {names} will be given up, and the cluster opened.");
    }
    println!("If the nodes are on a snapshot or old disks, put their newest disks back instead.");
    println!("If you have a backup, run `tidemark restore BACKUP --shards {names}` instead.\n");
    if !options.yes {
        confirm("accept")?;
    }
    if let Some(restore) = &restore {
        abandon_restore(&cluster, restore)?;
    }
    start_empty(&cluster, &lost)?;
    println!("Accepted. Shards {names} serve, and are empty.");
    Ok(())
}

fn accept(risk: Risk, options: &Options) -> anyhow::Result<()> {
    let admin = Admin::new(&options.target.cluster()?);
    ensure!(admin.is_offered(risk).context(NOT_OFFERED)?, NOT_OFFERED);
    let mut shown = None;
    let warning = match risk {
        Risk::NoEtcd => NO_ETCD,
        Risk::NoArchive => NO_ARCHIVE,
        Risk::OneWitness => ONE_WITNESS,
        Risk::OldDisk(node) => &what_a_disk_loses(&admin, node)?,
        Risk::LostShard(_) => SHARDS_GO_BACK,
        Risk::LostCommits => {
            let sides = &shown.insert(admin.dispute()?.context(NOT_OFFERED)?).words;
            &format!("the coordinator says: {sides}.\n\n{LOST_COMMITS}")
        }
    };
    println!("{warning}");
    if !options.yes {
        confirm("accept")?;
    }
    let status = match shown {
        Some(dispute) => admin.give_up(dispute)?,
        None => admin.accept(risk)?,
    };
    println!("Accepted. Node {} leads.", status.leader);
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
             They stay out of service unless you copy their directories from the node's last disk,\n    \
             or give them up, as `tidemark status` will then explain.\n"
        );
    }
    Ok(words
        + "  - That last disk cannot be put back, since it will lack what is written from now on.\n")
}
