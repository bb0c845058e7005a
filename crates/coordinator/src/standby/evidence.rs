//! What the nodes' disks show of the cluster's past, by which a standby judges its store.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_dpr::{ClusterId, NodeId};
use tidemark_proto::{Edition, Join, Revision, Term};

use crate::Site;

/// What workers had said before the store was last asked. Anything said later could be the work
/// of a leader that the answer does not show yet.
#[derive(Default)]
pub(super) struct Evidence {
    pub joined: BTreeSet<NodeId>,
    pub has_data: Option<NodeId>,
    pub newest: Option<(ClusterId, Revision)>,
    pub marks: BTreeMap<NodeId, Edition>,
    /// The cluster that each node's disk is of.
    pub clusters: BTreeMap<NodeId, ClusterId>,
    /// The clusters from which a worker has joined that the config lists.
    pub listed: BTreeSet<ClusterId>,
}

impl Evidence {
    pub fn note(&mut self, join: &Join) {
        self.joined.insert(join.worker.node);
        if !join.is_blank || join.disk.cluster.is_some() || join.seen.is_some() {
            self.has_data = Some(join.worker.node);
        }
        self.clusters.extend(join.disk.cluster.map(|cluster| (join.worker.node, cluster)));
        join.mark.into_iter().for_each(|mark| self.note_mark(join.worker.node, mark));
        let both = self.newest.into_iter().chain(join.seen);
        self.newest = both.max_by_key(|&(_, revision)| revision);
    }

    pub fn note_address(&mut self, site: &Site, join: &Join) {
        let (seen, marked) = (join.seen.map(|it| it.0), join.mark.map(|it| it.mark.cluster));
        if site.lists(join.worker, join.member) {
            self.listed.extend([join.disk.cluster, seen, marked].into_iter().flatten());
        }
    }

    pub fn note_mark(&mut self, node: NodeId, mark: Edition) {
        self.has_data = Some(node);
        self.clusters.insert(node, mark.mark.cluster);
        let known = self.marks.entry(node).or_insert(mark);
        *known = std::cmp::max_by_key(*known, mark, Edition::age_order);
    }

    /// The marks, if they are all from before there were terms. No witness has a record then.
    pub fn bare_marks(&self) -> impl Iterator<Item = (&NodeId, &Edition)> {
        let are_bare = self.marks.values().all(|it| it.term == Term::default());
        self.marks.iter().filter(move |_| are_bare)
    }

    /// The cluster that more disks are of than any other.
    pub fn likeliest_cluster(&self) -> Option<ClusterId> {
        let mut counts = BTreeMap::<ClusterId, usize>::new();
        self.clusters.values().for_each(|&cluster| *counts.entry(cluster).or_default() += 1);
        let most = counts.values().copied().max()?;
        let mut leading = counts.into_iter().filter(|&(_, count)| count == most);
        Some(leading.next().filter(|_| leading.next().is_none())?.0)
    }

    /// The newest revision of this cluster's that a worker has heard.
    pub fn heard(&self, cluster: ClusterId) -> Revision {
        self.newest.filter(|(of, _)| *of == cluster).unwrap_or_default().1
    }
}
