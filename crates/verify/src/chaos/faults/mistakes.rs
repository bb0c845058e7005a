//! An operator's mistakes with directories.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::Rng;
use rustix::fs::{CWD, RenameFlags, renameat_with};

use super::{Injector, STEADY};
use crate::chaos::cluster::node_ip;
use crate::chaos::host::{self, Daemon};
use crate::chaos::load::resp::Redis;

/// How long a clone is sent commands, from the moment that it is started.
const CLONE_LIFE: Duration = Duration::from_secs(2);

impl Injector<'_> {
    /// Two nodes' disks change places while they run, and perhaps while their workers restart.
    pub(super) fn swap_disks(&mut self, node: usize) -> Result<()> {
        let nodes = self.cluster.shape.nodes;
        let other = (node + self.rng.random_range(1..nodes)) % nodes;
        let [a, b] = [node, other].map(|node| self.cluster.node_dir(node));
        let (aside, are_mounted) = (self.cluster.scratch("aside"), !self.cluster.disks.is_empty());
        let exchange = || Ok(renameat_with(CWD, &a, CWD, &b, RenameFlags::EXCHANGE)?);
        // A disk that has just been damaged or emptied has no label yet.
        self.cluster.wait_until_healthy(STEADY)?;
        self.on_nodes([node, other]).fault(
            format!("swap the disks of nodes {node} and {other}"),
            true,
            |this| {
                if are_mounted {
                    mount_crosswise(&a, &b, &aside)?
                } else {
                    exchange()?
                }
                this.maybe_crash_worker()?;
                this.sleep(500..6000);
                if are_mounted { unmount(&[&a, &b, &aside]) } else { exchange() }
            },
        )
    }

    fn maybe_crash_worker(&mut self) -> Result<()> {
        self.sleep(0..1500);
        if self.rng.random_bool(0.5) { self.kill("worker", true) } else { Ok(()) }
    }

    /// Runs a copy of the cluster's directory on other ports, and tells it to delete every key. The
    /// checker will notice if the original hears that.
    pub(super) fn run_clone(&mut self) -> Result<()> {
        let (from, to) = (self.cluster.scratch("cluster"), self.cluster.scratch("clone"));
        let shape = &self.cluster.shape;
        let (port, workers) = (shape.port + 10 + shape.workers as u16, shape.workers);
        let mut up = Command::new(std::env::current_exe()?);
        up.args(["up", &format!("--port={port}"), &format!("--workers={workers}"), "--dir"])
            .arg(&to);
        self.fault("run a clone".into(), false, |this| {
            // Files may be deleted under it. The store is copied again last, or it would be refused
            // as an old one, and the clone would have no view to go by.
            for part in ["", "coordinator"] {
                let _ =
                    host::run(Command::new("cp").arg("-aT").args([from.join(part), to.join(part)]));
            }
            let clone = Daemon::start(&mut up, &this.cluster.log_path("clone"))?;
            let (gateway, end) =
                (SocketAddr::from((node_ip(0), port)), Instant::now() + CLONE_LIFE);
            while Instant::now() < end {
                // A clone may well refuse to start, or have shards that it cannot load.
                if let Ok(mut redis) = Redis::connect(gateway, None) {
                    let _ = redis.send(&[vec!["FLUSHALL".into()]]);
                    let _ = redis.receive(Duration::from_millis(100));
                }
                this.sleep(1..3);
            }
            drop(clone);
            host::persist(CLONE_LIFE * 5, || Ok(fs::remove_dir_all(&to)?))
        })
    }
}

fn mount_crosswise(a: &Path, b: &Path, aside: &Path) -> Result<()> {
    fs::create_dir_all(aside)?;
    let bind = |paths: [&Path; 2]| host::run(Command::new("mount").arg("--bind").args(paths));
    [[a, aside], [b, a], [aside, b]].into_iter().try_for_each(bind)
}

fn unmount(paths: &[&Path]) -> Result<()> {
    paths.iter().try_for_each(|path| host::run(Command::new("umount").arg("--lazy").arg(path)))
}
