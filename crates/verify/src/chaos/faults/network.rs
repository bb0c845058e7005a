//! Faults of the network, made with the firewall.

use std::net::{Ipv4Addr, SocketAddrV4};

use anyhow::{Context, Result, ensure};
use rand::Rng;

use super::Injector;
use crate::chaos::cluster::{CLIENTS, ETCD_MEMBERS, etcd_ip, node_ip};
use crate::chaos::host::{self, Firewall};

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
        self.fault(format!("cut node {node} {way} {whom}"), true, |this| {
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
    }

    /// The clients come first.
    pub(super) fn everyone_but(&self, node: usize) -> Vec<Ipv4Addr> {
        let nodes = (0..self.cluster.shape.nodes).filter(|&other| other != node).map(node_ip);
        [CLIENTS].into_iter().chain(nodes).chain((0..ETCD_MEMBERS).map(etcd_ip)).collect()
    }

    /// Requests and replies are lost with their links, though every process lives.
    pub(super) fn reset_links(&mut self, node: usize) -> Result<()> {
        self.fault(format!("reset the connections of node {node}"), false, |this| {
            for _ in 0..5 {
                let firewall = this.cluster.firewall()?;
                firewall.harass(node_ip(node), 20, "reject with tcp reset")?;
                firewall.heal(Firewall::HARASSMENT)?;
                this.sleep(200..400);
            }
            Ok(())
        })
    }

    /// A node's connections to the leader, or to relays, stall in turn, each for over a lease.
    pub(super) fn stall_links(&mut self, node: usize) -> Result<()> {
        const MAX_LINKS: usize = 4;
        let leader = self.cluster.status()?.leader.context("no coordinator leads")?;
        let to = SocketAddrV4::new(node_ip(leader), self.cluster.shape.port + 1);
        let mut ports = host::ports_between(node_ip(node), to)?;
        for relay in (0..self.cluster.shape.nodes).map(node_ip) {
            let relay = SocketAddrV4::new(relay, self.cluster.shape.port + 3);
            ports.extend(host::ports_between(node_ip(node), relay)?.into_iter().take(1));
        }
        ensure!(!ports.is_empty(), "node {node} has no connection to {to}");
        self.fault(format!("stall the links of node {node} to the leader in turn"), false, |this| {
            for &port in ports.iter().take(MAX_LINKS) {
                this.cluster.firewall()?.stall("stall", node_ip(node), port)?;
                this.sleep(1000..1500);
                this.cluster.firewall()?.heal("stall")?;
            }
            Ok(())
        })
    }

    /// Each loss holds one link up while the others run on.
    pub(super) fn lose_packets(&mut self, node: usize) -> Result<()> {
        let percent = self.rng.random_range(2..30);
        self.fault(format!("lose {percent}% of the packets of node {node}"), true, |this| {
            this.cluster.firewall()?.harass(node_ip(node), percent, "drop")?;
            this.sleep(1000..2000);
            this.maybe_crash(0.5, 0..500)?;
            this.sleep(0..2000);
            this.cluster.firewall()?.heal(Firewall::HARASSMENT)
        })
    }
}
