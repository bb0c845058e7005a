//! By when every lease of an earlier leader's was asked for.
//!
//! A lease needs a majority of the witnesses to answer a question that was sent after it was asked for.
//! With its promise, a worker says how long it has had no such question, and it confirms no earlier term
//! from then on. Any two majorities share a node. So once most witnesses have said so, the old leases run
//! from the latest of those times, and the standby's wait counts towards them.
//!
//! - Any worker may confirm for its node, so a node counts only once all its workers have spoken.
//! - A suspect, or a disk that is not on record, cannot speak for the process that it may have replaced.
//! - An earlier leader may have had other witnesses. It granted nothing by them once it had stored the
//!   next group, and a majority of one of this record's groups was asked to accept a change after that.

use std::collections::BTreeMap;

use tidemark_dpr::{Incarnation, NodeId, Time};
use tidemark_proto::{Answer, Join, Term, Verdict};

use super::{Marking, Nodes};

#[derive(Default)]
pub(crate) struct Lull {
    /// By the run of each node's supervisor, when each of its workers was last asked, at the latest.
    asked_by: BTreeMap<(NodeId, Incarnation), Vec<Option<Time>>>,
}

impl Lull {
    /// `term` is the claim's, and `marking` that of the record which it claims.
    pub fn note(
        &mut self,
        now: Time,
        term: Term,
        marking: &Marking,
        join: &Join,
        verdict: &Verdict,
    ) {
        let node = join.worker.node;
        if verdict.answer != Answer::Promised
            || [verdict.term, verdict.promised] != [term; 2]
            || verdict.is_suspect
            || !marking.disks.is_on_record(node, verdict.disk.stamp)
        {
            return;
        }
        let workers = self.asked_by.entry((node, join.supervisor));
        let workers = workers.or_insert_with(|| vec![None; join.node_workers.into()]);
        let ago_ns = u64::try_from(verdict.unasked_for.as_nanos()).unwrap_or(0);
        if let Some(asked_by) = workers.get_mut(usize::from(join.worker.index)) {
            asked_by.get_or_insert(Time(now.0.saturating_sub(ago_ns)));
        }
    }

    /// `None` unless most witnesses of each group have spoken.
    pub fn since(&self, marking: &Marking) -> Option<Time> {
        let mut nodes = BTreeMap::<NodeId, Option<Time>>::new();
        for (&(node, _), workers) in &self.asked_by {
            let latest = nodes.entry(node).or_insert(Some(Time::default()));
            *latest = workers.iter().fold(*latest, |a, b| a.zip(*b).map(|(a, b)| a.max(b)));
        }
        nodes.retain(|_, latest| latest.is_some());
        let has_spoken = |group: &Nodes| {
            2 * group.iter().filter(|it| nodes.contains_key(it)).count() > group.len()
        };
        marking.groups().all(has_spoken).then(|| nodes.values().flatten().copied().max())?
    }
}
