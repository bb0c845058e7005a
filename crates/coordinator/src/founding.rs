//! A cluster is founded only on request.
//!
//! A disk that is not mounted looks like a new one. If that began a cluster, confirmed keys would read
//! as missing, and what it confirmed would vanish when the disk returned. So blank nodes with a blank
//! store wait for `tidemark init`.

use std::time::Duration;

use tidemark_dpr::{NodeId, Time};
use tidemark_proto::problems::blank_without;

use crate::witnesses::Nodes;
use crate::{Coordinator, Role};

/// The operator's command repeats its request, so one that was refused or interrupted founds nothing later.
const REQUEST_LASTS: Duration = Duration::from_secs(2);
/// A node does not count as answering once it has been silent for this many leases.
const MAX_SILENT_LEASES: u32 = 3;

impl Coordinator {
    /// The standby then founds a cluster, unless the store or a disk shows that there has been one.
    pub(super) fn request_founding(&mut self, now: Time) {
        let are_all_here = self.absent_founder(now).is_none();
        if let (Role::Standby(standby), true) = (&mut self.role, are_all_here) {
            standby.founds_until = now + REQUEST_LASTS;
        }
    }

    /// What to tell an operator if all were blank when they joined, but one has since gone.
    pub(super) fn excuse_for_absent_founder(&self, now: Time) -> Option<String> {
        let is_all_blank = matches!(&self.role, Role::Standby(it) if it.awaits_request_to_found());
        is_all_blank.then(|| self.absent_founder(now))?.map(blank_without)
    }

    fn absent_founder(&self, now: Time) -> Option<NodeId> {
        let timeout = MAX_SILENT_LEASES * self.config.settings.grace();
        let workers = self.visitors.values().flatten().map(|join| join.worker);
        let heard = workers.filter(|it| self.signs.get(it).is_some_and(|&at| now - at < timeout));
        let here: Nodes = heard.map(|worker| worker.node).collect();
        self.config.first_nodes().into_iter().find(|node| !here.contains(node))
    }
}
