//! A worker's part in replicating logs. As an owner it sends jobs out and takes their acks
//! ([`replication`]), and as a replica [`host`] it has its disk do other owners' jobs.
//! [`compaction`] keeps the copies short, and [`scrubbing`] has them read back.
//! [`space`] keeps them from filling a disk, and [`unreached`] probes the hosts that are out of reach.

mod compaction;
mod host;
mod inquiry;
mod outflow;
mod pace;
mod refill_pace;
mod replication;
mod retention;
mod scrubbing;
mod snapshot;
mod space;
mod unreached;

use std::time::Duration;

pub(super) use self::compaction::Compactor;
pub(super) use self::host::ReplicaHost;
pub(super) use self::replication::Replication;
pub(super) use self::retention::trim_retained;
pub(super) use self::scrubbing::Scrubber;
pub(super) use self::space::{Allowance, Removals, Space};
pub(super) use self::unreached::UnreachedHosts;

/// A disk that has had work for this long, and has done none of it, is not waited for.
pub(super) const DISK_STALLED_AFTER: Duration = Duration::from_millis(150);
