//! Finding out, once it leads, that another history has commits which this leader's record lacks.
//!
//! A claim asks only the record's own witnesses. If the store is from a history that was given up,
//! those may be no more than the disk that came with it. The other nodes join afterwards, and would
//! cut their logs back to this record, so each is judged before it is admitted.

use tidemark_dpr::NodeId;
use tidemark_proto::{Announced, Answer, Ask, Join, Show, Term, Verdict};

use super::context::Context;
use super::marks::Marks;
use crate::disputes::{self, Disputes};
use crate::record::{Lineage, Record};
use crate::rewind::Rewound;

/// Where this leader's record comes from. The fields are those of [`Record`].
pub(super) struct History {
    pub lineage: Lineage,
    pub rewound: Option<Rewound>,
    pub disputes: Disputes,
}

impl History {
    /// Whether this history lacks a commit that a node's disk or note shows.
    pub fn lacks(&self, cx: &Context, marks: &Marks, commit: &Announced) -> bool {
        commit.edition.term != marks.stored().term
            && disputes::lacks(&cx.view, self.rewound.as_ref(), commit)
            && !self.disputes.is_given_up(commit)
    }

    /// Whether the joining node's mark shows that it went on after the last rewind, and without it.
    pub fn is_contested_by_mark(&self, join: &Join) -> bool {
        let mark = join.mark.filter(|_| join.disk.state.announced.is_none());
        self.rewound
            .as_ref()
            .zip(mark)
            .is_some_and(|(rewound, it)| rewound.is_outlived_at(&it.mark))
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
            && theirs.has_parted_from(&self.lineage, &cx.view.eras);
        has_parted || self.rewound.as_ref().is_some_and(|it| it.is_outlived_by(&theirs))
    }
}

/// What a joining worker must answer before it is admitted, if it has a note of a dispute, or its mark
/// leaves room for doubt.
pub fn question_for(cx: &Context, marks: &Marks, join: &Join) -> Option<Show> {
    let known = marks.stored().edition();
    let is_in_doubt = has_only_witness_besides(marks, join.worker.node)
        && join.mark.is_some_and(|mark| mark.term != known.term);
    let (cluster, ask) = (Some(cx.view.cluster), Ask::Report { known: Some(known) });
    (is_in_doubt || join.disk.state.has_note).then_some(Show {
        cluster,
        term: Term::default(),
        round: 0,
        ask,
    })
}

fn has_only_witness_besides(marks: &Marks, node: NodeId) -> bool {
    let witnesses = &marks.stored().witnesses;
    witnesses.len() == 1 && !witnesses.contains(&node)
}
