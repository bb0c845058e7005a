//! Faults of the network, made with the firewall.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;

use super::Injector;
use crate::chaos::cluster::{CLIENTS, ETCD_MEMBERS, HEAL_TIMEOUT, etcd_ip, node_ip};
use crate::chaos::host::{self, Firewall};

/// How many of one node's connections are stalled in turn.
const MAX_LINKS: usize = 4;
const RELAY_STALL: Duration = Duration::from_millis(1500);

impl Injector<'_> {
    pub(super) fn cut(&mut self, node: usize) -> Result<()> {
        let (nodes, has_etcd) = (self.cluster.shape.nodes, self.cluster.shape.etcd);
        let other = (node + self.rng.random_range(1..nodes.max(2))) % nodes;
        let (whom, others) = match self.rng.random_range(0..6) {
            _ if nodes == 1 => ("clients".into(), vec![CLIENTS]),
            0 => ("clients".into(), vec![CLIENTS]),
            1 => (format!("node {other}"), vec![node_ip(other)]),
            2 => ("everyone".into(), self.everyone_but(node)),
            3 if has_etcd => ("etcd".into(), (0..ETCD_MEMBERS).map(etcd_ip).collect()),
            // Clients still reach it, so it may go on answering for shards that it has lost.
            _ => ("the cluster".into(), self.everyone_but(node)[1..].to_vec()),
        };
        let ways = [("to", true, false), ("from", false, true), ("to and from", true, true)];
        let (way, is_outward, is_inward) = ways[self.rng.random_range(0..4).min(2)];
        self.outage(others.contains(&CLIENTS), |this| {
            this.on_nodes([node]).fault(format!("cut node {node} {way} {whom}"), true, |this| {
                let firewall = this.cluster.firewall()?;
                if is_outward {
                    firewall.cut("partition", &[node_ip(node)], &others)?;
                }
                if is_inward {
                    firewall.cut("partition", &others, &[node_ip(node)])?;
                }
                this.sleep(300..1500);
                this.maybe_crash(0.3, 0..500)?;
                // Some outlast the wait before a silent node's copies are rebuilt elsewhere.
                let is_long = this.rng.random_bool(0.2);
                this.sleep(if is_long { 5000..11_000 } else { 0..2000 });
                this.cluster.firewall()?.heal("partition")
            })
        })
    }

    /// The clients come first.
    pub(super) fn everyone_but(&self, node: usize) -> Vec<Ipv4Addr> {
        let nodes = (0..self.cluster.shape.nodes).filter(|&other| other != node).map(node_ip);
        [CLIENTS].into_iter().chain(nodes).chain((0..ETCD_MEMBERS).map(etcd_ip)).collect()
    }

    /// Requests and replies are lost with their links, though every process lives.
    pub(super) fn reset_links(&mut self, node: usize) -> Result<()> {
        self.on_nodes([node]).fault(
            format!("reset the connections of node {node}"),
            false,
            |this| {
                for _ in 0..5 {
                    let firewall = this.cluster.firewall()?;
                    firewall.harass(node_ip(node), 20, "reject with tcp reset")?;
                    firewall.heal(Firewall::HARASSMENT)?;
                    this.sleep(200..400);
                }
                Ok(())
            },
        )
    }

    /// A node's connections to the leader, or to relays, stall in turn, each for over a lease.
    /// Then so do those of the other nodes that relay for it.
    pub(super) fn stall_links(&mut self, node: usize) -> Result<()> {
        let leader = self.cluster.status()?.leader.context("no coordinator leads")?;
        let to = SocketAddrV4::new(node_ip(leader), self.cluster.shape.port + 1);
        let mut ports = host::ports_between(node_ip(node), to)?;
        let mut relays = Vec::new();
        for relay in 0..self.cluster.shape.nodes {
            let address = SocketAddrV4::new(node_ip(relay), self.cluster.shape.port + 3);
            if let Some(&port) = host::ports_between(node_ip(node), address)?.first() {
                ports.push(port);
                relays.extend((relay != node).then_some(relay));
            }
        }
        ensure!(!ports.is_empty(), "node {node} has no connection to {to}");
        self.fault(
            format!("stall the links of node {node} to the leader in turn"),
            false,
            |this| {
                for &port in ports.iter().take(MAX_LINKS) {
                    this.cluster.firewall()?.stall("stall", node_ip(node), port)?;
                    this.sleep(1000..1500);
                    this.cluster.firewall()?.heal("stall")?;
                }
                Ok(())
            },
        )?;
        relays.into_iter().try_for_each(|relay| self.stall_relay(relay, to))
    }

    fn stall_relay(&mut self, relay: usize, leader: SocketAddrV4) -> Result<()> {
        let ports = host::persist(HEAL_TIMEOUT, || {
            let ports = host::ports_between(node_ip(relay), leader)?;
            ensure!(!ports.is_empty(), "the relay of node {relay} has no connection to {leader}");
            Ok(ports)
        })?;
        self.fault(
            format!("stall the relay of node {relay} on its way to the leader"),
            false,
            |this| {
                let firewall = this.cluster.firewall()?;
                ports.iter().take(MAX_LINKS).try_for_each(|&port| {
                    firewall.stall("stall", node_ip(relay), port)?;
                    std::thread::sleep(RELAY_STALL);
                    firewall.heal("stall")
                })
            },
        )
    }

    /// Each loss holds one link up while the others run on.
    pub(super) fn lose_packets(&mut self, node: usize) -> Result<()> {
        let percent = self.rng.random_range(2..30);
        self.on_nodes([node]).fault(
            format!("lose {percent}% of the packets of node {node}"),
            true,
            |this| {
                this.cluster.firewall()?.harass(node_ip(node), percent, "drop")?;
                this.sleep(1000..2000);
                this.maybe_crash(0.5, 0..500)?;
                this.sleep(0..2000);
                this.cluster.firewall()?.heal(Firewall::HARASSMENT)
            },
        )
    }
}
