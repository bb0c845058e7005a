//! A standby's side of a [dispute](crate::disputes): it gathers what the disks show, judges the record
//! that it would claim, and has the store note the outcome.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{Announced, DiskState, Dispute, Holder, Point, Revision, Risk, WorkerId};

use super::notes::Notes;
use crate::disputes::{Disputes, describe, shown_by};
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
    /// Whether the store is only the one [in memory](crate::fallback).
    pub is_without_store: bool,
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

    pub fn has_shown_a_commit(&self, node: NodeId) -> bool {
        self.on_disks().any(|(holder, _)| holder == Holder::Node(node))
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
        let of_former_store = self.of_former_store(newest);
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

        let is_trailed = may_trail(contents, newest.marking.edition(), newest.marking.announced);
        let own = found.filter(|_| !is_trailed).unwrap_or(newest);
        let mut disputes = self.stored.clone();
        disputes.open = self.commits_beyond(own);

        let of_nodes = disputes.open.iter().map(|(&node, &it)| (Holder::Node(node), it));
        let mut open: Vec<_> = self.noted_beyond(own).chain(of_nodes).collect();
        open.sort_by_key(|(holder, it)| (*holder, it.edition.age_order()));
        open.dedup();

        // One that it left to the witnesses may only be on its way, unless a record outranks it.
        let mut in_store = found.map(|it| shown_by(it, contents)).unwrap_or_default();
        in_store.retain(|(holder, _)| *holder == Holder::Store);
        let outranked = in_store
            .iter()
            .map(|&(_, it)| it)
            .filter(|it| !it.edition.refutes(&newest.marking.edition()));
        let of_store =
            own.marking.announced.into_iter().chain(outranked).find(|it| newest.lacks(it));
        let lacked =
            || open.iter().map(|(_, it)| it).filter(|it| newest.lacks(it)).chain(&of_store);
        let has_parted = lacked().any(|it| !it.edition.refutes(&newest.marking.edition()));
        let kept =
            if of_store.is_some() || planted("both sides are given up") { own } else { newest };
        // Its commits cannot be given up behind its back, since it would return with them.
        let of_absent_store = self.of_former_store(kept).filter(|_| self.is_without_store);
        let may_give_up = lacked().next().is_some()
            && !open.is_empty()
            && of_absent_store.is_none()
            && (has_parted || disputes == self.stored);
        let mut others = other_side(&open, newest, of_store.is_some());
        let words = self.explain(kept, &others, has_parted, may_give_up);
        self.offer = may_give_up.then(|| Dispute {
            words: words.clone(),
            commits: others.iter().map(|(_, it)| it.point).collect(),
        });
        let objection = match of_absent_store {
            Some(commit) => Some(Objection::Parted(explain_absent_store(&commit))),
            None if has_parted => Some(Objection::Parted(words)),
            None => lacked().next().map(|_| Objection::Behind(words)),
        };
        if has_parted || may_give_up || of_absent_store.is_some() {
            let in_store = in_store.into_iter().filter(|_| !self.is_without_store);
            let shown: Vec<_> = self.on_disks().chain(in_store).chain(open.clone()).collect();
            self.notes.spread(own.view.cluster, shown.into_iter());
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
            match &nodes_among(&others)[..] {
                [] => tracing::warn!("an operator has given up the commits of an earlier store"),
                ids => tracing::warn!(
                    "an operator has given up the commits that only nodes {ids:?} have"
                ),
            }
            disputes.give_up(others.iter().map(|&(_, commit)| commit), &kept.view);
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
        open.retain(|_, commit| self.is_open(commit, own));
        for (worker, disk) in self.disks.iter().filter(|(_, it)| self.objects(it, own)) {
            let both = disk.announced.into_iter().chain(open.remove(&worker.node));
            open.extend(both.max_by_key(|it| it.point.progress).map(|it| (worker.node, it)));
        }
        open
    }

    fn on_disks(&self) -> impl Iterator<Item = (Holder, Announced)> {
        self.disks.iter().filter_map(|(it, disk)| Some((Holder::Node(it.node), disk.announced?)))
    }

    /// The noted commits that `record` lacks, whatever their holders have now.
    fn noted_beyond(&self, record: &Record) -> impl Iterator<Item = (Holder, Announced)> {
        let is_void = |holder| match holder {
            Holder::Store => planted("a store that is replaced gives its commits up"),
            Holder::Node(node) => {
                planted("a disk that is replaced gives its commits up")
                    && self.disks.keys().any(|it| it.node == node)
            }
        };
        self.notes
            .commits()
            .filter(move |(holder, it)| self.is_open(it, record) && !is_void(*holder))
    }

    /// A commit that the store once showed, and that `record` lacks.
    fn of_former_store(&self, record: &Record) -> Option<Announced> {
        self.noted_beyond(record).find(|(holder, _)| *holder == Holder::Store).map(|(_, it)| it)
    }

    /// What each side has, and how to choose. `own` is the store's side.
    fn explain(
        &self,
        own: &Record,
        open: &[(Holder, Announced)],
        has_parted: bool,
        may_give_up: bool,
    ) -> String {
        let stored = own.marking.announced.as_ref().map_or("its start".to_owned(), describe);
        let rank =
            |(holder, it): &&(Holder, Announced)| (*holder != Holder::Store, it.point.progress);
        let Some(&(holder, latest)) = open.iter().max_by_key(rank) else {
            return format!(
                "the nodes have the record of another history than the coordinator's store, as when they \
                 have been started from a snapshot. The store has commits up to {stored}, which they lack. \
                 Nothing is served or overwritten until you stop every node and choose. To keep those \
                 commits, put the newest disks back. To give them up, run `tidemark rewind --from DIR` \
                 with a node's data directory"
            );
        };
        // A node that has since been given a disk of the store's side is named only if no other is left.
        let mut against = open.to_vec();
        against
            .retain(|(holder, _)| !self.on_disks().any(|it| it.0 == *holder && !own.lacks(&it.1)));
        let subject = name_all(if nodes_among(&against).is_empty() { open } else { &against });
        let holder = name(holder);
        let verb = if subject.starts_with("nodes") { "have" } else { "has" };
        let what = if has_parted { "the record of another history" } else { "a later record" };
        let sides = format!(
            "{subject} {verb} {what} than the coordinator's store. {}{} has shown commits up to {}, which \
             the store lacks. The store's own go up to {stored}",
            holder[..1].to_uppercase(),
            &holder[1..],
            describe(&latest)
        );
        if !may_give_up {
            return sides;
        }
        let is_shown = self.on_disks().any(|(_, it)| own.lacks(&it));
        let gone =
            if is_shown { "" } else { " No disk in use has them now, but that is no choice." };
        format!(
            "{sides}.{gone} Nothing is served or overwritten until you choose. To keep {holder}'s commits, \
             start every node and the store from the disks that belong with it. If those are gone, stop \
             every node and run `tidemark rewind --from DIR`, where DIR has that history's files \
             `record.*`. {}",
            Risk::LostCommits.advice()
        )
    }

    fn is_open(&self, commit: &Announced, record: &Record) -> bool {
        record.lacks(commit) && !self.stored.is_given_up(commit)
    }
}

/// Those of the `open` commits that an operator would give up to keep the store's history. The store may
/// only be old, so the rest may continue it. They are judged again once these are gone.
fn other_side(
    open: &[(Holder, Announced)],
    newest: &Record,
    is_newest_other: bool,
) -> Vec<(Holder, Announced)> {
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

fn name(holder: Holder) -> String {
    match holder {
        Holder::Store => "an earlier store".to_owned(),
        Holder::Node(node) => format!("node {node}"),
    }
}

fn nodes_among(commits: &[(Holder, Announced)]) -> Vec<u16> {
    let id = |(holder, _): &(Holder, Announced)| match holder {
        Holder::Store => None,
        Holder::Node(node) => Some(node.0),
    };
    let mut ids: Vec<_> = commits.iter().filter_map(id).collect();
    ids.dedup();
    ids
}

/// The nodes among the holders of these `commits`, or else the store.
fn name_all(commits: &[(Holder, Announced)]) -> String {
    let ids: Vec<_> = nodes_among(commits).iter().map(u16::to_string).collect();
    match &ids[..] {
        [] => name(Holder::Store),
        [id] => format!("node {id}"),
        [others @ .., last] => format!("nodes {} and {last}", others.join(", ")),
    }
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
