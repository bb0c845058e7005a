//! Telling from the disks, with no clock and no count, that an upgrade has been backed out.
//!
//! A release from before there were terms leaves the witnesses' records alone, but to start it must
//! write its marks on most of its own witnesses. Each node reports whether such a mark has come to its
//! disk since its newest record. One such disk proves nothing, since it may only be old. Nor does a
//! disk that has no record, since its node may have been away since the upgrade. But most of a record's
//! witnesses have promised its term, so in a sound cluster most of them show no such mark. And only one
//! disk strays at a time, so no two show it that are known to have had a record.

use std::collections::BTreeMap;

use tidemark_dpr::NodeId;
use tidemark_proto::{Answer, Mark, Term, Verdict};

use crate::record::Record;
use crate::witnesses::Nodes;

/// What each node last reported. `None` if no such mark has come to its disk.
#[derive(Default)]
pub(super) struct BackOut(BTreeMap<NodeId, Option<Sign>>);

struct Sign {
    mark: Mark,
    /// The term of the node's newest record, and the highest that it has promised.
    held: Term,
    promised: Term,
}

impl BackOut {
    /// Gives `true` if this node had shown no sign before, and does now.
    pub fn note(&mut self, node: NodeId, verdict: &Verdict) -> bool {
        let Answer::Report { held, later_bare, .. } = verdict.answer else { return false };
        let (held, promised) = (held.unwrap_or_default().term, verdict.promised);
        let sign = later_bare.map(|mark| Sign { mark, held, promised });
        self.0.insert(node, sign).flatten().is_none() && later_bare.is_some()
    }

    /// Why `record` must not yet take the place of the store. Later reports may remove the reason.
    pub fn objection(&self, record: &Record) -> Option<String> {
        let (marking, term) = (&record.marking, record.marking.term);
        let is_later = |sign: &&Sign| {
            sign.mark.cluster == record.view.cluster
                && record.upgraded_at.is_none_or(|last| last.id != sign.mark.id)
                // A node that has only promised this term may have done so after the mark came.
                && (sign.held == term || sign.promised < term)
        };
        let signs =
            self.0.iter().filter_map(|(&node, it)| Some((node, it.as_ref().filter(is_later)?)));
        let signs: BTreeMap<_, _> = signs.collect();
        let is_clear = |node: &&NodeId| self.0.contains_key(node) && !signs.contains_key(node);
        let lacks_half = |group: &Nodes| 2 * group.iter().filter(is_clear).count() < group.len();
        let witnesses = marking.audience().filter(|node| signs.contains_key(node)).count();
        let may_have_run =
            witnesses >= marking.audience().count().min(2) && marking.groups().any(lacks_half);
        let has_had_record = |&(&node, sign): &(&NodeId, &&Sign)| {
            sign.held == term
                || (marking.audience().any(|it| it == node) && !marking.unmarked.contains(&node))
        };
        let has_run = signs.iter().filter(has_had_record).count() >= 2;
        let nodes: Vec<u16> = signs.keys().map(|node| node.0).collect();
        (may_have_run || has_run).then(|| {
            format!(
                "a witness has the record of an upgrade that was backed out, and the earlier release \
                 has run since, to judge by the disks of nodes {nodes:?}. To be sure, start every \
                 node, each with its newest disk. If no upgrade was backed out, neither rewind nor \
                 empty a disk: stop every node, and start again without those of them that missed \
                 the upgrade, or with their `marks` deleted. If one was, choose a history. {REMEDIES}"
            )
        })
    }
}

pub(super) const REMEDIES: &str = "To keep all that the earlier release committed, stop every node, \
    and run `tidemark rewind` on the store that it last used. To keep the witness's history, delete \
    the store and empty every disk that the earlier release has used since";
