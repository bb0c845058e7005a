//! What a copy's files are known to hold, and what follows: which positions it can recover, how,
//! and which files it can do without. Only what is verified and synced is indexed. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_dpr::Position;
use tidemark_proto::copy::Reach;

use super::scrub::Scrub;
use crate::format::{FileKind, FileName, Footprint, Record};
use crate::fs::{Stamp, Stat};
use crate::shared_log::StagedBlock;

/// Stands for the shared log in a [`Place`], whose `at` then indexes [`Index::staged`].
pub(super) const IN_SHARED_LOG: FileName = FileName { number: u64::MAX, kind: FileKind::Segment };

#[derive(Default)]
pub(super) struct Index {
    pub files: BTreeMap<FileName, Contents>,
    pub scrub: Scrub,
    /// Blocks that are synced in a shared log, and not yet in any of the files.
    pub staged: Vec<StagedBlock>,
}

#[derive(Default)]
pub(super) struct Contents {
    pub size: u64,
    /// As it was when last read or written. `None` for a snapshot that is being written.
    pub stamp: Option<Stamp>,
    /// A segment's blocks, each with its offset in the file.
    pub blocks: Vec<(u64, Record)>,
    /// Set for a snapshot that is whole.
    pub span: Option<Span>,
    /// It could not be read back, so nothing is recovered from it.
    pub is_suspect: bool,
    /// It was written here and never surveyed, so no misread can have hidden any of it.
    pub is_own: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Span {
    pub begin: Position,
    pub end: Position,
}

impl Contents {
    /// Whether the file listed as `stat` is the one described here. A failed write may leave more.
    pub fn is_in(&self, stat: &Stat) -> bool {
        stat.size >= self.size && self.stamp.is_none_or(|stamp| stamp == stat.stamp)
    }

    /// The highest offset that the file says anything about, or `None` if it is of no use.
    pub fn extent(&self) -> Option<u64> {
        let ends = self.blocks.iter().map(|(_, block)| block.position.offset + block.len);
        ends.chain(self.span.map(|span| span.end.offset)).max()
    }
}

/// Where a block is.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub file: FileName,
    pub at: u64,
    pub block: Record,
}

/// The shortest way to recover a position.
pub(super) struct Route {
    /// `None` to start from the empty log.
    pub snapshot: Option<(FileName, Span)>,
    pub blocks: Vec<Place>,
    /// The earliest ancestor from which on every position can be recovered.
    pub floor: Position,
}

impl Index {
    /// The route to `target`, or else the position at which the walk backward was stranded.
    pub fn route(&self, target: Position) -> Result<Route, Position> {
        self.route_in(&self.blocks_by_end(), target)
    }

    /// The blocks that lead from `base` to `target`, or else where the walk backward was stranded.
    pub fn path(&self, base: Position, target: Position) -> Result<Vec<Place>, Position> {
        let (blocks, mut path, mut oldest) = (self.blocks_by_end(), Vec::new(), target);
        while oldest != base {
            let &place = blocks.get(&oldest).ok_or(oldest)?;
            path.push(place);
            oldest = place.block.position;
        }
        path.reverse();
        Ok(path)
    }

    /// The highest of `offers` that can be recovered.
    pub fn best_of(&self, mut offers: Vec<Position>) -> Option<Reach> {
        let blocks = self.blocks_by_end();
        offers.sort_unstable();
        offers.into_iter().rev().find_map(|tip| {
            self.route_in(&blocks, tip).ok().map(|route| Reach { floor: route.floor, tip })
        })
    }

    /// The files that help to recover neither `committed` nor anything that could follow it.
    ///
    /// This does not rely on fencing. A file that reaches past `committed` is kept, so even a
    /// deposed owner with an old idea of what is committed cannot destroy its successor's blocks.
    pub fn obsolete(&self, committed: Position) -> Vec<FileName> {
        let Ok(Route { snapshot: Some((snapshot, _)), blocks, .. }) = self.route(committed) else {
            return Vec::new();
        };
        let needed: BTreeSet<_> = blocks.iter().map(|place| place.file).collect();
        let older = self.files.range(..snapshot);
        older
            .filter(|(name, file)| {
                !needed.contains(name) && file.extent() <= Some(committed.offset)
            })
            .map(|(&name, _)| name)
            .collect()
    }

    /// Empty segments and snapshots that are not whole.
    pub fn useless(&self) -> Vec<FileName> {
        let useless = self.trusted().filter(|(_, file)| file.extent().is_none());
        useless.map(|(&name, _)| name).collect()
    }

    pub fn extent(&self) -> u64 {
        let staged = self.staged.iter().map(|(block, _)| block.end().offset);
        self.files.values().filter_map(Contents::extent).chain(staged).max().unwrap_or(0)
    }

    pub fn footprint(&self, route: &Route) -> Footprint {
        let snapshot = route.snapshot.map(|(name, _)| name);
        let since = |name: FileName| name.kind == FileKind::Segment && Some(name) > snapshot;
        let segments = self.files.iter().filter(|&(&name, _)| since(name));
        Footprint {
            snapshot_bytes: snapshot.map_or(0, |name| self.files[&name].size),
            log_bytes: segments.map(|(_, file)| file.size).sum(),
        }
    }

    fn trusted(&self) -> impl Iterator<Item = (&FileName, &Contents)> {
        self.files.iter().filter(|(_, file)| !file.is_suspect)
    }

    /// A block that was sent twice is found in the newer file.
    fn blocks_by_end(&self) -> BTreeMap<Position, Place> {
        let mut blocks = BTreeMap::new();
        for (&file, contents) in self.trusted() {
            for &(at, block) in &contents.blocks {
                blocks.insert(block.end(), Place { file, at, block });
            }
        }
        for (at, &(block, _)) in (0..).zip(&self.staged) {
            blocks.insert(block.end(), Place { file: IN_SHARED_LOG, at, block });
        }
        blocks
    }

    fn route_in(
        &self,
        blocks: &BTreeMap<Position, Place>,
        target: Position,
    ) -> Result<Route, Position> {
        // No block is empty, so offsets fall and the walk ends.
        let mut path = Vec::new();
        let mut oldest = target;
        let mut ancestors = BTreeSet::from([target]);
        while let Some(&place) = blocks.get(&oldest) {
            path.push(place);
            oldest = place.block.position;
            ancestors.insert(oldest);
        }

        let spans = self.trusted().filter_map(|(&name, file)| Some((name, file.span?)));
        let usable: Vec<_> = spans
            .filter(|(_, span)| ancestors.contains(&span.begin) && ancestors.contains(&span.end))
            .collect();
        let from_empty = (oldest == Position::default()).then_some(oldest);
        let floor = from_empty.or(usable.iter().map(|(_, span)| span.end).min()).ok_or(oldest)?;

        let snapshot = usable.into_iter().max_by_key(|&(name, span)| (span.begin, name));
        let start = snapshot.map_or(0, |(_, span)| span.begin.offset);
        path.retain(|place| place.block.position.offset >= start);
        path.reverse();
        Ok(Route { snapshot, blocks: path, floor })
    }
}
