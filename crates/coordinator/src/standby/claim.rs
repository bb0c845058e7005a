//! A claim to the store, while it waits for the witnesses.

use std::collections::BTreeMap;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{CoordinatorToNode, Join, Link, Links, Revision, Show, Verdict};

use crate::record::Record;
use crate::witnesses::Witnesses;
use crate::{Contents, Swap, wrong_disk};

pub(super) struct Claim {
    pub record: Box<Record>,
    pub found: Contents,
    pub swap: Swap,
    pub witnesses: Witnesses,
    has_objection: bool,
}

impl Claim {
    /// The witnesses' answers to an `earlier` claim still count if the store has not moved since.
    pub fn new(now: Time, mut record: Record, found: Contents, earlier: Option<Claim>) -> Claim {
        let is_same = |it: &Claim| it.found == found && it.record.marking == record.marking;
        let earlier = earlier.filter(is_same);
        if earlier.is_none() && record.view.revision > found.revision {
            reached("coordinator: writes a store again that has gone back");
            tracing::warn!(
                "the coordinator's store has been emptied or put back; writing it again"
            );
        }
        let has_objection = earlier.as_ref().is_some_and(|it| it.has_objection);
        let witnesses = earlier.map_or(Witnesses::to_check(now), |it| it.witnesses);
        record.view.revision.0 += 1;
        let (swap, record) = (record.replace(&found), Box::new(record));
        Claim { record, found, swap, witnesses, has_objection }
    }

    fn is_founding(&self) -> bool {
        self.record.view.revision == Revision(1)
    }

    /// Whether enough witnesses have accepted. A standby that has watched the store without a gap
    /// needs only as many as a leader does, which lets one node of two take over from the other.
    pub fn is_allowed(&self, has_watched: bool) -> bool {
        let (witnesses, marking) = (&self.witnesses, &self.record.marking);
        !self.has_objection
            && (witnesses.vouch_for(marking) || (has_watched && witnesses.have_synced(marking)))
    }

    pub fn show_mark(
        &mut self,
        now: Time,
        visitors: &mut BTreeMap<Link, Option<Join>>,
        links: &mut Links,
    ) {
        // A wrong disk must neither be written to nor speak for its node. But while a cluster is
        // being founded, any disk's mark is evidence that it is not new.
        let Record { view, positions, marking, .. } = &*self.record;
        for (&link, visitor) in visitors.iter_mut().filter(|_| !self.is_founding()) {
            if let Some(reason) =
                visitor.as_ref().and_then(|it| wrong_disk::refusal(view, positions, it))
            {
                links.send(link, &CoordinatorToNode::Refused(reason));
                *visitor = None;
            }
        }
        let links_to = |node: NodeId| {
            let is_its = |join: &Join| join.worker.node == node;
            let its = visitors.iter().filter(|(_, join)| join.as_ref().is_some_and(is_its));
            its.map(|(&link, _)| link).collect()
        };
        self.witnesses.show(now, marking, marking.audience(), links_to, links);
    }

    /// Returns whether the verdict is an objection to this claim.
    pub fn handle_verdict(
        &mut self,
        now: Time,
        from: (NodeId, Link),
        show: Show,
        verdict: Verdict,
    ) -> bool {
        let stored = &self.record.marking.mark;
        let objects =
            matches!(&verdict, Verdict::Holds(mark) if self.is_founding() || mark.refutes(stored));
        self.has_objection |= objects;
        self.witnesses.handle_verdict(now, from, show, verdict);
        objects
    }
}
