//! A worker's two parts in [mirrors](tidemark_dpr::Mirror).
//!
//! As an owner, it sends one other worker what it publishes in its tail: the same records, with one
//! frame for all its shards. As a mirror, it keeps those in memory. If the leader misses their owner,
//! it seals them as a successor would, has the shards' copies sync them, and offers them.
//!
//! | Part | What it does |
//! | --- | --- |
//! | [`stream`] | One shard's stream: the parts that replies name |
//! | [`holds`] | Keeps sessions' replies until those are mirrored |
//! | [`feeder`] | Begins streams, feeds them, and takes their acknowledgements |
//! | [`search`] | Chooses this worker's mirror, and notices when it fails |
//! | [`host`] | Receives other workers' streams, and stops them |
//! | [`received`] | What is kept of one stream |
//! | [`offers`] | Takes a stopped stream to the disks, and then to the leader |

mod feeder;
mod holds;
mod host;
mod offers;
mod received;
mod search;
mod stream;

pub(crate) use self::feeder::Feeder;
pub(crate) use self::holds::{Holds, judge, release};
pub(crate) use self::host::MirrorHost;
pub(crate) use self::stream::{ShardStream, may_step_follow};
