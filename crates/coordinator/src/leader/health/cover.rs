//! Which nodes to leave out, so that the rest all reach each other.
//!
//! If every broken path has an end in one zone, then the rest span two zones, and no more nodes are left out than that
//! zone has. Simply leaving out the fewest, or the most named, can leave one zone. `models/broken_paths.py` shows both.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_dpr::NodeId;
use tidemark_dpr::probe::planted;
use tidemark_proto::Zones;

use super::paths::Ends;

pub(super) type Nodes = BTreeSet<NodeId>;

/// Each end of a broken path, with the other ends of all its paths, either way.
pub(super) struct Graph {
    neighbours: BTreeMap<NodeId, Nodes>,
    /// The ends that cannot be reached.
    named: Nodes,
}

impl Graph {
    pub fn of(paths: impl Iterator<Item = Ends>) -> Graph {
        let mut graph = Graph { neighbours: BTreeMap::new(), named: Nodes::new() };
        for (from, to) in paths {
            graph.neighbours.entry(from).or_default().insert(to);
            graph.neighbours.entry(to).or_default().insert(from);
            graph.named.insert(to);
        }
        graph
    }

    /// Whether the node is an end of just one path, and so is the other end. Nothing then says whose fault it is.
    pub fn is_on_lone_path(&self, node: NodeId) -> bool {
        let only = |node| self.neighbours.get(&node).filter(|it| it.len() == 1)?.first().copied();
        only(node).and_then(only).is_some()
    }

    /// Nodes that have an end of every path. `working` are all that could take work, and `unwanted` those of them that
    /// are given none anyway. Of equal choices it keeps the `present` one.
    pub fn cover(
        &self,
        zones: &Zones,
        working: &Nodes,
        unwanted: &Nodes,
        present: &Nodes,
    ) -> Nodes {
        let Some((&one, others)) = self.neighbours.first_key_value() else { return Nodes::new() };
        let zone_of = |&end: &NodeId| -> Nodes {
            let ends = self.neighbours.keys().copied();
            ends.filter(|&it| it == end || zones.are_shared(it, end)).collect()
        };
        let of_zones = others.first().into_iter().chain([&one]).map(zone_of);
        let starts = [present.clone(), unwanted.clone(), Nodes::new()].into_iter().chain(of_zones);
        let cost = |cover: &Nodes| {
            let count_zones = |nodes: &mut dyn Iterator<Item = NodeId>| {
                zones.in_turns(nodes).iter().filter(|(turn, _)| *turn == 0).count()
            };
            let leaves_one_zone = count_zones(&mut working.difference(cover).copied()) < 2
                && !planted("leave out the fewest, whatever their zones");
            let zones_left_out = count_zones(&mut cover.iter().copied());
            (leaves_one_zone, cover.difference(unwanted).count(), zones_left_out)
        };
        starts.map(|start| self.complete(start)).min_by_key(cost).expect("there are some")
    }

    /// Adds the node with the most paths left until none is, and then drops those that are not needed.
    fn complete(&self, mut cover: Nodes) -> Nodes {
        let open = self.neighbours.iter().filter(|(node, _)| !cover.contains(node));
        let mut left: BTreeMap<_, _> =
            open.map(|(&node, others)| (node, others.difference(&cover).count())).collect();
        let urgency = |&(node, &paths): &(&NodeId, &usize)| (paths, self.named.contains(node));
        while let Some((&node, _)) = left.iter().filter(|it| *it.1 > 0).max_by_key(urgency) {
            cover.insert(node);
            left.remove(&node);
            for other in &self.neighbours[&node] {
                left.entry(*other).and_modify(|paths| *paths -= 1);
            }
        }
        for node in cover.clone() {
            if self.neighbours.get(&node).is_none_or(|others| others.is_subset(&cover)) {
                cover.remove(&node);
            }
        }
        cover
    }
}

#[cfg(test)]
mod tests {
    use tidemark_proto::Zone;

    use super::*;

    /// Each choice is made from the one before, which is for another fault.
    #[test]
    fn no_fault_of_one_zone_leaves_one_zone_or_leaves_out_more_than_its_own_nodes() {
        for layout in ["abc", "aabc", "aabbc", "aaabc", "aabbcc", "aaabbc"] {
            let names = || (0..).map(NodeId).zip(layout.chars());
            let zones: Zones = names().map(|(node, it)| (node, Zone(it.into()))).collect();
            let (all, mut cover) = (Nodes::from_iter(names().map(|it| it.0)), Nodes::new());
            for faulty in "abc".chars() {
                let inside = Nodes::from_iter(names().filter(|it| it.1 == faulty).map(|it| it.0));
                let pairs = all.iter().flat_map(|&a| all.range(..a).map(move |&b| (a, b)));
                let paths: Vec<_> =
                    pairs.filter(|(a, b)| inside.contains(a) || inside.contains(b)).collect();
                for set in 0..1u32 << paths.len() {
                    let broken = (0..paths.len()).filter(|nth| set >> nth & 1 == 1);
                    let mut broken = broken.map(|nth| paths[nth]);
                    cover = Graph::of(broken.clone()).cover(&zones, &all, &Nodes::new(), &cover);
                    let left: BTreeSet<_> =
                        all.difference(&cover).map(|&it| zones.of(it)).collect();
                    assert!(left.len() >= 2 && cover.len() <= inside.len(), "{layout}: {cover:?}");
                    assert!(broken.all(|(a, b)| cover.contains(&a) || cover.contains(&b)));
                }
            }
        }
    }

    #[test]
    fn of_two_ends_the_one_that_is_out_stays_out() {
        let (all, none) = (Nodes::from([0, 1, 2].map(NodeId)), Nodes::new());
        let graph = Graph::of([(NodeId(1), NodeId(2))].into_iter());
        for out in [1, 2].map(|it| Nodes::from([NodeId(it)])) {
            assert_eq!(graph.cover(&Zones::default(), &all, &none, &out), out);
            assert_eq!(graph.cover(&Zones::default(), &all, &out, &none), out);
        }
    }
}
