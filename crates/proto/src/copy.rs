//! What an owner and a copy say to each other.
//!
//! They talk in **streams**. A stream opens by agreeing on a position, and then carries one
//! unbroken chain of blocks, with snapshots woven in. Anything unusual (a lost link, a failed
//! write, a rollback, a copy left behind) ends the stream and opens another, so there is one
//! recovery path and it runs all the time.

use std::slice;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_dpr::{Epoch, NodeId, Position};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Names a stream. Later streams compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamId {
    pub epoch: Epoch,
    pub number: u64,
}

/// An owner's request to one copy. Deliver a copy's jobs in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    pub stream: StreamId,
    /// Counts from 1 within the stream. `Open` and `Probe` repeat the last number used.
    pub sequence: u64,
    pub work: Work,
    /// Covers all but the payload's bytes. An ack only gives a number, so a job garbled into a
    /// different valid one would be acknowledged as the original.
    check: u64,
}

impl Job {
    pub fn new(stream: StreamId, sequence: u64, work: Work) -> Self {
        let job = Self { stream, sequence, work, check: 0 };
        Self { check: job.expected_check(), ..job }
    }

    pub fn is_garbled(&self) -> bool {
        self.check != self.expected_check()
    }

    fn expected_check(&self) -> u64 {
        let (kind, positions, hash) = match &self.work {
            Work::Open { offers, committed } => {
                (0, &offers[..], committed.offset ^ committed.checksum)
            }
            Work::Probe => (1, &[][..], 0),
            Work::Block { prev, payload } => (2, slice::from_ref(prev), payload.hash),
            Work::BeginSnapshot { begin } => (3, slice::from_ref(begin), 0),
            Work::Chunk(payload) => (4, &[][..], payload.hash),
            Work::EndSnapshot { end } => (5, slice::from_ref(end), 0),
            Work::Prune { committed } => (6, slice::from_ref(committed), 0),
            Work::Piece(bytes) => (7, &[][..], bytes.len() as u64),
            Work::Scrub { bytes } => (8, &[][..], *bytes),
            Work::Check => (9, &[][..], 0),
            Work::Clear => (10, &[][..], 0),
        };
        let words = [self.stream.epoch.0.into(), self.stream.number, self.sequence, kind, hash];
        let positions = positions.iter().flat_map(|position| [position.offset, position.checksum]);
        let words = words.into_iter().chain(positions);
        words.fold(0, |check, word| xxh3_64_with_seed(&word.to_le_bytes(), check))
    }

    /// The size of the payload that the job carries, if any.
    pub fn bytes(&self) -> usize {
        self.work.bytes()
    }

    /// Whether it opens a stream, for which a copy may have to read all its files.
    pub fn is_open(&self) -> bool {
        matches!(self.work, Work::Open { .. })
    }

    /// An interim answer to a job that [opens a stream](Self::is_open). It gives a count that grows
    /// while the copy's disk reads, so that the owner can tell a long read from a stuck one.
    pub fn interim_ack(&self, bytes_read: u64) -> Option<Ack> {
        self.is_open().then_some(Ack { stream: self.stream, reply: Reply::Reading { bytes_read } })
    }

    /// An interim answer from a replica host whose disk last made progress so long
    /// `ago`. It is given to the jobs that an owner repeats, however much else is unanswered.
    pub fn progress_ack(&self, ago: Duration) -> Option<Ack> {
        matches!(self.work, Work::Open { .. } | Work::Probe)
            .then_some(Ack { stream: self.stream, reply: Reply::Working { ago } })
    }

    /// Whether a commit may be waiting for it.
    pub fn is_block(&self) -> bool {
        matches!(self.work, Work::Block { .. })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Work {
    /// Asks for the highest of these positions that the copy can recover.
    Open {
        offers: Vec<Position>,
        committed: Position,
    },
    /// Asks a copy whether it has had every job, and still has its files.
    Probe,
    Block {
        prev: Position,
        payload: Payload,
    },
    BeginSnapshot {
        begin: Position,
    },
    Chunk(Payload),
    EndSnapshot {
        end: Position,
    },
    /// Nothing earlier than `committed` will be asked for again.
    Prune {
        committed: Position,
    },
    /// The front of a payload that is too large to send at once. The block or chunk that follows
    /// the pieces has the rest of the bytes, and the hash of them all.
    Piece(Bytes),
    /// Asks the copy to read about this much more of its files back.
    Scrub {
        bytes: u64,
    },
    /// Asks a copy whether it still has its files. Unlike a `Probe` it takes a number, so no earlier
    /// answer can pass for its own.
    Check,
    /// Tells a copy that found nothing to delete its files, to make room for a refill.
    Clear,
}

impl Work {
    pub fn bytes(&self) -> usize {
        match self {
            Work::Block { payload, .. } | Work::Chunk(payload) => payload.bytes.len(),
            Work::Piece(bytes) => bytes.len(),
            _ => 0,
        }
    }

    pub fn payload_mut(&mut self) -> Option<&mut Payload> {
        match self {
            Work::Block { payload, .. } | Work::Chunk(payload) => Some(payload),
            _ => None,
        }
    }
}

/// Bytes with the hash that the owner took of them. It goes with them to the disk and back.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payload {
    pub hash: u64,
    pub bytes: Bytes,
}

impl Payload {
    pub fn new(bytes: impl Into<Bytes>) -> Self {
        let bytes = bytes.into();
        Self { hash: xxh3_64(&bytes), bytes }
    }

    pub fn is_intact(&self) -> bool {
        xxh3_64(&self.bytes) == self.hash
    }

    #[expect(clippy::len_without_is_empty)]
    pub fn len(&self) -> u64 {
        self.bytes.len() as u64
    }
}

impl std::fmt::Debug for Payload {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} bytes #{:016x}", self.bytes.len(), self.hash)
    }
}

/// A copy's answer to the jobs of one stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    pub stream: StreamId,
    pub reply: Reply,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// Every job up to `sequence` is done, and its blocks and ended snapshots are synced.
    /// `found` is the answer to `Open`. Every ack repeats it, so that an owner notices if a
    /// repeated `Open` was answered again from a different disk.
    Done {
        sequence: u64,
        found: Option<Reach>,
        /// Why its disk would not take new blocks, as of the last `Open` or `Probe`.
        unwritable: Option<String>,
        /// How much more its disk would take, if it has looked since its last ack.
        free_bytes: Option<u64>,
    },
    /// See [`Job::interim_ack`].
    Reading { bytes_read: u64 },
    /// The copy does not know this stream, or has missed a job of it.
    Reopen,
    /// Something else has changed the copy's files. What they hold will show when it reopens.
    Changed,
    /// A write failed or was refused. What the copy held before, it still holds.
    Failed(String),
    /// The copy's files cannot be read back, so it may have lost what it held.
    Damaged(String),
    /// See [`Job::progress_ack`].
    Working { ago: Duration },
    /// The copy has had an owner of this later epoch.
    Fenced(Epoch),
}

/// A copy can recover every position on the chain from `floor` to `tip`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    pub floor: Position,
    pub tip: Position,
}

/// How one copy is doing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyStatus {
    pub node: NodeId,
    pub state: CopyState,
    /// How much of the log it is not known to have synced.
    pub lag_bytes: u64,
    /// The part of that which has been committed for over a second.
    pub late_bytes: u64,
    /// Whether its host has said that it takes no writes. A silent one may only be out of reach.
    pub is_unwritable: bool,
    /// The later epoch for which it refuses this owner, if it does.
    pub fence: Option<Epoch>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyState {
    /// It has not said what it holds, and counts for nothing.
    Opening,
    /// The same, but its disk is seen to be reading, as it must after a restart.
    Reading,
    /// It needs a snapshot, or has one whose end is not yet committed.
    Refilling,
    /// It follows the log, and no rollback can undo its starting point.
    Current,
    /// Why it last failed. It is being retried, and has not worked since.
    Failed(String),
}
