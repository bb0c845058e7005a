//! What the nodes know of the store, which shows whether it is an old copy.

use std::collections::BTreeMap;

use tidemark_dpr::{ClusterId, NodeId};
use tidemark_proto::{Join, Mark, Revision, Zone};

use crate::record::Record;

const OLD_COPY: &str = "it is an old copy, so put the newest back. If that is lost, \
                        `tidemark rewind` gives up what came after this one";

/// What workers had said before the store was last asked. Anything said later could be the work
/// of a leader that the answer does not show yet.
#[derive(Default)]
pub(super) struct Evidence {
    pub joined: BTreeMap<NodeId, Option<Zone>>,
    pub has_data: Option<NodeId>,
    newest: Option<(ClusterId, Revision)>,
    marks: BTreeMap<NodeId, Mark>,
    /// From witnesses. They count once the store is next asked.
    pub objections: BTreeMap<NodeId, Mark>,
}

impl Evidence {
    /// Call it just before the store is asked.
    pub fn gather<'a>(&mut self, joins: impl Iterator<Item = &'a Join>) {
        for join in joins {
            // A copied disk may have gone on in another cluster. If it does speak for its node, it
            // will object as a witness, or to the leader that admits it.
            match join.disk.is_copy {
                true => self.has_data = Some(join.worker.node),
                false => self.note(join),
            }
        }
        for (node, mark) in std::mem::take(&mut self.objections) {
            self.note_mark(node, mark);
        }
    }

    pub fn note(&mut self, join: &Join) {
        self.joined.insert(join.worker.node, join.zone.clone());
        if !join.is_blank || join.disk.cluster.is_some() || join.seen.is_some() {
            self.has_data = Some(join.worker.node);
        }
        join.mark.into_iter().for_each(|mark| self.note_mark(join.worker.node, mark));
        let both = self.newest.into_iter().chain(join.seen);
        self.newest = both.max_by_key(|&(_, revision)| revision);
    }

    fn note_mark(&mut self, node: NodeId, mark: Mark) {
        self.has_data = Some(node);
        let known = self.marks.entry(node).or_insert(mark);
        *known = std::cmp::max_by_key(*known, mark, Mark::age_order);
    }

    pub fn refuting(&self, stored: &Mark) -> Option<(&NodeId, &Mark)> {
        self.marks.iter().find(|(_, mark)| mark.refutes(stored))
    }

    /// The newest revision of this cluster's that a worker has heard.
    pub fn heard(&self, cluster: ClusterId) -> Revision {
        self.newest.filter(|(of, _)| *of == cluster).unwrap_or_default().1
    }

    /// An error says why the store that holds this record must not be used.
    pub fn check(&self, Record { view, marking, .. }: &Record) -> Result<(), String> {
        if let Some((node, mark)) = self.refuting(&marking.mark) {
            let Mark { count, highest, .. } = marking.mark;
            return Err(format!(
                "the coordinator's store ends at change {count} (version {highest}), and lacks change \
                 {} (version {}), which node {node} has seen; {OLD_COPY}",
                mark.count, mark.highest
            ));
        }
        let (Revision(stored), Revision(heard)) = (view.revision, self.heard(view.cluster));
        if heard > stored {
            return Err(format!(
                "the coordinator's store is at revision {stored} but workers have heard {heard}; {OLD_COPY}"
            ));
        }
        Ok(())
    }
}
