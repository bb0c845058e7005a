//! Machines that stay slow, and whole zones that fail.

use std::net::Ipv4Addr;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use rustix::process::Signal;

use super::{FaultKind, Injector, STEADY};
use crate::chaos::cluster::{HEAL_TIMEOUT, Status, node_ip};
use crate::chaos::delay::Delay;
use crate::chaos::host::{self, Firewall};

/// A starved node runs for one slice in each period, as under a small quota of processor time.
const STARVED_PAUSE: Duration = Duration::from_millis(190);
const STARVED_SLICE: Duration = Duration::from_millis(10);

impl Injector<'_> {
    /// Makes a node slow until it has been named and emptied, and a while longer.
    pub(super) fn slow_down(&mut self, kind: FaultKind) -> Result<()> {
        // An earlier one must have recovered, since only a third of the nodes can count as slow.
        self.wait_for("a node that has recovered is still called slow", |it| it.slow.is_empty())?;
        let node = self.any_dispensable_node();
        let until_emptied = |this: &mut Self| {
            let failure = format!("slow node {node} was not named and emptied");
            this.wait_for(&failure, |it| it.slow.contains(&node) && it.is_served_without(&[node]))?;
            this.sleep(500..3000);
            Ok(())
        };
        self.outage(true, |this| match kind {
            FaultKind::LateMachine => {
                let ms = if this.rng.random_bool(0.5) { 100 } else { 300 };
                this.fault(format!("delay the packets of node {node} by {ms} ms"), false, |this| {
                    let _delay = Delay::begin(node_ip(node), Duration::from_millis(ms))?;
                    until_emptied(this)
                })
            }
            FaultKind::LossyMachine => {
                this.fault(format!("lose a fifth of what node {node} sends"), false, |this| {
                    this.cluster.firewall()?.lose_outgoing(node_ip(node), 20)?;
                    let result = until_emptied(this);
                    this.cluster.firewall()?.heal(Firewall::HARASSMENT).and(result)
                })
            }
            _ => this.fault(format!("starve node {node} of processor time"), false, |this| {
                let pids = this.cluster.pids_on(node);
                std::thread::scope(|scope| {
                    let (_until_dropped, end) = std::sync::mpsc::channel::<()>();
                    scope.spawn(move || {
                        while end.recv_timeout(STARVED_SLICE)
                            == Err(std::sync::mpsc::RecvTimeoutError::Timeout)
                        {
                            host::signal(&pids, Signal::STOP);
                            sleep(STARVED_PAUSE);
                            host::signal(&pids, Signal::CONT);
                        }
                    });
                    until_emptied(this)
                })
            }),
        })
    }

    /// A zone loses power or is cut off, until the others have served every shard for a while.
    pub(super) fn fail_zone(&mut self, loses_power: bool) -> Result<()> {
        let before = self.cluster.wait_until_healthy(STEADY)?.worldline;
        let member = self.any_dispensable_node();
        let (shape, zone) = (&self.cluster.shape, self.cluster.shape.zone_of(member));
        let nodes: Vec<usize> = (0..shape.nodes).filter(|&it| shape.zone_of(it) == zone).collect();
        let until_served = |this: &mut Self| {
            let failure = format!("not every shard serves without zone {zone}");
            this.wait_for(&failure, |status| status.is_served_without(&nodes))?;
            // Some outlast the wait before the missing copies are made in the other zones.
            this.sleep(1000..8000);
            Ok(())
        };
        let what = format!("{} zone {zone}", if loses_power { "lose" } else { "cut off" });
        self.fault(what.clone(), true, |this| {
            if loses_power {
                return this.reboot_all(&nodes, until_served);
            }
            let inside: Vec<Ipv4Addr> = nodes.iter().copied().map(node_ip).collect();
            // Clients still reach it, so it may go on answering for shards that it has lost.
            let mut outside = this.everyone_but(member).split_off(1);
            outside.retain(|ip| !inside.contains(ip));
            this.cluster.firewall()?.cut_both_ways("zone", &inside, &outside)?;
            let result = until_served(this);
            this.cluster.firewall()?.heal("zone").and(result)
        })?;
        let rollbacks = self.cluster.wait_until_healthy(STEADY)?.worldline - before;
        let objection = || format!("`{what}` caused {rollbacks} rollbacks");
        self.cluster.objections.extend((rollbacks > 1).then(objection));
        Ok(())
    }

    /// Without etcd, the only coordinator is on node 0, and its zone cannot be done without.
    fn any_dispensable_node(&mut self) -> usize {
        let shape = &self.cluster.shape;
        let first = (0..shape.nodes).find(|&it| shape.etcd || shape.zone_of(it) > 0);
        self.rng.random_range(first.unwrap_or(1)..shape.nodes)
    }

    fn wait_for(&mut self, failure: &str, is_so: impl Fn(&Status) -> bool) -> Result<()> {
        host::persist(HEAL_TIMEOUT, || {
            let status = self.cluster.status()?;
            ensure!(is_so(&status), "{failure}: {}", status.problems.join("; "));
            Ok(())
        })
    }
}
