//! What a coordinator and its witnesses say to each other, so that the record never goes back.

use std::cmp::Reverse;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_dpr::probe::planted;
use tidemark_dpr::{ClusterId, Incarnation, NodeId, Version, WallTime};
use xxhash_rust::xxh3::xxh3_64;

use crate::{DiskState, Point, Revision, Stamp, old_record};

/// Names one change to the coordinator's record. A claim keeps the mark, and changes the term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub cluster: ClusterId,
    /// How many changes the record has had. It is 0 in a new record, and in one that was written
    /// before there were marks.
    pub count: u64,
    /// Random, so that two histories of the same length differ.
    pub id: u64,
    /// The highest committed version. It is all that orders the records whose count is 0.
    pub highest: Version,
    /// When the change was made. Operators see it, and it dates a record against a rewind.
    pub at: WallTime,
}

impl Mark {
    /// Sorts the marks of one cluster from oldest to newest.
    pub fn age_order(&self) -> (u64, Version) {
        (self.count, self.highest)
    }

    /// Whether this mark names a change that a record with the mark `stored` lacks.
    pub fn refutes(&self, stored: &Mark) -> bool {
        self.cluster == stored.cluster
            && (self.age_order() > stored.age_order()
                || (self.count == stored.count && self.id != stored.id))
    }
}

/// Names one attempt to lead. It is zero in a record that was written before there were terms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Term {
    pub number: u64,
    /// Random, since two coordinators may take the same number.
    pub id: u64,
}

/// Names one state of the record: the term of the coordinator that wrote it, and its last change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edition {
    pub term: Term,
    pub mark: Mark,
}

impl Edition {
    /// Sorts the editions of one cluster from oldest to newest.
    pub fn age_order(&self) -> (Term, (u64, Version)) {
        (self.term, self.mark.age_order())
    }

    /// Whether this edition may have an announced change that `other` lacks.
    pub fn refutes(&self, other: &Edition) -> bool {
        self.mark.cluster == other.mark.cluster
            && !planted("trust any store")
            && (self.age_order() > other.age_order()
                || (self.term == other.term && self.mark.refutes(&other.mark)))
    }
}

/// The last commit or rollback that a record's writer knew to be announced. Every later record of the
/// same history has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announced {
    pub point: Point,
    /// Of an announced record that has it.
    pub edition: Edition,
    /// It changes when the cluster is rewound.
    pub lineage: u64,
}

impl Announced {
    /// Its name among a record's entries. One of format 6 or earlier lacks it.
    pub const ENTRY: &str = "announced";
    /// In a record of this format, the last commit stands in for it.
    pub const INFERRED_IN_FORMAT: u32 = 6;

    /// Names the rewinds that a history has had.
    pub fn lineage_of(rewinds: &[u64]) -> u64 {
        xxh3_64(&postcard::to_allocvec(&(rewinds, None::<()>)).expect("numbers can be encoded"))
    }
}

/// The commits that were shown while a cluster was stopped over two histories. Every node keeps a copy,
/// which only grows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DisputeNote {
    /// The latest of each era that each holder showed, in order.
    commits: Vec<(Holder, Announced)>,
}

/// Where a commit was found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Holder {
    Store,
    Node(NodeId),
}

impl DisputeNote {
    pub fn commits(&self) -> impl Iterator<Item = (Holder, Announced)> {
        self.commits.iter().copied()
    }

    /// A history that has a commit has the earlier ones of its era, so only the latest is kept.
    pub fn add(&mut self, commits: impl IntoIterator<Item = (Holder, Announced)>) {
        self.commits.extend(commits);
        self.commits.sort_by_key(|(holder, it)| {
            (*holder, it.point.era, Reverse((it.point.progress, it.edition.age_order())))
        });
        self.commits.dedup_by_key(|(holder, it)| (*holder, it.point.era));
    }

    /// Whether `other` would add nothing to it.
    pub fn includes(&self, other: &DisputeNote) -> bool {
        let mut both = self.clone();
        both.add(other.commits());
        both == *self
    }
}

/// A whole record, as a witness keeps it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    /// The store's entries. They come first, with those that change most often last, so that one
    /// edition's encoding begins with most of the one before.
    pub entries: Vec<(String, Bytes)>,
    pub edition: Edition,
    pub revision: Revision,
}

impl Kept {
    pub fn announced(&self) -> Option<Announced> {
        match self.entry(Announced::ENTRY) {
            Some(bytes) => postcard::from_bytes(bytes).ok(),
            None => old_record::last_commit(self),
        }
    }

    pub(crate) fn entry(&self, name: &str) -> Option<&Bytes> {
        self.entries.iter().rfind(|it| it.0 == name).map(|(_, bytes)| bytes)
    }
}

/// A stretch of time in which a worker's disk cannot have gone back. It ends with the process, or
/// when the worker finds that its files have been lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub incarnation: Incarnation,
    pub losses: u32,
}

/// A coordinator's question to a witness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Show {
    /// Unknown to a coordinator whose store is empty.
    pub cluster: Option<ClusterId>,
    pub term: Term,
    /// It never goes down, so an answer shows after which of the coordinator's steps it was given.
    pub round: u64,
    pub ask: Ask,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ask {
    /// What have you promised?
    Confirm,
    /// The same, and which record do you hold? Send it if it is newer than `known`, or of another term.
    Report { known: Option<Edition> },
    /// Refuse every lower term from now on.
    Promise,
    /// Keep this record. It begins with the `same` first entries as the last one on this link, and a
    /// later entry with no value is as it was there too.
    Accept {
        same: usize,
        entries: Vec<(String, Option<Bytes>)>,
        mark: Mark,
        revision: Revision,
        /// A suspect run accepts only a record that names it here.
        cleared: Option<Run>,
    },
    /// Give the disk the stamp `to`, if it has that or `from`. `highest` is the highest committed version.
    Stamp { from: Option<Stamp>, to: Stamp, highest: Version },
    /// Keep this in place of any earlier note, and give it with every report.
    NoteDispute(Box<DisputeNote>),
}

impl Ask {
    /// Whether the answer may have to wait for a sync.
    pub fn writes(&self) -> bool {
        !matches!(self, Ask::Confirm | Ask::Report { .. })
    }
}

/// A witness's answer to a [`Show`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// These three are the question's.
    pub term: Term,
    pub round: u64,
    pub writes: bool,
    pub run: Run,
    /// Whether this run has yet to accept a record, so that its disk may have gone back.
    pub is_suspect: bool,
    /// The highest term that its node has promised.
    pub promised: Term,
    pub disk: DiskState,
    /// For at least this long, no coordinator has asked this process to confirm a term or accept a record.
    pub unasked_for: Duration,
    pub answer: Answer,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Confirmed,
    /// `held` is the newest edition that the node knows itself to have accepted. Its files may be
    /// too damaged to give that record.
    Report {
        held: Option<Edition>,
        record: Option<Box<Kept>>,
        /// The highest mark from before there were terms that has come to its disk since its newest
        /// record. If it has no record, any such mark counts.
        later_bare: Option<Mark>,
        dispute: Option<Box<DisputeNote>>,
    },
    Promised,
    /// It has synced the record with this count.
    Accepted(u64),
    /// It has synced this stamp.
    Stamped(Stamp),
    /// It has promised a higher term, is suspect, or has another stamp.
    Refused,
    /// Its disk gave this error.
    Failed(String),
    /// It has synced the note of a dispute.
    Noted,
}

impl Verdict {
    /// From a stand-in for a witness, which keeps nothing and agrees to everything.
    pub fn agreeing(
        &Show { term, round, ref ask, .. }: &Show,
        incarnation: Incarnation,
    ) -> Verdict {
        let answer = match ask {
            Ask::Confirm => Answer::Confirmed,
            Ask::Report { known } => {
                Answer::Report { held: *known, record: None, later_bare: None, dispute: None }
            }
            Ask::Promise => Answer::Promised,
            Ask::Accept { mark, .. } => Answer::Accepted(mark.count),
            Ask::Stamp { .. } | Ask::NoteDispute(_) => Answer::Refused,
        };
        let run = Run { incarnation, losses: 0 };
        Verdict {
            term,
            round,
            writes: ask.writes(),
            run,
            is_suspect: false,
            promised: term,
            disk: DiskState::default(),
            unasked_for: Duration::ZERO,
            answer,
        }
    }
}
