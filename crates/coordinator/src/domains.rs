//! Which nodes may fail together, and which keep copies for each other.
//!
//! A *zone* is a set of nodes that may fail at once, so a shard's copies belong in different zones.
//! Two unrelated failures can stop a shard only if it has a copy on both nodes. So the nodes are
//! also dealt into fixed *groups* of about nine, three from each zone, and a shard's copies belong
//! in its owner's group. This is copyset replication (Cidon and others, USENIX ATC 2013).
//!
//! Groups follow from the nodes' ids and zones alone. A node with a higher id than the others
//! changes the group of only the few that were left over.

use std::collections::BTreeMap;

use tidemark_dpr::NodeId;
use tidemark_proto::{Copies, Zone, Zones};

/// Enough for each shard of a lost node to load on a different machine, or nearly.
const GROUP_NODES: usize = 9;

#[derive(Clone, Copy, Default)]
struct Place {
    /// `None` for a node that names no zone. It shares one with no other node.
    zone: Option<usize>,
    group: usize,
}

pub(super) struct Domains {
    /// By node id.
    places: Vec<Place>,
    /// Within each, the zones take turns.
    groups: Vec<Vec<NodeId>>,
}

impl Domains {
    pub fn of(nodes: impl Iterator<Item = NodeId>, names: &Zones) -> Domains {
        let mut zones: BTreeMap<Option<&Zone>, Vec<NodeId>> = BTreeMap::new();
        for node in nodes {
            zones.entry(names.of(node)).or_default().push(node);
        }
        let from_each_zone = GROUP_NODES.div_ceil(zones.len().max(1));
        let mut sizes: Vec<usize> = zones.values().map(Vec::len).collect();
        sizes.sort_unstable();
        // Every group has its share of the largest few zones.
        let limiting = sizes.iter().rev().take(Zones::ENOUGH).min().unwrap_or(&0);
        let mut groups = vec![Vec::new(); (limiting / from_each_zone).max(1)];
        let ids = zones.values().flatten().max().map_or(0, |last| usize::from(last.0) + 1);
        let mut places = vec![Place::default(); ids];
        for rank in 0..sizes.last().copied().unwrap_or(0) {
            let group = rank / from_each_zone % groups.len();
            for (zone, (name, members)) in zones.iter().enumerate() {
                if let Some(&node) = members.get(rank) {
                    places[usize::from(node.0)] = Place { zone: name.map(|_| zone), group };
                    groups[group].push(node);
                }
            }
        }
        Domains { places, groups }
    }

    fn place(&self, node: NodeId) -> Place {
        self.places.get(usize::from(node.0)).copied().unwrap_or_default()
    }

    /// A number that is the same for the nodes of one zone.
    pub fn zone(&self, node: NodeId) -> Option<usize> {
        self.place(node).zone
    }

    pub fn share_a_zone(&self, one: NodeId, other: NodeId) -> bool {
        self.zone(one).is_some() && self.zone(one) == self.zone(other)
    }

    pub fn share_a_group(&self, one: NodeId, other: NodeId) -> bool {
        self.place(one).group == self.place(other).group
    }

    pub fn group_of(&self, node: NodeId) -> &[NodeId] {
        &self.groups[self.place(node).group]
    }

    /// Where each new shard's `count` copies go, its owner's first. One owner's shards use different
    /// nodes of the group, so that they share the work of taking over.
    pub fn first_copies(&self, owners: impl Iterator<Item = NodeId>, count: usize) -> Vec<Copies> {
        let mut kept = vec![0; self.places.len()];
        let copies_of = |(shard, owner): (usize, NodeId)| {
            let group = self.group_of(owner);
            let at = group.iter().position(|&node| node == owner).expect("it is in its own group");
            let others = (0..group.len() - 1)
                .map(|step| group[(at + 1 + (shard + step) % (group.len() - 1)) % group.len()]);
            let mut copies = Copies::from_slice(&[owner]);
            while copies.len() < count.min(group.len()) {
                // Taking turns is even enough, unless zones make some nodes miss theirs.
                let cost = |&node: &NodeId| {
                    let near = copies.iter().filter(|&&it| self.share_a_zone(it, node));
                    (near.count(), self.zone(node).map(|_| kept[usize::from(node.0)]))
                };
                let next = others.clone().filter(|it| !copies.contains(it)).min_by_key(cost);
                let next = next.expect("the group is large enough");
                kept[usize::from(next.0)] += 1;
                copies.push(next);
            }
            copies
        };
        owners.enumerate().map(copies_of).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn domains(nodes: usize, zone_of: impl Fn(usize) -> Option<usize>) -> Domains {
        let ids = (0..nodes as u16).map(NodeId);
        let named = |node: NodeId| Some((node, Zone(zone_of(node.0.into())?.to_string())));
        Domains::of(ids.clone(), &ids.filter_map(named).collect())
    }

    fn found(domains: &Domains, nodes: usize, shards: usize) -> Vec<Copies> {
        domains.first_copies((0..shards).map(|shard| NodeId((shard * nodes / shards) as u16)), 3)
    }

    #[test]
    fn three_copies_lie_in_three_zones_and_every_node_keeps_about_as_many() {
        for (nodes, zones) in [(3, 3), (6, 3), (16, 3), (16, 4), (128, 3), (1000, 3), (1000, 50)] {
            let domains = domains(nodes, |node| Some(node * zones / nodes));
            let mut kept = vec![0; nodes];
            for copies in found(&domains, nodes, 8 * nodes) {
                let zones: BTreeSet<_> = copies.iter().map(|&it| domains.zone(it)).collect();
                assert_eq!(zones.len(), 3);
                copies.iter().for_each(|node| kept[usize::from(node.0)] += 1);
            }
            assert!(kept.iter().all(|count| (16..=34).contains(count)), "{nodes}: {kept:?}");
        }
    }

    /// There are 499,500 pairs in all.
    #[test]
    fn few_pairs_of_a_thousand_nodes_keep_copies_of_one_shard() {
        let pairs = |zone_of: fn(usize) -> Option<usize>| {
            let copies = found(&domains(1000, zone_of), 1000, 8192);
            let pairs =
                copies.iter().flat_map(|it| [(it[0], it[1]), (it[0], it[2]), (it[1], it[2])]);
            pairs.map(|(a, b)| (a.min(b), a.max(b))).collect::<BTreeSet<_>>().len()
        };
        assert_eq!([pairs(|node| Some(node * 3 / 1000)), pairs(|_| None)], [3003, 4005]);
    }

    #[test]
    fn a_new_node_changes_the_group_of_only_those_that_were_left_over() {
        for nodes in 1..100 {
            let [old, new] = [nodes, nodes + 1].map(|nodes| domains(nodes, |it| Some(it % 3)));
            let ids = (0..nodes as u16).map(NodeId);
            let moved = ids.filter(|&it| old.place(it).group != new.place(it).group);
            assert!(moved.count() < GROUP_NODES, "{nodes}");
        }
    }
}
