//! Which nodes relay, and by which routes a process reaches a coordinator. Each process works it
//! out from its own config, and they need not agree.
//!
//! In a small cluster one path is direct, and the other goes through a third node. In a large
//! cluster the leader could not carry a connection from everyone, so both go through relays.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use tidemark_dpr::NodeId;
use tidemark_proto::{WorkerId, Zone};
use xxhash_rust::xxh3::xxh3_64;

/// With three relays, any two nodes can use one that is on neither of them.
const MIN_RELAYS: usize = 3;

/// The nodes that a process may have to dial.
#[derive(Clone, Debug, Default)]
pub struct Topology {
    pub coordinators: Vec<(NodeId, SocketAddr)>,
    pub relays: Vec<(NodeId, SocketAddr)>,
    pub is_large: bool,
    /// Of the relays that have one.
    pub zones: BTreeMap<NodeId, Zone>,
}

/// The ways from one process to one coordinator.
#[derive(Clone, Debug)]
pub struct Routes {
    pub coordinator: SocketAddr,
    /// In the order that they are tried.
    pub relays: Vec<SocketAddr>,
    /// Whether the coordinator is dialled directly only while no relay leads to it.
    pub prefers_relays: bool,
}

impl Routes {
    pub fn direct(coordinator: SocketAddr) -> Routes {
        Routes { coordinator, relays: Vec::new(), prefers_relays: false }
    }
}

impl Topology {
    /// Chooses about the square root of `workers` as relays, so that a relay and a coordinator have
    /// about the same number of links. They are spread over `nodes`, and keep off the coordinators
    /// if others are left.
    pub fn new(
        coordinators: Vec<(NodeId, SocketAddr)>,
        nodes: &[(NodeId, SocketAddr)],
        workers: usize,
        is_large: bool,
    ) -> Topology {
        let wanted = workers.isqrt().max(MIN_RELAYS);
        let coordinates = |node| coordinators.iter().any(|&(it, _)| it == node);
        let others: Vec<_> = nodes.iter().copied().filter(|&(it, _)| !coordinates(it)).collect();
        let fit = if others.len() >= wanted { &others } else { nodes };
        let fewest = if is_large { 2 } else { MIN_RELAYS };
        let count = if fit.len() < fewest { 0 } else { wanted.min(fit.len()) };
        let relays = (0..count).map(|nth| fit[nth * fit.len() / count]).collect();
        Topology { coordinators, relays, is_large: is_large && count > 0, zones: BTreeMap::new() }
    }

    #[must_use]
    pub fn with_zones(self, zone_of: impl Fn(NodeId) -> Option<Zone>) -> Topology {
        let zones = self.relays.iter().filter_map(|&(node, _)| Some((node, zone_of(node)?)));
        Topology { zones: zones.collect(), ..self }
    }

    /// To each coordinator. Every process has its own order of relays, so that those of a relay
    /// that is lost scatter over the rest. Zones take turns in it, so that two paths seldom share one.
    pub fn routes_from(&self, me: WorkerId) -> Vec<Routes> {
        let mut relays = self.relays.clone();
        relays.sort_by_cached_key(|(node, _)| xxh3_64(format!("{me} {node}").as_bytes()));
        let mut counts = BTreeMap::new();
        relays.sort_by_cached_key(|(node, _)| {
            *counts.entry(self.zones.get(node)).and_modify(|count| *count += 1).or_insert(0)
        });
        let routes_to = |&(node, coordinator): &(NodeId, SocketAddr)| {
            let is_another_way = |via| node != me.node && via != node && via != me.node;
            let useful = relays.iter().filter(|&&(via, _)| self.is_large || is_another_way(via));
            let relays = useful.map(|&(_, address)| address).collect();
            Routes { coordinator, relays, prefers_relays: self.is_large }
        };
        self.coordinators.iter().map(routes_to).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// The first three nodes coordinate, and a node's port is its id.
    fn topology(nodes: u16, is_large: bool) -> Topology {
        let nodes: Vec<_> = (0..nodes).map(|id| (NodeId(id), ([10, 0, 0, 1], id).into())).collect();
        Topology::new(nodes.iter().copied().take(3).collect(), &nodes, nodes.len(), is_large)
    }

    fn routes_from(topology: &Topology, node: u16) -> Vec<Routes> {
        topology.routes_from(WorkerId { node: NodeId(node), index: 0 })
    }

    #[test]
    fn a_thousand_workers_share_the_relays_and_scatter_when_one_is_lost() {
        let topology = topology(1024, true);
        assert!(topology.relays.len() == 32 && topology.relays.iter().all(|(node, _)| node.0 >= 3));
        let mut seconds = BTreeMap::<_, Vec<_>>::new();
        for node in 0..1024 {
            let order = routes_from(&topology, node).remove(0).relays;
            seconds.entry(order[0]).or_default().push(order[1]);
        }
        for next in seconds.values() {
            assert!(next.len() < 64 && BTreeSet::from_iter(next).len() > 8, "{next:?}");
        }
    }

    #[test]
    fn a_workers_first_two_relays_are_in_different_zones() {
        let zone_of = |port: u16| u32::from(port) * 3 / 1024;
        let topology = topology(1024, true).with_zones(|it| Some(Zone(zone_of(it.0).to_string())));
        for node in 0..1024 {
            let order = routes_from(&topology, node).remove(0).relays;
            assert_ne!(zone_of(order[0].port()), zone_of(order[1].port()));
        }
    }

    #[test]
    fn in_a_small_cluster_every_other_node_has_a_route_through_a_third() {
        for nodes in 3..20 {
            for me in 0..nodes {
                for Routes { coordinator, relays, .. } in routes_from(&topology(nodes, false), me) {
                    assert_eq!(relays.is_empty(), coordinator.port() == me);
                    assert!(relays.iter().all(|it| it.port() != me && *it != coordinator));
                }
            }
        }
    }

    #[test]
    fn one_node_has_no_relay_and_two_have_them_only_if_the_cluster_is_large() {
        let relays = |nodes, is_large| topology(nodes, is_large).relays.len();
        assert_eq!([relays(1, true), relays(2, false), relays(2, true)], [0, 0, 2]);
    }
}
