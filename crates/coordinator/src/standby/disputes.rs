//! A standby's side of a [dispute](crate::disputes): it gathers what the disks show, judges the record
//! that it would claim, and has the store note the outcome.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{Announced, DiskState, Dispute, Point, Revision, Risk, WorkerId};

use super::notes::{Notes, latest_of_each_era};
use crate::disputes::{Disputes, describe};
use crate::record::{Record, is_noted_ahead, may_trail, write_disputes};
use crate::{Contents, Swap};

/// A store that is only old is usually written again by then, and needs no note.
const NOTE_AFTER: Duration = Duration::from_secs(1);
/// An operator's order ends with the command that repeats it.
const ORDER_LASTS: Duration = Duration::from_secs(1);
/// The nodes that run have this long to give their records, which show who is on which side.
const RECORDS_TIMEOUT: Duration = Duration::from_secs(3);

const AWAITS_OWN_SIDE: &str = "the coordinator's store is empty, and some node has the record of \
                               another history, so it asks the other nodes for theirs";

/// Why a record may not be claimed, for an operator.
pub(super) enum Objection {
    /// A newer record may have the commit that it lacks.
    Behind(String),
    /// It outranks the record that made that commit, so there are two histories.
    Parted(String),
}

/// An order to give up the commits that an operator was shown. Once they are given up it covers nothing,
/// however late it is repeated, and to whichever coordinator.
struct Order {
    repeated_at: Time,
    commits: Vec<Point>,
}

impl Order {
    /// An era's later commits cannot be kept without its earlier ones.
    fn covers(&self, now: Time, Point { era, progress }: Point) -> bool {
        now - self.repeated_at < ORDER_LASTS
            && self.commits.iter().any(|it| it.era == era && it.progress <= progress)
    }
}

#[derive(Default)]
pub(super) struct Judge {
    /// What each worker last found on its disk.
    disks: BTreeMap<WorkerId, DiskState>,
    /// As the store last had them.
    pub stored: Disputes,
    pub notes: Notes,
    /// Since when the store has lacked a note.
    unnoted_since: Option<Time>,
    /// What an operator could give up, as last judged.
    pub offer: Option<Dispute>,
    order: Option<Order>,
    awaits_records_until: Time,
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

    pub fn accept_loss(&mut self, now: Time, commits: Vec<Point>) {
        self.order = Some(Order { repeated_at: now, commits });
    }

    /// One side has been given up, and the standby asks for the records anew. No other is, meanwhile.
    pub fn await_records(&mut self, now: Time) {
        self.awaits_records_until = now + RECORDS_TIMEOUT;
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
        let is_lacked = |it: &Announced| newest.lacks(it) || newest.is_outlived_by(it);
        let notes = self.notes.in_force(found, newest);
        let mut of_stores = notes.iter().filter_map(|it| it.of_store);
        let of_former_store = of_stores.find(|it| is_lacked(it) && !self.stored.is_given_up(it));
        // An empty store gets its own side's record, or `accept` would give up the wrong nodes.
        if let Some(commit) = of_former_store.filter(|_| found.is_none())
            && !self.commits_beyond(newest).is_empty()
        {
            self.swap = self.notes.record_with(&commit).map(|it| contents.swap_to(&it));
            if self.swap.is_some() || now - *self.unnoted_since.get_or_insert(now) < RECORDS_TIMEOUT
            {
                return Some(Objection::Parted(AWAITS_OWN_SIDE.to_owned()));
            }
        }

        let is_trailed = may_trail(contents, newest.marking.edition());
        let own = found.filter(|_| !is_trailed).unwrap_or(newest);
        let mut disputes = self.stored.clone();
        disputes.open = self.commits_beyond(own);

        // What only a note shows stays out of the store, since a newer record may yet void that note.
        let noted = notes.iter().flat_map(|it| it.of_nodes.iter().copied());
        let noted = noted.filter(|(node, commit)| self.is_still_open(*node, commit, own));
        let mut open: Vec<_> = noted.chain(disputes.open.clone()).collect();
        // A node that is off still objects, though the store that was on its side has gone.
        let shown = self.last_shown(newest);
        let mut of_absent_nodes = shown.clone();
        of_absent_nodes.retain(|(node, commit)| {
            !self.notes.is_without_store
                && open.iter().all(|(it, _)| it != node)
                && newest.lacks(commit)
                && self.is_still_open(*node, commit, own)
        });
        open.extend(&of_absent_nodes);
        open.sort_by_key(|(node, it)| (*node, it.edition.age_order()));
        open.dedup();

        let of_store = own.marking.announced.filter(is_lacked);
        let lacked =
            || open.iter().map(|(_, it)| it).filter(|it| newest.lacks(it)).chain(&of_store);
        let has_parted = lacked().any(|it| !it.edition.refutes(&newest.marking.edition()));
        let may_give_up = lacked().next().is_some()
            && !open.is_empty()
            && (has_parted || disputes == self.stored);
        let kept =
            if of_store.is_some() || planted("both sides are given up") { own } else { newest };
        let mut others = other_side(&open, newest, of_store.is_some());
        self.offer = may_give_up.then(|| Dispute {
            words: explain(kept, &others, has_parted, may_give_up),
            commits: others.iter().map(|(_, it)| it.point).collect(),
        });
        let objection = lacked().next().map(|_| {
            let words = explain(kept, &others, has_parted, may_give_up);
            if has_parted { Objection::Parted(words) } else { Objection::Behind(words) }
        });
        let of_absent_store = of_former_store.filter(|_| self.notes.is_without_store);
        let objection =
            objection.or_else(|| Some(Objection::Parted(explain_absent_store(&of_absent_store?))));
        // The notes keep their sides until such a node reports, since it may have another disk by now.
        if of_absent_nodes.is_empty() && (has_parted || may_give_up || of_absent_store.is_some()) {
            let shown = self.notes.with_stores_side(newest, shown);
            self.notes.spread(own, &open, shown, &notes);
        } else {
            self.notes.stop_spreading();
        }
        if has_parted {
            reached("coordinator: finds commits that its history lacks");
        } else {
            // A commit goes to the witnesses and the store at once, and the store knows how far they are.
            disputes.open.retain(|_, it| !is_noted_ahead(contents, it.edition));
        }

        others.retain(|(_, commit)| self.order.iter().any(|it| it.covers(now, commit.point)));
        let is_accepted = may_give_up && now >= self.awaits_records_until && !others.is_empty();
        if is_accepted {
            reached("coordinator: an operator gives up another history");
            let ids: Vec<_> = others.iter().map(|(node, _)| node.0).collect();
            tracing::warn!("an operator has given up the commits that only nodes {ids:?} have");
            disputes.give_up(&others, &kept.view);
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
        open.retain(|&node, commit| self.is_still_open(node, commit, own));
        for (worker, disk) in self.disks.iter().filter(|(_, it)| self.objects(it, own)) {
            let both = disk.announced.into_iter().chain(open.remove(&worker.node));
            open.extend(both.max_by_key(|it| it.point.progress).map(|it| (worker.node, it)));
        }
        open
    }

    /// The latest commit on each node's disk. The notes speak only for nodes that have not reported.
    fn last_shown(&self, newest: &Record) -> Vec<(NodeId, Announced)> {
        let on_disks = self.disks.iter().filter_map(|(it, disk)| Some((it.node, disk.announced?)));
        let mut shown: Vec<_> = on_disks.collect();
        shown.sort_by_key(|(node, it)| (*node, Reverse(it.point.progress)));
        shown.dedup_by_key(|(node, _)| *node);
        let noted = self.notes.shown(newest);
        shown.extend(noted.filter(|(node, _)| self.disks.keys().all(|it| it.node != *node)));
        latest_of_each_era(shown)
    }

    fn is_still_open(&self, node: NodeId, commit: &Announced, own: &Record) -> bool {
        own.lacks(commit) && !self.stored.is_given_up(commit) && !self.has_own_disk_back(node, own)
    }

    /// Whether the node has since been started on the disk that `own` names, and that is of its history.
    /// A rewind names no disks, and takes any of its cluster's that are from before it.
    fn has_own_disk_back(&self, node: NodeId, own: &Record) -> bool {
        let named = own.marking.disks.stamps.get(&node);
        let is_own = |disk: &DiskState| {
            let is_named = disk.stamp.zip(named).is_some_and(|(it, &named)| it.continues(named));
            let cluster = disk.announced.map(|it| it.edition.mark.cluster);
            disk.needs_count
                && (is_named || (own.is_just_rewound() && cluster == Some(own.view.cluster)))
                && disk.announced.is_some_and(|it| !own.lacks(&it))
        };
        let mut disks = self.disks.iter().filter(|(worker, _)| worker.node == node).peekable();
        disks.peek().is_some() && disks.all(|(_, disk)| is_own(disk))
    }
}

/// Those of the `open` commits that an operator would give up to keep the store's history. The store may
/// only be old, so the rest may continue it. They are judged again once these are gone.
fn other_side(
    open: &[(NodeId, Announced)],
    newest: &Record,
    is_newest_other: bool,
) -> Vec<(NodeId, Announced)> {
    let mut others = open.to_vec();
    others.retain(|(_, it)| newest.lacks(it) != is_newest_other);
    if others.is_empty() || planted("both sides are given up") { open.to_vec() } else { others }
}

fn explain_absent_store(commit: &Announced) -> String {
    format!(
        "the nodes have the record of another history than the store in etcd, which had commits up to \
         {} that they lack. Nothing is served or overwritten until you start etcd and choose",
        describe(commit)
    )
}

/// What each side has, and how to choose. `own` is the store's side.
fn explain(
    own: &Record,
    open: &[(NodeId, Announced)],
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
    let mut ids: Vec<_> = open.iter().map(|(node, _)| node.to_string()).collect();
    ids.dedup();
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

#[cfg(test)]
mod tests {
    use tidemark_dpr::probe;

    use super::*;
    use crate::standby::tests::{config, gone_on};
    use crate::{CoordinatorConfig, CoordinatorStore, StoreRequest};

    fn announced(contents: &Contents) -> Record {
        let mut record = Record::decode(contents).unwrap();
        let (point, edition) = (record.view.point(), record.marking.edition());
        record.marking.announced = Some(Announced { point, edition, lineage: record.lineage.id() });
        record
    }

    /// Whether an operator's order gives up node 0, which went on from the store, and node 1, which did not.
    /// So many coordinators that have no node's record hear it again afterwards.
    fn given_up(newest: usize, repeats: usize) -> [bool; 2] {
        let snapshot = gone_on(&config(), Contents::default(), 1);
        let mut store = gone_on(&config(), snapshot.clone(), 2);
        // With the same entropy, it would draw the store's era.
        let other = CoordinatorConfig { entropy: [3; 32], ..config() };
        let sides = [gone_on(&config(), store.clone(), 3), gone_on(&other, snapshot, 4)];
        let commits = sides.each_ref().map(|it| announced(it).marking.announced);
        let new_judge = |store: &Contents| {
            let mut judge = Judge { stored: announced(store).disputes, ..Judge::default() };
            for (node, announced) in (0..).map(NodeId).zip(commits) {
                let disk = DiskState { announced, ..DiskState::default() };
                judge.note(WorkerId { node, index: 0 }, disk);
            }
            judge
        };
        let (now, mut judge) = (Time::default(), new_judge(&store));
        let (found, source) = (announced(&store), &sides[newest]);
        judge.judge(now, (Some(&found), &store), (&announced(source), source));
        let shown = judge.offer.take().unwrap().commits;
        judge.accept_loss(now, shown.clone());
        judge.judge(now, (Some(&found), &store), (&announced(source), source));
        store.call(StoreRequest::Swap(judge.swap.unwrap()));
        for _ in 0..repeats {
            let (mut judge, found) = (new_judge(&store), announced(&store));
            judge.accept_loss(now, shown.clone());
            judge.judge(now, (Some(&found), &store), (&found, &store));
            assert!(judge.offer.is_some(), "another order could give up the rest");
            if let Some(swap) = judge.swap {
                store.call(StoreRequest::Swap(swap));
            }
        }
        let disputes = Record::decode(&store).unwrap().disputes;
        commits.map(|it| disputes.is_given_up(&it.unwrap()))
    }

    #[test]
    fn an_operator_does_not_give_up_what_only_continues_an_old_stores_history() {
        for newest in 0..2 {
            assert_eq!(given_up(newest, 0), [false, true]);
            let with_bug =
                probe::observe(Some("both sides are given up"), || given_up(newest, 0)).0;
            assert!(!cfg!(debug_assertions) || with_bug == [true; 2]);
        }
    }

    #[test]
    fn a_repeated_order_gives_up_only_what_the_operator_was_shown() {
        for newest in 0..2 {
            assert_eq!(given_up(newest, 2), [false, true]);
        }
    }
}
