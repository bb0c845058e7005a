//! Finding out, once it leads, that another history has commits which this leader's record lacks.
//!
//! A claim asks only the record's own witnesses. If the store is from a history that was given up,
//! those may be no more than the disk that came with it. The other nodes join afterwards, and would
//! cut their logs back to this record, so each is judged before it is admitted.

use tidemark_dpr::NodeId;
use tidemark_proto::{Answer, Ask, DiskState, Join, Show, Term, Verdict};

use super::context::Context;
use super::marks::Marks;
use crate::disputes::{self, Disputes, Inherited};
use crate::record::{Lineage, Record};
use crate::rewind::{GivenUp, Rewound};

/// Where this leader's record comes from. The fields are those of [`Record`].
pub(super) struct History {
    pub lineage: Lineage,
    pub rewound: Option<Rewound>,
    pub given_up: Option<GivenUp>,
    pub disputes: Disputes,
    pub inherited: Option<Inherited>,
}

impl History {
    /// Whether a node's disk shows a commit that this history lacks.
    pub fn is_disputed_by(&self, cx: &Context, marks: &Marks, disk: &DiskState) -> bool {
        disk.announced.is_some_and(|commit| {
            commit.edition.term != marks.stored().term
                && disputes::lacks(&cx.view, &self.lineage, self.rewound, self.inherited, &commit)
                && !self.disputes.is_given_up(&commit)
        })
    }

    /// Whether the joining node's mark shows that it went on after the last rewind, and without it.
    pub fn is_contested_by_mark(&self, join: &Join) -> bool {
        self.rewound.zip(join.mark).is_some_and(|(rewound, it)| rewound.is_outlived_at(&it.mark))
            && !join.disk.state.announced.is_some_and(|it| self.disputes.is_given_up(&it))
    }

    /// Whether `node` reports a record that this leader's must not replace.
    pub fn is_contested_by_record(
        &self,
        cx: &Context,
        marks: &Marks,
        node: NodeId,
        verdict: &Verdict,
    ) -> bool {
        let Answer::Report { record: Some(kept), .. } = &verdict.answer else { return false };
        let Ok(theirs) = Record::decode_kept(kept) else { return false };
        if kept.announced().is_some_and(|it| self.disputes.is_given_up(&it)) {
            return false;
        }
        // As in a claim, one that has parted has only an old disk if two nodes back this record.
        let has_parted = has_only_witness_besides(marks, node)
            && marks.stored().edition().refutes(&kept.edition)
            && (theirs.has_parted_from(&self.lineage, &cx.view.eras)
                || self
                    .given_up
                    .as_ref()
                    .is_some_and(|it| it.lacks_from(self.rewound, node, &theirs)));
        has_parted || self.rewound.is_some_and(|it| it.is_outlived_by(&theirs))
    }
}

/// What a joining worker must answer before it is admitted, if its mark leaves room for doubt.
pub fn question_for(cx: &Context, marks: &Marks, join: &Join) -> Option<Show> {
    let known = marks.stored().edition();
    let is_in_doubt = has_only_witness_besides(marks, join.worker.node)
        && join.mark.is_some_and(|mark| mark.term != known.term);
    let (cluster, ask) = (Some(cx.view.cluster), Ask::Report { known: Some(known) });
    is_in_doubt.then_some(Show { cluster, term: Term::default(), round: 0, ask })
}

fn has_only_witness_besides(marks: &Marks, node: NodeId) -> bool {
    let witnesses = &marks.stored().witnesses;
    witnesses.len() == 1 && !witnesses.contains(&node)
}
