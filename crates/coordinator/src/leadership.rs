//! What a coordinator shows the archive's indexer, which runs beside it.

use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::{Position, Time};
use tidemark_proto::{ArchiveId, ArchiveStatus, Revision, View};

use crate::{Coordinator, Role};

/// A cluster that has had no leader at work for this long looks at its archive before it serves again.
/// `tidemark promote` takes a source for dead only after longer.
pub const STANDSTILL: Duration = Duration::from_secs(3);

pub struct Leadership<'a> {
    /// The revision at which it began.
    pub term: Revision,
    /// False while the witnesses are late in confirming that it still leads.
    pub is_confirmed: bool,
    /// Whether the cluster began as a copy of another, whose id it shares.
    pub is_copy: bool,
    pub announced: &'a View,
    /// With the decisions that are not durable yet.
    pub decided: &'a View,
    /// Where each shard's log ends at the decided cut.
    pub positions: &'a [Position],
}

impl Coordinator {
    pub fn leadership(&self, now: Time) -> Option<Leadership<'_>> {
        let Role::Leader(leader) = &self.role else { return None };
        Some(leader.leadership(now))
    }

    /// The other coordinators that have introduced themselves lately.
    pub fn colleagues(&self) -> Vec<SocketAddr> {
        self.colleagues.introduced()
    }

    /// For a leader that has claimed its archive's URL. It may be repeated until the view shows it.
    pub fn record_archive(&mut self, id: ArchiveId) {
        if let Role::Leader(leader) = &mut self.role {
            leader.record_archive(id);
        }
    }

    /// For a leader whose archive ends with the mark of a promoted standby.
    pub fn close_as_replaced(&mut self) {
        if let Role::Leader(leader) = &mut self.role {
            leader.close_as_replaced();
        }
    }

    /// For a leader that has stood still. It closes a cluster that has an archive.
    pub fn await_archive(&mut self) {
        if let Role::Leader(leader) = &mut self.role {
            leader.await_archive();
        }
    }

    /// Opens a cluster that is closed only until its archive has been read.
    pub fn stop_awaiting_archive(&mut self) {
        if let Role::Leader(leader) = &mut self.role {
            leader.stop_awaiting_archive();
        }
    }

    /// For the leader's status.
    pub fn note_archive(&mut self, status: ArchiveStatus) {
        if let Role::Leader(leader) = &mut self.role {
            leader.note_archive(status);
        }
    }
}
