//! One attempt to lead: the steps by which the [witnesses](crate::witnesses) allow it.
//!
//! They are first asked only for reports, which bind nobody. So a coordinator that cannot succeed
//! deposes no leader. Then come the check, the swap, and the witnesses' acceptance of what was swapped.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{Edition, Join, Link, Links, Restore, RestoreId, Revision, Term};

use crate::members::{is_drained, nodes_to_hear};
use crate::record::{Record, may_trail};
use crate::witnesses::{Lull, Witnesses};
use crate::{Contents, CoordinatorConfig, CoordinatorStore, STANDSTILL, StoreRequest, Swap};

/// If the witnesses that a record names have not vouched for it by now, it may be so old that they
/// have all been replaced.
const ASK_EVERY_NODE_AFTER: Duration = Duration::from_millis(250);
/// A claim that can pass has usually done so by now.
const SAVE_DRAFT_AFTER: Duration = Duration::from_secs(1);

/// The record to claim with. It still has the term that it was found with.
pub(super) struct Draft {
    pub record: Record,
    /// What it was read from, which is the store or a witness's copy.
    pub source: Contents,
    /// Why it may not be claimed, if it lacks a commit that a disk has shown.
    pub objection: Option<String>,
    /// A change that the store knows the witnesses to have accepted, if this record lacks it.
    pub lacks: Option<Edition>,
    /// Nothing has opened its key for tokens, so it has another.
    pub has_new_key: bool,
}

impl Draft {
    pub fn edition(&self) -> Edition {
        self.record.marking.edition()
    }

    pub fn is_founding(&self) -> bool {
        self.source.revision == Revision::default()
    }
}

pub(super) struct Claim {
    /// What the store holds.
    pub found: Contents,
    /// `None` while the store is empty and no witness has given its record.
    pub draft: Option<Draft>,
    pub witnesses: Witnesses,
    pub lull: Lull,
    /// A witness has said something that the draft does not take into account.
    pub is_stale: bool,
    /// Enough witnesses vouch for the draft, but they have all restarted.
    pub lacks_sound_witness: bool,
    /// Whether its swap replaces a record that is older than a sound store's.
    pub mends_store: bool,
    pub began: Time,
}

impl Claim {
    pub fn new(now: Time, found: Contents, copies: usize) -> Claim {
        let witnesses = Witnesses::new(Term::default(), copies);
        Claim {
            found,
            draft: None,
            witnesses,
            lull: Lull::default(),
            is_stale: false,
            lacks_sound_witness: false,
            mends_store: false,
            began: now,
        }
    }

    pub fn set_draft(&mut self, config: &CoordinatorConfig, draft: Option<Draft>) {
        if let Some(Record { view, marking, .. }) = draft.as_ref().map(|it| &it.record) {
            let drained = marking.audience().filter(|&node| is_drained(&view.layout, node));
            self.witnesses.drained = drained.collect();
            self.witnesses.members = nodes_to_hear(config, &view.layout, marking);
        }
        self.draft = draft;
    }

    pub fn has_term(&self) -> bool {
        self.witnesses.term() != Term::default()
    }

    pub fn ask(&mut self, now: Time, visitors: &BTreeMap<Link, Option<Join>>, links: &mut Links) {
        let mut by_node = BTreeMap::<NodeId, Vec<Link>>::new();
        for (&link, join) in visitors {
            join.iter().for_each(|it| by_node.entry(it.worker.node).or_default().push(link));
        }
        let marking = self.draft.as_ref().map(|draft| &draft.record.marking);
        let mut audience: BTreeSet<_> = marking.iter().flat_map(|it| it.audience()).collect();
        let is_old = now - self.began > ASK_EVERY_NODE_AFTER
            || self.draft.as_ref().is_some_and(|draft| draft.objection.is_some());
        if marking.is_none() || (!self.has_term() && is_old) {
            audience.extend(by_node.keys());
        }
        // A node's record of any cluster shows that this one is not new.
        let is_known = self.draft.as_ref().is_some_and(|draft| !draft.is_founding());
        let known = marking.filter(|_| is_known).map(|it| it.edition());
        let links_to = |node| by_node.get(&node).cloned().unwrap_or_default();
        self.witnesses.ask(now, known, audience.into_iter(), links_to, links);
    }

    /// The swap that puts the draft in an empty store, if every witness has reported and they do not
    /// vouch for it. Only a rewind ends that wait, and this machine may have no other record to start from.
    pub fn save_draft(&self, now: Time) -> Option<Swap> {
        let Draft { record, source, .. } = self.draft.as_ref().filter(|it| !it.is_founding())?;
        let is_stuck = now - self.began > SAVE_DRAFT_AFTER
            && !self.has_term()
            && !self.is_stale
            && self.witnesses.have_all_failed_to_vouch(&record.marking);
        (is_stuck && self.found.revision == Revision::default()).then(|| self.found.swap_to(source))
    }

    /// Whether no witness shows that the disks are not all from one snapshot.
    pub fn have_all_restarted(&self) -> bool {
        let marking = self.draft.as_ref().map(|draft| &draft.record.marking);
        !self.has_term() && marking.is_some_and(|it| !self.witnesses.is_any_sound(it))
    }

    /// Whether they have every announced change, however many other disks have gone back.
    pub fn are_most_sound(&self) -> bool {
        self.draft.as_ref().is_some_and(|it| self.witnesses.are_most_sound(&it.record.marking))
    }

    /// Whether the reports so far show that the draft has every change that was announced.
    pub fn is_vouched_for(&mut self) -> bool {
        let Claim { draft: Some(draft), witnesses, is_stale: false, .. } = self else {
            return false;
        };
        witnesses.check(&draft.record.marking)
    }

    /// A standby may have been promoted while no leader was at work. So unless the claim `follows_leader`
    /// closely, the cluster is closed from its first view on, until it has read its archive.
    pub fn await_archive(&mut self, now: Time, follows_leader: bool) {
        let Some(Draft { record: Record { view, marking, .. }, .. }) = &mut self.draft else {
            return;
        };
        let has_started = !self.witnesses.is_any_sound(marking);
        if let Some(id) = view.closed_by().filter(|it| has_started && it.is_of_switchover()) {
            // An undo that read the index before the stop must not open the cluster now.
            let id = RestoreId::of_switchover((id.0 as u32).wrapping_add(1));
            view.restore = Some(Restore::closing(id));
        }
        if view.archives.is_empty() || view.closed_by().is_some_and(|it| it != RestoreId::RESUMED) {
            return;
        }
        if has_started {
            view.restore = Some(Restore::closing(RestoreId::STARTED));
        } else if !follows_leader
            || self.lull.since(marking).is_some_and(|at| now - at >= STANDSTILL)
        {
            view.restore = Some(Restore::closing(RestoreId::RESUMED));
        }
    }

    /// Puts the claim's term on the draft, and gives the swap that makes the store hold it.
    pub fn seal(&mut self) -> Swap {
        let Draft { record, source, .. } = self.draft.as_mut().expect("it has been vouched for");
        let is_stored = source.revision == Revision::default() || *source == self.found;
        self.mends_store = !is_stored
            && !may_trail(&self.found, record.marking.edition(), record.marking.announced);
        if !is_stored && !self.mends_store {
            reached("coordinator: takes the last commits from a witness");
        }
        reached("coordinator: claims the store");
        if record.marking.term == Term::default() {
            // A release from before there were terms gave its witnesses no record.
            record.marking.unmarked = record.marking.audience().collect();
        }
        record.marking.term = self.witnesses.term();
        record.view.revision = Revision(record.view.revision.0 + 1);
        source.call(StoreRequest::Swap(record.replace(source)));
        self.found.swap_to(source)
    }

    pub fn handle_swapped(&mut self) {
        let Draft { record, source, .. } = self.draft.as_ref().expect("it was sealed");
        self.witnesses.offer(&record.marking, Contents::default().swap_to(source));
        self.found = source.clone();
    }

    /// Whether the witnesses have accepted what was swapped.
    pub fn is_accepted(&mut self) -> bool {
        let marking = &self.draft.as_ref().expect("it was sealed").record.marking;
        self.witnesses.clear_suspects(marking);
        self.witnesses.have_synced(marking) || planted("a claim is no change")
    }
}
