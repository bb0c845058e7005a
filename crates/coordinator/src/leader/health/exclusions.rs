//! The nodes that are kept from work because of broken paths. The rest are the *core*.
//!
//! A [cover](super::cover) says which nodes to leave out. But most broken paths only cost a tunnel or a spare copy, and a
//! machine that ran out of memory would fail every gateway. So unless it is [needed](Exclusion::Needed), an exclusion is
//! only a *wish*, which placement grants while the core has room.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{NodeId, Time};

use super::cover::{Graph, Nodes};
use super::facts::Facts;
use super::paths::Paths;

/// The two ends of one path.
pub(super) const MAX_AVOIDED: usize = 2;

/// From the weakest reason to the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::leader) enum Exclusion {
    /// A gateway misses it across a lone path. If both ends do, neither has shards, and no request needs a tunnel.
    Avoided,
    /// It is in the cover, and that has more to go by than a lone path.
    LeftOut,
    /// It is in the cover, and some shard of its own could not commit there, or could not be reached at all.
    Needed,
}

/// What else is known of the nodes.
pub(super) struct Circumstances {
    /// Those that are heard.
    pub heard: Nodes,
    /// Those that are sick or draining.
    pub unwanted: Nodes,
    /// The owners of shards that cannot reach enough of their copies.
    pub stranded: Nodes,
}

#[derive(Default)]
pub(in crate::leader) struct Exclusions {
    cover: Nodes,
    /// With since when each has been excluded for that reason.
    granted: BTreeMap<NodeId, (Exclusion, Time)>,
    wishes: BTreeMap<NodeId, Exclusion>,
    /// When each node's broken paths will be forgotten.
    until: BTreeMap<NodeId, Time>,
}

impl Exclusions {
    pub(super) fn is_idle(&self) -> bool {
        self.until.is_empty()
    }

    pub(super) fn review(&mut self, facts: Facts, paths: &Paths, nodes: Circumstances) {
        let (now, Circumstances { heard, unwanted, stranded }) = (facts.now, nodes);
        let all = || paths.all(now).filter(|((a, b), _)| heard.contains(a) && heard.contains(b));
        // A fault's paths break one after another, so those that are only suspect help to tell whose it is.
        let graph = Graph::of(all().map(|(ends, _)| ends));
        let working = heard.iter().copied().filter(|&it| !facts.is_draining(it)).collect();
        self.cover = graph.cover(&facts.view.zones, &working, &unwanted, &self.cover);
        self.until = paths.remembered_ends(now);

        let mut reasons = BTreeMap::new();
        for ((from, to), path) in all().filter(|(_, path)| path.is_remembered(now)) {
            for node in [from, to] {
                let (is_covered, is_lone) = (self.cover.contains(&node), graph.is_on_lone_path(to));
                let is_needed = stranded.contains(&node)
                    || (node == to && path.lacks_tunnel && !is_lone)
                    || self.of(node) == Some(Exclusion::Needed);
                let is_missed = node == to && path.is_missed && !unwanted.contains(&from);
                let reason = match (is_covered, is_lone) {
                    (true, _) if is_needed => Exclusion::Needed,
                    (true, false) => Exclusion::LeftOut,
                    (_, true) if is_missed => Exclusion::Avoided,
                    _ => continue,
                };
                let strongest = reasons.entry(node).or_insert(reason);
                *strongest = reason.max(*strongest);
            }
        }
        // A node that restarts has the same network, and has yet to find that out.
        let is_away = |node: &NodeId| !heard.contains(node) && self.until.contains_key(node);
        self.granted.retain(|node, _| reasons.contains_key(node) || is_away(node));
        self.wishes.clear();
        for (node, reason) in reasons {
            if reason == Exclusion::Needed || self.granted.contains_key(&node) {
                self.exclude(now, node, reason);
            } else {
                self.wishes.insert(node, reason);
            }
        }
    }

    /// The nodes that should be excluded too, if there is room.
    pub fn wishes(&self) -> Vec<NodeId> {
        let avoided = self.granted.values().filter(|it| it.0 == Exclusion::Avoided).count();
        let wishes = self.wishes.iter();
        let open = wishes.filter(|(_, it)| **it != Exclusion::Avoided || avoided < MAX_AVOIDED);
        open.map(|(&node, _)| node).collect()
    }

    pub fn grant(&mut self, now: Time, node: NodeId) {
        if let Some(reason) = self.wishes.remove(&node) {
            self.exclude(now, node, reason);
        }
    }

    /// The node to take back first, if the core is short of room.
    pub fn least_needed(&self) -> Option<NodeId> {
        let optional = self.granted.iter().rev().filter(|(_, it)| it.0 != Exclusion::Needed);
        optional.min_by_key(|(_, it)| it.0).map(|(&node, _)| node)
    }

    pub fn take_back(&mut self, node: NodeId) {
        reached("coordinator: has no room to avoid a node");
        tracing::warn!("the other nodes are short of memory; giving node {node} its shards back");
        self.granted.remove(&node);
    }

    fn exclude(&mut self, now: Time, node: NodeId, reason: Exclusion) {
        if self.of(node).is_none() {
            reached("coordinator: keeps a node out for its broken paths");
            tracing::warn!(
                "node {node} and other nodes cannot reach each other's workers; moving its shards \
                 away. Check the network"
            );
        }
        if self.of(node) != Some(reason) {
            self.granted.insert(node, (reason, now));
        }
    }

    pub fn of(&self, node: NodeId) -> Option<Exclusion> {
        self.granted.get(&node).map(|it| it.0)
    }

    /// Whether it is the end to leave out of some broken path, even if there is no room to.
    pub(super) fn covers(&self, node: NodeId) -> bool {
        self.cover.contains(&node) && self.until.contains_key(&node)
    }

    /// How long it has been [needed](Exclusion::Needed).
    pub(super) fn needed_for(&self, now: Time, node: NodeId) -> Option<Duration> {
        self.granted.get(&node).filter(|it| it.0 == Exclusion::Needed).map(|it| now - it.1)
    }

    /// How much longer it stays left out, if its paths work from now on.
    pub(super) fn left_out_for(&self, now: Time, node: NodeId) -> Option<Duration> {
        self.of(node).filter(|&it| it > Exclusion::Avoided)?;
        self.until.get(&node).map(|&until| until - now)
    }
}
