//! The records that the witnesses have given, and how their [histories](super::histories) stand to the draft's.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_dpr::{ClusterId, NodeId};
use tidemark_proto::Kept;

use super::histories::{has_missed_a_rewind, has_outlived, has_parted};
use crate::record::Record;

#[derive(Default)]
pub(super) struct Findings {
    /// The newest record of each cluster.
    pub records: BTreeMap<ClusterId, Kept>,
    /// The nodes whose records are older than the draft, and yet of a history that it lacks.
    pub parted: BTreeSet<NodeId>,
    /// The record that the first of those put in doubt. A search has no draft to judge the next by.
    pub doubted: Option<Record>,
    /// The nodes whose records lack the draft's last rewind, though it has made progress since.
    pub unrewound: BTreeSet<NodeId>,
    /// A node whose record lacks the draft's last rewind, and has itself been changed since.
    pub outliver: Option<NodeId>,
}

impl Findings {
    /// Says whether it casts a new doubt on the draft.
    pub fn note(&mut self, node: NodeId, record: Kept, draft: Option<&Record>) -> bool {
        let mut is_news = false;
        if draft.or(self.doubted.as_ref()).is_some_and(|judged| has_parted(&record, judged)) {
            is_news |= self.parted.insert(node);
        }
        if draft.is_some_and(|draft| has_missed_a_rewind(&record, draft)) {
            is_news |= self.unrewound.insert(node);
        }
        if draft.and_then(|it| it.rewound.as_ref()).is_some_and(|it| has_outlived(&record, it)) {
            is_news |= self.outliver.replace(node).is_none();
        }
        let cluster = record.edition.mark.cluster;
        if self.records.get(&cluster).is_none_or(|known| record.edition.refutes(&known.edition)) {
            self.records.insert(cluster, record);
        }
        is_news
    }
}
