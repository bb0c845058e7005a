//! What a supervisor finds out about its nodes' disks before it starts anything.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use tidemark_dpr::NodeId;
use tidemark_log::remake_in_place;
use tidemark_worker::is_witness_file;

use super::up::{children, save};
use super::{Cluster, Machine, NodeError};
use crate::data_dir::{DataDirError, Mount};

/// How long to wait for the workers of a supervisor that was just killed to let go of their disk.
const DISK_TIMEOUT: Duration = Duration::from_secs(3);

/// Each disk stays locked until all are checked, so two nodes that were given one are found too.
pub(super) fn check(cluster: &mut Cluster, nodes: &[NodeId]) -> Result<(), NodeError> {
    let (mut locked, start) = (Vec::new(), Instant::now());
    for &node in nodes {
        let machine = cluster.machines.get_mut(&node).expect("its ports have been checked");
        machine.mount = find_mount(machine, node);
        let dir = cluster.data_dir(node);
        let root = loop {
            match dir.create_root() {
                Err(DataDirError::InUse(_)) if start.elapsed() < DISK_TIMEOUT => {
                    std::thread::sleep(Duration::from_millis(10));
                }
                // It may be full, failing or away. Its workers will say so, and the other roles can run.
                Err(DataDirError::Io { .. } | DataDirError::Unmounted { .. }) => break None,
                result => break Some(result?),
            }
        };
        let machine = cluster.machines.get_mut(&node).expect("its ports have been checked");
        machine.is_copy = root.as_ref().is_some_and(|root| root.origin.is_copy);
        locked.push(root);
    }
    locked.iter().flatten().for_each(|root| remake_witness_files(&root.path()));
    Ok(())
}

/// Those of an earlier release, or from `cp`, may need free space for each write. The workers share
/// them, so they can be replaced only now, while the directory is locked and no worker runs.
fn remake_witness_files(dir: &Path) {
    let names = children(dir, "").filter_map(|entry| entry.file_name().into_string().ok());
    for name in names.filter(|name| is_witness_file(name)).collect::<Vec<_>>() {
        if let Err(error) = remake_in_place(dir, &name) {
            tracing::warn!("cannot prepare the file `{name}` for a full disk: {error}");
        }
    }
}

/// Whether no cluster has used a data directory.
pub(super) fn is_blank(dir: &Path) -> bool {
    !dir.join("label").exists() && children(dir, "shard-").next().is_none()
}

/// Where the node's disk belongs. A note in `run/` remembers that from one run to the next.
fn find_mount(machine: &Machine, node: NodeId) -> Mount {
    let (dir, note) = (&machine.data_dir, machine.dir.join(format!("run/node-{node}.mount")));
    let heading = format!("{} is on the disk that is mounted at\n", dir.display());
    let text = fs::read_to_string(&note).unwrap_or_default();
    let noted = text.strip_prefix(&heading).and_then(|point| point.strip_suffix('\n'));
    if let Some(mount) =
        noted.map(Path::new).map(Mount::at).filter(|it| it.is_bare() && is_blank(dir))
    {
        tracing::warn!("node {node}'s disk is not mounted at {}", mount.point.display());
        return mount;
    }
    let mount = Mount::of(dir);
    if mount.point == Mount::of(&machine.dir).point {
        // A note would be unmounted with it.
        let _ = noted.map(|_| fs::remove_file(&note));
    } else if let Err(error) = save(&note, &format!("{heading}{}\n", mount.point.display()), 0o644)
    {
        tracing::warn!("{error}");
    }
    mount
}
