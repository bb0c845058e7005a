//! The copies of a [dispute](crate::disputes) that the nodes keep, in case the store is down, empty or old.
//!
//! A node gives its note with each report, and no claim passes without the witnesses' reports. A note
//! lists the terms of the records that were in dispute, and holds only for those. So the claim that ends
//! a dispute voids every note by its new term, even that of a node which is off.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidemark_dpr::probe::planted;
use tidemark_dpr::{ClusterId, NodeId};
use tidemark_proto::{
    Announced, Ask, CoordinatorToNode, DisputeNote, Edition, Kept, Link, Links, Show, Term,
};

use crate::Contents;
use crate::record::{Record, contents_of};

#[derive(Default)]
pub(super) struct Notes {
    /// Whether the store is only the one [in memory](crate::fallback).
    pub is_without_store: bool,
    reported: BTreeMap<NodeId, DisputeNote>,
    /// Of the record that each node last reported.
    terms: BTreeMap<NodeId, Term>,
    /// The newest of each term that a note lists.
    records: BTreeMap<Term, Kept>,
    /// What every node of that cluster should keep, while there is a dispute.
    wanted: Option<(ClusterId, DisputeNote)>,
    /// The links whose last reports lacked it.
    owed: BTreeSet<Link>,
    /// Whether a note has been reported since `wanted` was made, which must then not replace it.
    has_news: bool,
}

impl Notes {
    /// Gives `true` if the note is news.
    pub fn handle_report(
        &mut self,
        (node, link): (NodeId, Link),
        held: Option<Edition>,
        note: Option<DisputeNote>,
    ) -> bool {
        self.terms.extend(held.map(|it| (node, it.term)));
        if let Some((cluster, wanted)) = &self.wanted
            && held.is_some_and(|it| it.mark.cluster == *cluster)
            && note.as_ref() != Some(wanted)
            && !planted("a dispute is kept only in the store")
            && !planted("a dispute is kept only in memory")
        {
            self.owed.insert(link);
        }
        let is_news = note.is_some_and(|it| self.reported.insert(node, it.clone()) != Some(it));
        self.has_news |= is_news;
        is_news
    }

    pub fn handle_record(&mut self, kept: &Kept) {
        let term = kept.edition.term;
        if self.reported.values().any(|note| note.terms.contains(&term))
            && self.records.get(&term).is_none_or(|it| kept.edition.refutes(&it.edition))
        {
            self.records.insert(term, kept.clone());
        }
    }

    /// The newest of the disputed records that has `commit`.
    pub fn record_with(&self, commit: &Announced) -> Option<Contents> {
        let mut records = self.records.values().rev().map(contents_of);
        records.find(|it| Record::decode(it).is_ok_and(|it| !it.lacks(commit)))
    }

    /// Those that hold for the `newest` record. If the one `found` in the real store has a commit that
    /// the store lacked before, an operator has put that history's store back, and so has chosen.
    pub fn in_force(&self, found: Option<&Record>, newest: &Record) -> Vec<DisputeNote> {
        let found = found.filter(|_| !self.is_without_store);
        let holds = |note: &&DisputeNote| {
            note.terms.contains(&newest.marking.term)
                && found.is_none_or(|found| note.of_nodes.iter().all(|(_, it)| found.lacks(it)))
        };
        self.reported.values().filter(holds).cloned().collect()
    }

    /// What each node showed in a dispute over the `newest` record. No store voids this, since one that
    /// is empty, or that was down when the sides were noted, is no sign that an operator has chosen.
    pub fn shown(&self, newest: &Record) -> impl Iterator<Item = (NodeId, Announced)> {
        self.about(newest).flat_map(|it| it.shown.iter().copied())
    }

    /// Adds what the nodes on the store's side showed earlier, since a run on another disk is no choice.
    /// The other side's commits are kept in `of_nodes`.
    pub fn with_stores_side(
        &self,
        newest: &Record,
        mut shown: Vec<(NodeId, Announced)>,
    ) -> Vec<(NodeId, Announced)> {
        for note in self.about(newest) {
            shown.extend(note.shown.iter().filter(|it| !note.of_nodes.contains(it)));
        }
        latest_of_each_era(shown)
    }

    fn about(&self, record: &Record) -> impl Iterator<Item = &DisputeNote> {
        self.reported.values().filter(|it| it.terms.contains(&record.marking.term))
    }

    /// Has the nodes note that `own`, which is the store's side, lacks the commits `of_nodes`.
    pub fn spread(
        &mut self,
        own: &Record,
        of_nodes: &[(NodeId, Announced)],
        shown: Vec<(NodeId, Announced)>,
        old: &[DisputeNote],
    ) {
        let mut note = match old.first().filter(|_| self.is_without_store) {
            // Only the real store shows which side is its own.
            Some(old) => DisputeNote { shown, ..old.clone() },
            None => DisputeNote {
                terms: BTreeSet::from([own.marking.term]),
                of_nodes: of_nodes.to_vec(),
                of_store: own.marking.announced,
                shown,
            },
        };
        note.terms.extend(old.iter().flat_map(|it| &it.terms).chain(self.terms.values()));
        (self.wanted, self.has_news) = (Some((own.view.cluster, note)), false);
    }

    pub fn stop_spreading(&mut self) {
        (self.wanted, self.has_news) = (None, false);
    }

    pub fn is_spreading(&self) -> bool {
        self.wanted.is_some()
    }

    /// Reports are repeated, so a write that is lost or fails is asked for again.
    pub fn send(&mut self, links: &mut Links) {
        if self.has_news {
            return;
        }
        let owed = std::mem::take(&mut self.owed);
        if let Some((cluster, note)) = self.wanted.as_ref().filter(|_| !owed.is_empty()) {
            let (cluster, ask) = (Some(*cluster), Ask::NoteDispute(Box::new(note.clone())));
            let show = Show { cluster, term: Term::default(), round: 0, ask };
            links.broadcast(owed, &CoordinatorToNode::Show(show));
        }
    }
}

/// Each node's, in order. Progress does not order the commits of two histories.
pub(super) fn latest_of_each_era(mut shown: Vec<(NodeId, Announced)>) -> Vec<(NodeId, Announced)> {
    shown.sort_by_key(|(node, it)| (*node, it.point.era.0, Reverse(it.point.progress)));
    shown.dedup_by_key(|(node, it)| (*node, it.point.era));
    shown
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::standby::tests::{config, gone_on};

    #[test]
    fn a_note_is_not_replaced_until_it_has_been_judged() {
        let own = Record::decode(&gone_on(&config(), Contents::default(), 1)).unwrap();
        let (mut notes, mut links) = (Notes::default(), Links::default());
        let link = links.connect(([10, 0, 0, 1], 1).into());
        let unsent = links.out(link).len();
        notes.spread(&own, &[], Vec::new(), &[]);

        let terms = BTreeSet::from([Term { number: 9, id: 9 }]);
        let note = DisputeNote { terms, of_nodes: Vec::new(), of_store: None, shown: Vec::new() };
        notes.handle_report((NodeId(0), link), Some(own.marking.edition()), Some(note));
        notes.send(&mut links);
        assert_eq!(links.out(link).len(), unsent);

        notes.spread(&own, &[], Vec::new(), &[]);
        notes.send(&mut links);
        assert!(links.out(link).len() > unsent);
    }
}
