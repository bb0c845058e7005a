//! What the indexer and the uploaders say to each other, over links to the coordinators' ports.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use tidemark_dpr::{ClusterId, NodeId, Position, ShardId, WallTime};
use tidemark_log::Footprint;
use tidemark_proto::{ArchiveId, Message, NameDigest};

use super::sampler::Sample;
use crate::{Run, Snapshot};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToIndexer {
    /// To every coordinator, a few times a second. The node has removed files of these shards.
    /// `used` is the highest number that it has heard of in an index. If it `is_stopping`, it waits for a cut.
    Poll {
        name: NameDigest,
        node: NodeId,
        number: u64,
        unarchived: Vec<ShardId>,
        used: Option<(ArchiveId, u64)>,
        is_stopping: bool,
    },
    /// An order's outcomes, one for each span, or why nothing could be stored.
    Done(u64, Result<Vec<Outcome>, String>),
    /// The cuts that an earlier leader had yet to archive.
    Backlog(Vec<Sample>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToUploader {
    /// The leader's answer to the poll of this number.
    Progress(u64, Progress),
    /// Any other coordinator's. The leader may be one that the node's config does not name.
    Colleagues(Vec<SocketAddr>),
    Order(Order),
    /// A cut that must wait its turn.
    Cut(Sample),
    /// The leader has stopped, and none follows. Whether it has left commits out of the archive.
    Ended {
        is_behind: bool,
    },
}

impl Message for ToIndexer {
    const KIND: u8 = 30;
}

impl Message for ToUploader {
    const KIND: u8 = 31;
}

/// Counts the cuts that one indexer has taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial(pub u64);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Progress {
    /// Drawn at random by each indexer.
    pub indexer: u64,
    /// This cut will have all that is committed now.
    pub later: Serial,
    /// No block that this cut has is needed any more.
    pub done: Serial,
    /// The time of the index's last entry.
    pub archived: WallTime,
    /// The highest number that the index has had. Nodes remember it, since a store can lose its end.
    pub used: (ArchiveId, u64),
    /// Whether a node that stops would wait in vain for the next cut.
    pub is_stuck: bool,
    /// Whether it has a problem, and a stop of the whole cluster would leave commits out of it.
    pub is_behind: bool,
}

/// A node does one order of each kind at a time, so that a long snapshot holds up no cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Task {
    Runs,
    Snapshots,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    pub id: u64,
    pub task: Task,
    pub cluster: ClusterId,
    /// For the names of its objects.
    pub period: u32,
    pub spans: Vec<Span>,
}

/// A stretch of a shard's committed log. A snapshot is of `to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub shard: ShardId,
    pub from: Position,
    pub to: Position,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    /// They are stored, and lead to the span's end. They may begin after its start.
    Runs(Vec<Run>, Footprint),
    Snapshot(Snapshot),
    /// The node's files do not lead to the span's end.
    Lacking,
    /// The order took too long to get to it, so it should be ordered afresh.
    Deferred,
}
