//! Faults of disks and of whole machines.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;
use rustix::process::Signal;

use super::{FaultKind, Injector, STEADY};
use crate::chaos::cluster::{HEAL_TIMEOUT, node_ip};
use crate::chaos::host::{self, Disk};

impl Injector<'_> {
    pub(super) fn stall(&mut self, node: usize, ms: Range<u64>, may_roll_back: bool) -> Result<()> {
        let (disk, whose) = match self.rng.random_bool(0.25) {
            true => (self.cluster.shape.nodes, "the coordinator's store".into()),
            false => (node, format!("the disk of node {node}")),
        };
        self.on_nodes((disk == node).then_some(node)).fault(
            format!("stall {whose}"),
            may_roll_back,
            |this| {
                let _frozen = this.cluster.disks[disk].freeze()?;
                this.sleep(ms);
                // Dying at the end of a stall is what puts the most at risk.
                if may_roll_back && this.rng.random_bool(0.5) {
                    this.kill("worker", true)?;
                }
                Ok(())
            },
        )
    }

    pub(super) fn lose_power(&mut self, node: usize) -> Result<()> {
        self.on_nodes([node]).fault(format!("power loss on node {node}"), true, |this| {
            this.reboot(node, |this| {
                this.sleep(0..1500);
                Ok(())
            })
        })
    }

    pub(super) fn fail_disk(&mut self, node: usize) -> Result<()> {
        self.on_nodes([node]).fault(format!("disk errors on node {node}"), true, |this| {
            this.cluster.disks[node].fail()?;
            this.sleep(200..2000);
            this.reboot(node, |_| Ok(()))
        })
    }

    /// Cuts a node's power, and keeps it dark during `meanwhile`. It says no goodbyes, and loses
    /// what it had not synced. Without root, its processes are only killed.
    pub(super) fn reboot(
        &mut self,
        node: usize,
        meanwhile: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.reboot_all(&[node], meanwhile)
    }

    pub(super) fn reboot_all(
        &mut self,
        nodes: &[usize],
        meanwhile: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let began = self.load.now();
        let (cluster, others) = (&*self.cluster, self.everyone_but(nodes[0]));
        let ip: Vec<_> = nodes.iter().copied().map(node_ip).collect();
        let disks = || nodes.iter().flat_map(|&node| cluster.disks_of(node));
        host::halt(&cluster.supervisor(), Signal::STOP)?;
        let pids: Vec<_> = nodes.iter().flat_map(|&node| cluster.pids_on(node)).collect();
        host::halt(&pids, Signal::STOP)?;
        disks().try_for_each(Disk::fail)?;
        if let Some(firewall) = &cluster.firewall {
            firewall.cut("dark", &ip, &others)?;
            firewall.cut("dark", &others, &ip)?;
        }
        host::halt(&pids, Signal::KILL)?;
        disks().try_for_each(Disk::remount)?;
        let result = meanwhile(self);
        self.cluster.firewall.iter().try_for_each(|firewall| firewall.heal("dark"))?;
        host::signal(&self.cluster.supervisor(), Signal::CONT);
        self.outages.push((began, self.load.now()));
        result
    }

    pub(super) fn lose_machine(&mut self) -> Result<()> {
        // Without etcd, node 0 has the only coordinator.
        let node =
            self.rng.random_range(usize::from(!self.cluster.shape.etcd)..self.cluster.shape.nodes);
        let is_replaced = self.rng.random_bool(0.5);
        self.cluster.wait_until_healthy(STEADY)?;
        let what = format!("lose node {node}{}", if is_replaced { ", and replace it" } else { "" });
        self.on_nodes([node]).fault(what, true, |this| {
            this.reboot(node, |this| {
                host::persist(HEAL_TIMEOUT, || {
                    let shards = this.cluster.status()?.shards;
                    let have_moved =
                        !shards.is_empty() && shards.iter().all(|shard| shard.node != node);
                    ensure!(have_moved, "the shards of dead node {node} did not move");
                    Ok(())
                })?;
                this.sleep(1000..8000);
                if is_replaced { empty(&this.cluster.node_dir(node)) } else { Ok(()) }
            })
        })?;
        self.cluster.wait_until_healthy(STEADY).map(drop)
    }

    pub(super) fn ruin_disk(&mut self, node: usize, kind: FaultKind) -> Result<()> {
        let (dir, backup) = (self.cluster.node_dir(node), self.cluster.backup_dir(node));
        let copy =
            |from: &Path, to: &Path| host::run(Command::new("cp").arg("-aT").args([from, to]));
        if kind == FaultKind::Stale && (self.rng.random_bool(0.5) || !backup.exists()) {
            fs::create_dir_all(&backup)?;
            empty(&backup)?;
            // Files may be deleted under it, as under any backup of a live disk.
            let _ = copy(&dir, &backup);
        }
        self.cluster.wait_until_healthy(STEADY)?;
        let what = format!("{kind:?} disk on node {node}").to_lowercase();
        self.on_nodes([node]).fault(what, true, |this| {
            this.reboot(node, |this| {
                match kind {
                    FaultKind::Damage => damage(&dir, &mut this.rng)?,
                    FaultKind::Stale => empty(&dir).and_then(|()| copy(&backup, &dir))?,
                    _ => empty(&dir)?,
                }
                Ok(rustix::fs::syncfs(fs::File::open(&dir)?)?)
            })
        })?;
        self.maybe_crash(0.5, 50..1000)?;
        self.cluster.wait_until_healthy(STEADY).map(drop)
    }

    /// Wipes the nodes one after another, trusting the first word that the cluster is healthy.
    pub(super) fn wipe_in_turn(&mut self) -> Result<()> {
        self.cluster.wait_until_healthy(STEADY)?;
        for node in 0..self.cluster.shape.nodes {
            let dir = self.cluster.node_dir(node);
            self.on_nodes([node]).fault(format!("wipe node {node} in its turn"), true, |this| {
                this.reboot(node, |_| empty(&dir))
            })?;
            self.cluster.wait_until_healthy(Duration::ZERO)?;
        }
        Ok(())
    }

    pub(super) fn fill_disk(&mut self, node: usize) -> Result<()> {
        self.on_nodes([node]).fault(format!("fill the disk of node {node}"), true, |this| {
            let _ballast = this.cluster.disks[node].fill()?;
            this.sleep(1000..6000);
            if this.rng.random_bool(0.5) { this.kill("worker", true) } else { Ok(()) }
        })
    }
}

fn files_under(dir: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.is_dir() { files.extend(files_under(&path)?) } else { files.push(path) }
    }
    files.sort();
    Ok(files)
}

/// The directory itself stays, since it may be a mount point.
fn empty(dir: &Path) -> Result<()> {
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.is_dir() { fs::remove_dir_all(path)? } else { fs::remove_file(path)? }
    }
    Ok(())
}

/// Harms about half the files.
fn damage(dir: &Path, rng: &mut SmallRng) -> Result<()> {
    for path in files_under(dir)? {
        let file = fs::File::options().read(true).write(true).open(&path)?;
        let (at, mut byte) = (rng.random_range(0..file.metadata()?.len().max(1)), [0]);
        match rng.random_range(0..8) {
            0 => fs::remove_file(path)?,
            1 => file.set_len(at)?,
            2 => file.write_all_at(&[0; 512], at)?,
            3 if file.read_at(&mut byte, at)? == 1 => file.write_all_at(&[byte[0] ^ 0x10], at)?,
            _ => {}
        }
    }
    Ok(())
}
