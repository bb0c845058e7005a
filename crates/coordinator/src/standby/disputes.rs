//! A standby's side of a [dispute](crate::disputes): it gathers what the disks show, judges the record
//! that it would claim, and has the store note the outcome.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{Announced, DiskState, Revision, Risk, WorkerId};

use crate::disputes::{Disputes, describe};
use crate::record::{Record, is_noted_ahead, may_trail, write_disputes};
use crate::{Contents, Swap};

/// A store that is only old is usually written again by then, and needs no note.
const NOTE_AFTER: Duration = Duration::from_secs(1);
/// An operator's order ends with the command that repeats it.
const ORDER_LASTS: Duration = Duration::from_secs(1);

/// Why a record may not be claimed, for an operator.
pub(super) enum Objection {
    /// A newer record may have the commit that it lacks.
    Behind(String),
    /// It outranks the record that made that commit, so there are two histories.
    Parted(String),
}

#[derive(Default)]
pub(super) struct Judge {
    /// What each worker last found on its disk.
    disks: BTreeMap<WorkerId, DiskState>,
    /// As the store last had them.
    pub stored: Disputes,
    /// Since when the store has lacked a note.
    unnoted_since: Option<Time>,
    /// When an operator last gave up what the store lacks.
    accepted_at: Option<Time>,
    /// The swap that brings the store's note up to date.
    pub swap: Option<Swap>,
}

impl Judge {
    pub fn note(&mut self, worker: WorkerId, disk: DiskState) {
        self.disks.insert(worker, disk);
    }

    /// A node may come back with another disk, and only so many `workers`.
    pub fn forget_beyond(&mut self, node: NodeId, workers: u16) {
        self.disks.retain(|worker, _| worker.node != node || worker.index < workers);
    }

    pub fn accept_loss(&mut self, now: Time) {
        self.accepted_at = Some(now);
    }

    /// Whether the disk's record is of a history that an operator gave up. It then counts as none.
    pub fn is_given_up(&self, disk: &DiskState) -> bool {
        disk.announced.is_some_and(|it| self.stored.is_given_up(&it))
    }

    /// Whether the disk shows a commit that keeps `record` from being claimed.
    pub fn objects(&self, disk: &DiskState, record: &Record) -> bool {
        !self.is_given_up(disk) && disk.announced.is_some_and(|it| record.lacks(&it))
    }

    /// Judges the `newest` record, which was read from `source`. The store has `contents`, which hold the
    /// record `found` unless they are empty.
    pub fn judge(
        &mut self,
        now: Time,
        (found, contents): (Option<&Record>, &Contents),
        (newest, source): (&Record, &Contents),
    ) -> Option<Objection> {
        let is_trailed = may_trail(contents, newest.marking.edition());
        let own = found.filter(|_| !is_trailed).unwrap_or(newest);
        let mut disputes = self.stored.clone();
        disputes.open = self.commits_beyond(own);

        let of_store =
            own.marking.announced.filter(|it| newest.lacks(it) || newest.is_outlived_by(it));
        let lacked = || disputes.open.values().filter(|it| newest.lacks(it)).chain(&of_store);
        let has_parted = lacked().any(|it| !it.edition.refutes(&newest.marking.edition()));
        let may_give_up = lacked().next().is_some()
            && !disputes.open.is_empty()
            && (has_parted || disputes == self.stored);
        let objection = lacked().next().map(|_| {
            let words = explain(own, &disputes.open, has_parted, may_give_up);
            if has_parted { Objection::Parted(words) } else { Objection::Behind(words) }
        });
        if has_parted {
            reached("coordinator: finds commits that its history lacks");
        } else {
            // A commit goes to the witnesses and the store at once, and the store knows how far they are.
            disputes.open.retain(|_, it| !is_noted_ahead(contents, it.edition));
        }

        let is_accepted = may_give_up && self.accepted_at.is_some_and(|at| now - at < ORDER_LASTS);
        if is_accepted {
            reached("coordinator: an operator gives up another history");
            let ids: Vec<_> = disputes.open.keys().map(|node| node.0).collect();
            tracing::warn!("an operator has given up the commits that only nodes {ids:?} have");
            disputes.give_up(&own.view);
        }
        let since = *self.unnoted_since.get_or_insert(now);
        if disputes == self.stored {
            self.unnoted_since = None;
        } else if is_accepted
            || ((has_parted || (found.is_some() && now - since > NOTE_AFTER))
                && !planted("a dispute is kept only in memory"))
        {
            let mut swap = contents.swap_to(if found.is_some() { contents } else { source });
            swap.next = Revision(swap.next.0 + 1);
            write_disputes(&mut swap, &disputes);
            self.swap = Some(swap);
        }
        objection
    }

    /// The latest commit that each node has shown, now or earlier, of those that `own` lacks.
    fn commits_beyond(&self, own: &Record) -> BTreeMap<NodeId, Announced> {
        let mut open = self.stored.open.clone();
        open.retain(|&node, commit| own.lacks(commit) && !self.has_own_disk_back(node, own));
        for (worker, disk) in self.disks.iter().filter(|(_, it)| self.objects(it, own)) {
            let both = disk.announced.into_iter().chain(open.remove(&worker.node));
            open.extend(both.max_by_key(|it| it.point.progress).map(|it| (worker.node, it)));
        }
        open
    }

    /// Whether the node has since been started on the disk that `own` names, and that is of its history.
    fn has_own_disk_back(&self, node: NodeId, own: &Record) -> bool {
        let named = own.marking.disks.stamps.get(&node);
        let is_own = |disk: &DiskState| {
            disk.needs_count
                && disk.stamp.zip(named).is_some_and(|(it, &named)| it.continues(named))
                && disk.announced.is_some_and(|it| !own.lacks(&it))
        };
        let mut disks = self.disks.iter().filter(|(worker, _)| worker.node == node).peekable();
        disks.peek().is_some() && disks.all(|(_, disk)| is_own(disk))
    }
}

/// What each side has, and how to choose. `own` is the store's side.
fn explain(
    own: &Record,
    open: &BTreeMap<NodeId, Announced>,
    has_parted: bool,
    may_give_up: bool,
) -> String {
    let stored = own.marking.announced.as_ref().map_or("its start".to_owned(), describe);
    let Some((node, latest)) = open.iter().max_by_key(|(_, it)| it.point.progress) else {
        return format!(
            "the nodes have the record of another history than the coordinator's store, as when they \
             have been started from a snapshot. The store has commits up to {stored}, which they lack. \
             Nothing is served or overwritten until you stop every node and choose. To keep those \
             commits, put the newest disks back. To give them up, run `tidemark rewind --from DIR` \
             with a node's data directory"
        );
    };
    let ids: Vec<_> = open.keys().map(NodeId::to_string).collect();
    let subject = match &ids[..] {
        [others @ .., last] if !others.is_empty() => {
            format!("nodes {} and {last} have", others.join(", "))
        }
        _ => format!("node {node} has"),
    };
    let what = if has_parted { "the record of another history" } else { "a later record" };
    let sides = format!(
        "{subject} {what} than the coordinator's store. Node {node} has shown commits up to {}, which \
         the store lacks. The store's own go up to {stored}",
        describe(latest)
    );
    if !may_give_up {
        return sides;
    }
    format!(
        "{sides}. Nothing is served or overwritten until you choose. To keep node {node}'s commits, \
         start every node and the store from the disks that belong with it. If those are gone, stop \
         every node and run `tidemark rewind --from DIR`, where DIR has node {node}'s files \
         `record.*`. {}",
        Risk::LostCommits.advice()
    )
}
