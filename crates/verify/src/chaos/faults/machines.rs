//! Faults of several machines at once, and of one that stays sick.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IteratorRandom;
use rustix::process::Signal;

use super::{Injector, STEADY};
use crate::chaos::cluster::{HEAL_TIMEOUT, Status, node_ip};
use crate::chaos::host;

impl Injector<'_> {
    /// A zone loses power or is cut off, until the others have served every shard for a while.
    pub(super) fn lose_zone(&mut self) -> Result<()> {
        self.cluster.wait_until_healthy(Duration::ZERO)?;
        self.wait_for("the copies are not spread over the zones", |it| {
            it.unspread_shards.is_empty()
        })?;
        let Status { worldline, zones, .. } = self.cluster.wait_until_healthy(STEADY)?;
        // Without etcd, node 0 has the only coordinator.
        let zones = zones.into_iter().filter(|(_, nodes)| self.cluster.shape.etcd || nodes[0] > 0);
        let (zone, nodes) = zones.choose(&mut self.rng).context("the status names no zone")?;
        let until_served = |this: &mut Self| {
            let failure = format!("not every shard serves without zone {zone}");
            this.wait_for(&failure, |status| status.is_served_without(&nodes))?;
            // Some outlast the wait before the missing copies are made in the other zones.
            this.sleep(1000..8000);
            Ok(())
        };
        let loses_power = self.rng.random_bool(0.5);
        let what = format!("{} zone {zone}", if loses_power { "lose" } else { "cut off" });
        self.on_nodes(nodes.iter().copied()).fault(what.clone(), true, |this| {
            if loses_power {
                return this.reboot_all(&nodes, until_served);
            }
            let inside: Vec<_> = nodes.iter().copied().map(node_ip).collect();
            // Clients still reach it, so it may go on answering for shards that it has lost.
            let mut outside = this.everyone_but(nodes[0]).split_off(1);
            outside.retain(|ip| !inside.contains(ip));
            this.cluster.firewall()?.cut("zone", &inside, &outside)?;
            this.cluster.firewall()?.cut("zone", &outside, &inside)?;
            let result = until_served(this);
            this.cluster.firewall()?.heal("zone").and(result)
        })?;
        let rollbacks = self.cluster.wait_until_healthy(STEADY)?.worldline - worldline;
        let objection = || format!("`{what}` caused {rollbacks} rollbacks");
        self.cluster.objections.extend((rollbacks > 1).then(objection));
        Ok(())
    }

    /// Pauses a node again and again, until it has been named and emptied.
    pub(super) fn keep_pausing(&mut self) -> Result<()> {
        let Status { worldline, slow, .. } = self.cluster.wait_until_healthy(STEADY)?;
        // Only a third of the nodes are kept out at once. Without etcd, node 0 has the only coordinator.
        let node =
            slow.first().copied().unwrap_or(self.rng.random_range(1..self.cluster.shape.nodes));
        let what = format!("keep pausing node {node}");
        self.outage(true, |this| {
            this.on_nodes([node]).fault(what.clone(), true, |this| {
                host::persist(HEAL_TIMEOUT, || {
                    let pids = this.cluster.pids_on(node);
                    host::signal(&pids, Signal::STOP);
                    this.sleep(200..1000);
                    host::signal(&pids, Signal::CONT);
                    this.sleep(500..1500);
                    let status = this.cluster.status()?;
                    let is_out = status.slow.contains(&node) && status.is_served_without(&[node]);
                    ensure!(is_out, "node {node} was not named and emptied: {:?}", status.problems);
                    Ok(())
                })
            })
        })?;
        let rollbacks = self.cluster.wait_until_healthy(STEADY)?.worldline - worldline;
        let objection = || format!("`{what}` caused {rollbacks} rollbacks");
        self.cluster.objections.extend((rollbacks > 2).then(objection));
        Ok(())
    }

    fn wait_for(&mut self, failure: &str, is_so: impl Fn(&Status) -> bool) -> Result<()> {
        host::persist(HEAL_TIMEOUT, || {
            let status = self.cluster.status()?;
            ensure!(is_so(&status), "{failure}: {}", status.problems.join("; "));
            Ok(())
        })
    }
}
