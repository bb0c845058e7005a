//! The notes of a [dispute](crate::disputes), which the nodes keep in case the evidence goes missing.
//!
//! A node gives its note with each report, and no claim passes without the witnesses' reports. A standby
//! goes by all that any note has. While there is a dispute it adds what the disks and the store show, and
//! has every node add the whole to its own.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_dpr::ClusterId;
use tidemark_proto::{
    Announced, Ask, CoordinatorToNode, DisputeNote, Edition, Holder, Kept, Link, Links, Show, Term,
};

use crate::Contents;
use crate::record::{Record, contents_of};

#[derive(Default)]
pub(super) struct Notes {
    all: DisputeNote,
    /// The newest of each term that has been reported since there was a note.
    records: BTreeMap<Term, Kept>,
    /// The cluster whose nodes should have `all`, while there is a dispute.
    disputed: Option<ClusterId>,
    /// The links whose last reports lacked some of it.
    owed: BTreeSet<Link>,
}

impl Notes {
    pub fn commits(&self) -> impl Iterator<Item = (Holder, Announced)> {
        self.all.commits()
    }

    pub fn add(&mut self, note: &DisputeNote) {
        self.all.add(note.commits());
    }

    /// Gives `true` if the note is news.
    pub fn handle_report(
        &mut self,
        link: Link,
        held: Option<Edition>,
        note: Option<&DisputeNote>,
    ) -> bool {
        if held.is_some_and(|it| Some(it.mark.cluster) == self.disputed)
            && !note.is_some_and(|it| it.includes(&self.all))
            && crate::disputes::are_noted_on_nodes()
        {
            self.owed.insert(link);
        }
        note.filter(|it| !self.all.includes(it)).map(|it| self.add(it)).is_some()
    }

    pub fn handle_record(&mut self, kept: &Kept) {
        let term = kept.edition.term;
        if self.commits().next().is_some()
            && self.records.get(&term).is_none_or(|it| kept.edition.refutes(&it.edition))
        {
            self.records.insert(term, kept.clone());
        }
    }

    /// The newest of the reported records that has `commit`.
    pub fn record_with(&self, commit: &Announced) -> Option<Contents> {
        let own = |it: &&Kept| it.edition.mark.cluster == commit.edition.mark.cluster;
        let mut records = self.records.values().rev().filter(own).map(contents_of);
        records.find(|it| Record::decode(it).is_ok_and(|it| !it.lacks(commit)))
    }

    /// Has the nodes of that cluster note these commits too.
    pub fn spread(&mut self, cluster: ClusterId, shown: impl Iterator<Item = (Holder, Announced)>) {
        self.all.add(shown.filter(|(_, it)| it.edition.mark.cluster == cluster));
        self.disputed = Some(cluster);
    }

    pub fn stop_spreading(&mut self) {
        self.disputed = None;
    }

    pub fn is_spreading(&self) -> bool {
        self.disputed.is_some()
    }

    /// Reports are repeated, so a write that is lost or fails is asked for again.
    pub fn send(&mut self, links: &mut Links) {
        let owed = std::mem::take(&mut self.owed);
        if self.is_spreading() && !owed.is_empty() {
            let ask = Ask::NoteDispute(Box::new(self.all.clone()));
            let show = Show { cluster: self.disputed, term: Term::default(), round: 0, ask };
            links.broadcast(owed, &CoordinatorToNode::Show(show));
        }
    }
}
