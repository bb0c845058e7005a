//! What a worker tells the coordinators when it joins.

use serde::{Deserialize, Serialize};
use tidemark_dpr::{ClusterId, Epoch, Incarnation, ShardId};

use crate::{DiskState, Edition, Member, Revision, WorkerId, Zone};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join {
    pub worker: WorkerId,
    pub member: Member,
    /// How many workers its node runs.
    pub node_workers: u16,
    pub zone: Option<Zone>,
    /// The same for every worker that one supervisor starts. It tells two machines with one id apart,
    /// though both give the same address.
    pub supervisor: Incarnation,
    /// Earlier processes that its supervisor saw exit, whose leases need not be waited out.
    pub dead: Vec<Incarnation>,
    /// Whether its node's disk held no shard when it started.
    pub is_blank: bool,
    pub disk: DiskOrigin,
    /// The cluster that it has heard from, and the newest revision that it heard.
    pub seen: Option<(ClusterId, Revision)>,
    /// The newest record that it knows its node to have accepted.
    /// Unlike `seen`, this outlives the process.
    pub mark: Option<Edition>,
    /// The epochs of its dead predecessor whose uncommitted versions it has, every one.
    pub tails: Vec<(ClusterId, ShardId, Epoch)>,
    /// Its predecessors whose last reports are on its disk, which therefore has their blocks too.
    pub saved: Vec<Incarnation>,
}

/// Where a node's disk comes from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskOrigin {
    /// The cluster that its label or its files name.
    pub cluster: Option<ClusterId>,
    /// The `name` in its node's config, which alone says where a blank disk belongs.
    pub cluster_name: String,
    /// It is a copy of the disk of a node that ran at another address, and may still.
    pub is_copy: bool,
    /// As the worker last found it.
    pub state: DiskState,
    /// Its shards, if it has no label. They are then the only sign of whose disk it is.
    pub unlabelled: Vec<ShardId>,
    /// The last process to join with it was told that another machine has its node's id.
    pub was_turned_away: bool,
    /// The sealing keys of the peer secrets that its node ran with before, encrypted with the present one.
    pub former_keys: Vec<Vec<u8>>,
}
