//! The reports that a worker leaves on its disk if it has to stop while no leader is at work.
//!
//! They are its own, and those that its node's coordinator has handed it. Every worker of the node reads
//! them all at its next start, and sends them ahead of each join until the view shows that they are spent.
//! `coordinator/leader/saved_reports.rs` says why that is safe.

use std::collections::BTreeMap;
use std::io;

use tidemark_dpr::{Incarnation, NodeId};
use tidemark_log::Volume;
use tidemark_proto::{SavedReports, View, WorkerId};

use crate::witness::{decode, encode};

/// The worker's index follows.
const FILE_PREFIX: &str = "reports.";
/// A file of another format is passed over, so a change of it must keep a reader for this one.
const FORMAT: u8 = 1;

#[derive(Clone, Debug, Default)]
pub struct ReportFile {
    /// The latest of each process.
    latest: BTreeMap<Incarnation, SavedReports>,
    /// If not, an ordinary stop leaves the disk alone, which may be frozen.
    was_found: bool,
}

impl ReportFile {
    /// Those of every worker of the node. A file that cannot be read counts as none, which costs only
    /// what was never committed.
    pub fn read(volume: &dyn Volume) -> ReportFile {
        let mut all = ReportFile::default();
        let files = volume.dir("").list().unwrap_or_default().into_iter();
        for (name, _) in files.filter(|(name, _)| name.starts_with(FILE_PREFIX)) {
            all.was_found = true;
            let bytes = volume.read_file(&name).unwrap_or_default();
            match decode::<(u8, Vec<SavedReports>)>(&bytes) {
                Some((FORMAT, saved)) => saved.into_iter().for_each(|it| all.add(it)),
                _ => tracing::warn!("the file {name} is damaged, so the last writes may be lost"),
            }
        }
        all
    }

    /// Replaces the worker's file, or removes it if no stopped worker's reports are left.
    pub fn write(&self, volume: &dyn Volume, worker_index: u16) -> io::Result<()> {
        let name = format!("{FILE_PREFIX}{worker_index}");
        if !self.all().any(|it| it.is_final) {
            if self.was_found {
                // One that stays is spent, and does no harm.
                let _ = volume.dir("").remove(&name);
            }
            return Ok(());
        }
        let draft = format!("draft.{name}");
        volume.overwrite(&draft, 0, &encode(&(FORMAT, self.all().collect::<Vec<_>>())))?;
        volume.rename(&draft, &name)
    }

    pub(crate) fn add(&mut self, saved: SavedReports) {
        let process = saved.last.detour.incarnation;
        if self.latest.get(&process).is_none_or(|known| saved.is_later_than(known)) {
            self.latest.insert(process, saved);
        }
    }

    /// The last reports of `node`'s own workers are left to those to save. Then they are never on a disk
    /// that lacks their blocks.
    pub(crate) fn keep_for_others(&mut self, saved: SavedReports, node: NodeId) {
        if !saved.is_final || saved.last.detour.worker.node != node {
            self.add(saved);
        }
    }

    /// The processes of `worker` whose last reports are here.
    pub(crate) fn left_by(&self, worker: WorkerId) -> impl Iterator<Item = Incarnation> {
        let own = self.all().filter(move |it| it.is_final && it.last.detour.worker == worker);
        own.map(|it| it.last.detour.incarnation)
    }

    pub(crate) fn drop_spent(&mut self, view: Option<&View>) {
        self.latest.retain(|_, saved| view.is_none_or(|view| saved.applies_to(view)));
    }

    pub fn all(&self) -> impl Iterator<Item = &SavedReports> {
        self.latest.values()
    }
}

#[cfg(test)]
mod tests {
    use tidemark_dpr::{Deps, Epoch, Position, Report, ShardId, Time, Version, WorldLine};
    use tidemark_proto::{Detour, LastReports, ShardReport};

    use super::*;

    /// The next release may be the one that reads it.
    #[test]
    fn the_layout_of_the_file_is_fixed() {
        let (shard, epoch, position) = (ShardId(3), Epoch(4), Position::default());
        let [after, through, needs] = [5, 7, 6].map(Version);
        let report = Report { after, through, needs, deps: Deps::default(), position };
        let detour = Detour {
            worker: WorkerId { node: NodeId(1), index: 2 },
            incarnation: Incarnation(9),
            worldline: WorldLine(10),
            highest: Version(8),
            reports: vec![ShardReport { shard, epoch, report }],
        };
        let last = LastReports { detour, ends: vec![(shard, epoch, needs)], made_at: Time(11) };
        let bytes = postcard::to_stdvec(&(FORMAT, vec![SavedReports { last, is_final: true }]));
        assert_eq!(
            bytes.unwrap(),
            [
                1, 1, 1, 2, 9, 10, 8, 1, 3, 4, 5, 7, 6, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 3, 4, 6,
                11, 1
            ]
        );
    }
}
