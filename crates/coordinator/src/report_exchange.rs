//! Bringing every worker's reports onto this coordinator's node, when a stop finds no leader at work.
//!
//! Nodes may be stopped one after another, and started again in any order. Whichever coordinator then
//! leads needs the reports of all of them. So while a worker is sending its last reports, each coordinator
//! asks the others for theirs, and hands them all to a worker of its own node, which saves them as it stops.
//! [The leader](crate::leader) has the rules for using them.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{Incarnation, Time, WorldLine};
use tidemark_proto::{CoordinatorToNode, Link, Links, SavedReports};

/// Each stopping worker speaks once a second, and all of them may be stopping.
const ASK_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct ReportExchange {
    /// The latest of each process.
    latest: BTreeMap<Incarnation, SavedReports>,
    ask_at: Time,
}

impl ReportExchange {
    pub fn all(&self) -> impl Iterator<Item = &SavedReports> {
        self.latest.values()
    }

    /// Returns them if they are news. They are then handed to `keeper`, a worker of this node.
    pub fn handle_reports(
        &mut self,
        saved: SavedReports,
        keeper: Option<Link>,
        links: &mut Links,
    ) -> Option<&SavedReports> {
        let process = saved.last.detour.incarnation;
        if self.latest.get(&process).is_some_and(|known| !saved.is_later_than(known)) {
            return None;
        }
        if let Some(link) = keeper.filter(|_| !planted("save only a worker's own reports")) {
            links.send(link, &CoordinatorToNode::SaveReports(saved.clone()));
        }
        self.latest.insert(process, saved);
        self.latest.get(&process)
    }

    /// A version can commit only once those that it depends on have passed its number. So each worker
    /// is also told the highest that any has reported, and by the second round all are level.
    pub fn ask(
        &mut self,
        now: Time,
        worldline: WorldLine,
        workers: impl Iterator<Item = Link>,
        links: &mut Links,
    ) {
        if now < self.ask_at {
            return;
        }
        self.ask_at = now + ASK_EVERY;
        let current = self.all().map(|it| &it.last.detour).filter(|it| it.worldline == worldline);
        let highest = current.map(|it| it.highest).max().unwrap_or_default();
        let ask = CoordinatorToNode::AskForReports(worldline, highest);
        links.broadcast(workers, &ask);
    }
}
