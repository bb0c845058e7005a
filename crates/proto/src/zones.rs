//! Which nodes may fail together.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use tidemark_dpr::NodeId;

/// The operator's name for a set of nodes that may fail at once, such as a rack.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Zone(pub String);

impl fmt::Display for Zone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// The zone of each node that names one. Any other node shares a zone with nobody.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Zones(BTreeMap<NodeId, Zone>);

impl Zones {
    /// With fewer zones, the loss of one may take a majority with it.
    pub const ENOUGH: usize = 3;

    pub fn of(&self, node: NodeId) -> Option<&Zone> {
        self.0.get(&node)
    }

    pub fn set(&mut self, node: NodeId, zone: Option<Zone>) {
        match zone {
            Some(zone) => self.0.insert(node, zone),
            None => self.0.remove(&node),
        };
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn are_shared(&self, one: NodeId, other: NodeId) -> bool {
        self.of(one).is_some_and(|zone| self.of(other) == Some(zone))
    }

    /// Whether `nodes` span [enough](Self::ENOUGH) zones.
    pub fn are_enough_among(&self, mut nodes: impl Iterator<Item = NodeId>) -> bool {
        let mut firsts = Vec::new();
        nodes.any(|node| {
            firsts.extend(firsts.iter().all(|&it| !self.are_shared(it, node)).then_some(node));
            firsts.len() >= Zones::ENOUGH
        })
    }

    /// Each of `nodes` that shares a zone with an earlier one, paired with the first of that zone.
    pub fn twins<'a>(&'a self, nodes: &'a [NodeId]) -> impl Iterator<Item = (NodeId, NodeId)> + 'a {
        nodes.iter().enumerate().filter_map(|(nth, &node)| {
            Some((node, *nodes[..nth].iter().find(|&&it| self.are_shared(it, node))?))
        })
    }

    /// Lets the zones take turns, and otherwise keeps the order. Each node comes with the number of
    /// earlier ones in its zone.
    pub fn in_turns(&self, nodes: impl Iterator<Item = NodeId>) -> Vec<(usize, NodeId)> {
        let mut counts = BTreeMap::<&Zone, usize>::new();
        let turn_of = |node: NodeId| {
            let count = self.of(node).map(|zone| counts.entry(zone).or_default());
            (count.map_or(0, |count| std::mem::replace(count, *count + 1)), node)
        };
        let mut turns: Vec<_> = nodes.map(turn_of).collect();
        turns.sort_by_key(|&(turn, _)| turn);
        turns
    }

    /// Chooses up to `most` voters, the earliest of each zone first. If `nodes` span enough zones, it
    /// chooses so few that a majority outlives any one zone.
    pub fn choose_voters(&self, nodes: impl Iterator<Item = NodeId>, most: usize) -> Vec<NodeId> {
        let mut turns = self.in_turns(nodes);
        let has_enough = turns.iter().filter(|&&(turn, _)| turn == 0).count() >= Zones::ENOUGH;
        turns.truncate(most);
        // The last node's turn counts the others of the largest zone.
        while has_enough && turns.last().is_some_and(|&(turn, _)| 2 * (turn + 1) >= turns.len()) {
            turns.pop();
        }
        turns.into_iter().map(|(_, node)| node).collect()
    }

    /// Whether a majority of `voters` outlives the loss of any one zone.
    pub fn spare_a_majority(&self, voters: impl Iterator<Item = NodeId>) -> bool {
        let turns = self.in_turns(voters);
        turns.last().is_some_and(|&(turn, _)| 2 * (turn + 1) < turns.len())
    }
}

impl FromIterator<(NodeId, Zone)> for Zones {
    fn from_iter<I: IntoIterator<Item = (NodeId, Zone)>>(pairs: I) -> Zones {
        Zones(pairs.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_majority_of_the_voters_outlives_any_zone_however_uneven_they_are() {
        for (sizes, count) in [([5, 1, 1], 3), ([2, 1, 1], 3), ([2, 2, 1], 5), ([90, 5, 5], 9)] {
            let names = (0..3).flat_map(|zone| vec![Zone(zone.to_string()); sizes[zone]]);
            let zones: Zones = (0..).map(NodeId).zip(names).collect();
            let voters = zones.choose_voters(zones.0.keys().copied(), 9);
            assert_eq!(voters.len(), count, "{sizes:?}");
            for &node in &voters {
                let lost = voters.iter().filter(|&&it| zones.are_shared(it, node));
                assert!(2 * lost.count() < voters.len(), "{sizes:?}");
            }
        }
    }

    #[test]
    fn with_no_zones_the_first_nodes_are_the_voters() {
        for count in 0..12 {
            let voters = Zones::default().choose_voters((0..count).rev().map(NodeId), 9);
            assert!(voters.into_iter().eq((0..count).rev().take(9).map(NodeId)));
        }
    }
}
