//! Evidence of later commits is never destroyed.
//!
//! The [witnesses](crate::witnesses) keep every commit while one disk fails at a time. If more go back
//! together, an old record may be claimed. Each record therefore names the last commit that its writer
//! knew to be [`Announced`], and each node shows its own as it joins. If the record that is led or
//! claimed lacks that commit, there is a *dispute*:
//!
//! - The node is not admitted, so its record and logs stay as they are. A leader has every node note the
//!   commit, and steps down.
//! - No record is claimed that lacks a commit which the store or a node shows.
//! - Every commit that is shown, on either side, is noted on every node. A note only grows, and each of
//!   its commits counts as if its disk were still there.
//!
//! So evidence that goes missing ends nothing. A dispute ends only with a record that has every noted commit
//! but those which an operator has given up, by name or by a [rewind](crate::rewind). That choice is part
//! of the record, so no note need be erased. `models/two_histories.py` checks this rule.
//!
//! A change that was written and never announced is no evidence, since a leader's death may leave one on
//! any disk.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use tidemark_dpr::NodeId;
use tidemark_dpr::probe::planted;
use tidemark_proto::{Announced, EraId, Holder, Point, View};

use crate::Contents;
use crate::record::{Record, commit_ahead};
use crate::rewind::Rewound;

/// A disk of a history that was given up before so many others is asked about again.
const MAX_GIVEN_UP: usize = 256;

/// The part of the record that deals with other histories.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Disputes {
    /// The commits that nodes have shown, and that the store's record lacks. A claim leaves none.
    pub open: BTreeMap<NodeId, Announced>,
    /// An operator has given up each of these eras from that point on.
    given_up: Vec<Point>,
}

impl Disputes {
    pub fn is_given_up(&self, commit: &Announced) -> bool {
        let Point { era, progress } = commit.point;
        self.given_up.iter().any(|from| from.era == era && from.progress <= progress)
    }

    pub fn gives_up_more_than(&self, other: &Disputes) -> bool {
        self.given_up.iter().any(|from| !other.given_up.contains(from))
    }

    /// Gives up these commits, and all else of their eras that `view` lacks.
    pub fn give_up(&mut self, commits: impl Iterator<Item = Announced>, view: &View) {
        for commit @ Announced { point, .. } in commits {
            self.open.retain(|_, it| *it != commit);
            let kept = view.eras.end_of(point.era, &view.frontier);
            self.add(Point { progress: kept.map_or(0, |it| it.progress + 1), ..point });
        }
    }

    /// Those of the other histories, whether or not they have been given up.
    pub fn eras(&self) -> impl Iterator<Item = EraId> {
        self.open.values().map(|it| &it.point).chain(&self.given_up).map(|it| it.era)
    }

    /// For a claim, with what it `found` in the store.
    pub fn settle(&mut self, found: &Disputes) {
        self.open.clear();
        found.given_up.iter().for_each(|&from| self.add(from));
    }

    fn add(&mut self, from: Point) {
        if !self.given_up.contains(&from) {
            self.given_up.push(from);
            self.given_up.drain(..self.given_up.len().saturating_sub(MAX_GIVEN_UP));
        }
    }
}

/// Whether the history that has led to `view` lacks `commit`. Another cluster's does not count, nor does
/// one that this history's own [rewinds](crate::rewind) gave up.
///
/// A copy at other addresses is judged like any other history, since it may be the original's
/// replacement. The nodes of one that runs beside the original are turned away before they are judged.
pub(super) fn lacks(view: &View, rewound: Option<&Rewound>, commit: &Announced) -> bool {
    commit.edition.mark.cluster == view.cluster
        && (view.eras.lack(commit.point) || commit.point.progress > view.point().progress)
        && !rewound.is_some_and(|it| it.gave_up(commit))
        && !planted("later commits are no evidence")
}

/// The commits that a store shows: the last in its `record`, any that it left to the witnesses, and any that it has
/// noted for a node. None is among them that an operator has given up.
pub(super) fn shown_by(record: &Record, contents: &Contents) -> Vec<(Holder, Announced)> {
    let ahead = commit_ahead(contents).filter(|_| !planted("the store's note is no evidence"));
    let own = record
        .marking
        .announced
        .into_iter()
        .chain(ahead.filter(|it| !record.disputes.is_given_up(it)));
    let of_nodes = record.disputes.open.iter().map(|(&node, &it)| (Holder::Node(node), it));
    own.map(|it| (Holder::Store, it)).chain(of_nodes).collect()
}

/// They are, unless the simulator has planted a bug.
pub(super) fn are_noted_on_nodes() -> bool {
    !(planted("a dispute is kept only in the store") || planted("a dispute is kept only in memory"))
}

/// For an operator.
pub(super) fn describe(commit: &Announced) -> String {
    let mark = commit.edition.mark;
    let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(mark.at.0));
    format!("version {} (change {}, made at {time})", mark.highest, mark.count)
}

#[cfg(test)]
mod tests {
    use tidemark_dpr::{ShardId, WallTime};
    use tidemark_proto::Change;

    use super::*;
    use crate::record::{self, Deltas, Record};
    use crate::standby::tests::{config, gone_on, kept};
    use crate::{Contents, CoordinatorStore, Rewind, StoreRequest};

    /// The command runs at that time, and reads the `disks` that have those records.
    fn rewound(mut store: Contents, at: u8, disks: &[&Contents]) -> Contents {
        let mut rewind = Rewind::of(store.clone()).unwrap();
        disks.iter().for_each(|&it| rewind.note_record(&kept(it.clone())));
        let swap = rewind.into_swap(None, &[NodeId(0)], &[], WallTime(at.into()), [at; 32]);
        store.call(StoreRequest::Swap(swap));
        store
    }

    fn copied(mut store: Contents) -> Contents {
        let mut record = Record::decode(&store).unwrap();
        record.lineage.copied_by = Some(config().process_id());
        record.view.revision.0 += 1;
        store.call(StoreRequest::Swap(record.replace(&store)));
        store
    }

    /// Whether `own` lacks the last commit of `other`.
    fn lacks_last(own: &Contents, other: &Contents) -> bool {
        let Record { view, marking, lineage, .. } = Record::decode(other).unwrap();
        let commit =
            Announced { point: view.point(), edition: marking.edition(), lineage: lineage.id() };
        Record::decode(own).unwrap().lacks(&commit)
    }

    /// Whether `own` lacks what `other` goes on to commit at that time.
    fn is_disputed(own: &Contents, other: &Contents, at: u64) -> bool {
        lacks_last(own, &gone_on(&config(), other.clone(), at))
    }

    /// The store after its leader, of 0.2.0, has made so many more commits.
    fn committed_by_0_2_0(mut store: Contents, commits: u64) -> Contents {
        let Record { mut view, mut marking, positions, leader, .. } =
            Record::decode(&store).unwrap();
        let mut deltas = Deltas::new(&view, &positions);
        for _ in 0..commits {
            view.frontier.cut[ShardId(0)].0 += 1;
            marking.mark.count += 1;
            let (mut swap, changes) =
                (store.swap_to(&store), [Change::Cut(view.frontier.cut.clone())]);
            record::write(&mut swap, &mut deltas, (&view, &positions), leader, &marking, &changes);
            store.call(StoreRequest::Swap(swap));
        }
        store.entries.get_mut("head").unwrap()[0] = 6;
        store
    }

    /// What a node with this record shows as it joins.
    fn shown(store: &Contents) -> Announced {
        let shown = kept(store.clone()).announced();
        assert_eq!(shown, Record::decode(store).unwrap().marking.announced);
        shown.unwrap()
    }

    #[test]
    fn a_disk_of_0_2_0_is_evidence_of_its_last_commit_however_many_changes_the_others_made() {
        let mut config = config();
        config.settings.shards = 16;
        let first = gone_on(&config, Contents::default(), 1);
        let snapshot = committed_by_0_2_0(first.clone(), 2);
        let restarted = committed_by_0_2_0(gone_on(&config, first.clone(), 2), 0);
        config.entropy = [2; 32];
        let ran = committed_by_0_2_0(gone_on(&config, snapshot.clone(), 50), 20);
        for own in [gone_on(&config, snapshot.clone(), 50), snapshot, ran] {
            let own = Record::decode(&own).unwrap();
            for commits in 0..12 {
                let commit = shown(&committed_by_0_2_0(first.clone(), commits));
                assert_eq!(own.lacks(&commit), commits > 2, "{commits}");
            }
            assert!(own.lacks(&shown(&restarted)));
        }
    }

    #[test]
    fn a_copy_and_its_original_lack_each_others_commits_whatever_the_clocks_say() {
        let first = gone_on(&config(), Contents::default(), 1);
        for original in [first.clone(), rewound(first, 30, &[])] {
            let copy = copied(original.clone());
            assert!(is_disputed(&copy, &original, 20));
            assert!(is_disputed(&original, &copy, 20));
        }
    }

    #[test]
    fn a_rewind_gives_up_what_it_could_read_and_no_more_whatever_the_clocks_say() {
        let snapshot = gone_on(&config(), Contents::default(), 1);
        let lost = gone_on(&config(), snapshot.clone(), 20);
        for at in [10, 30] {
            let [blind, seeing] = [&[][..], &[&lost]].map(|it| rewound(snapshot.clone(), at, it));
            assert!(!lacks_last(&blind, &snapshot));
            assert!(lacks_last(&blind, &lost));
            assert!(!lacks_last(&seeing, &lost));
            assert!(is_disputed(&seeing, &lost, 21));
            assert!(is_disputed(&snapshot, &seeing, 20));
            // A later rewind gives up all that the first did, but not what followed the first.
            let again = rewound(seeing.clone(), at + 1, &[]);
            assert!(!lacks_last(&again, &lost));
            assert!(is_disputed(&again, &seeing, 20));
            assert!(is_disputed(&seeing, &again, 40));
        }
    }

    #[test]
    fn an_earlier_releases_rewind_gave_up_the_eras_that_its_first_claim_noted() {
        let snapshot = gone_on(&config(), Contents::default(), 1);
        let lost = gone_on(&config(), snapshot.clone(), 20);
        let mut store = rewound(snapshot, 30, &[]);
        store.entries.remove("rewound-eras").unwrap();
        assert!(lacks_last(&store, &lost));
        let Record { lineage, view, .. } = Record::decode(&lost).unwrap();
        let noted = postcard::to_stdvec(&(vec![NodeId(0)], lineage, view.eras)).unwrap();
        store.entries.insert("given-up".to_owned(), noted);
        for store in [gone_on(&config(), store.clone(), 40), store] {
            assert!(!lacks_last(&store, &lost));
            assert!(is_disputed(&store, &lost, 21));
        }
    }
}
