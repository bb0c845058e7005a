//! What a copy's files are known to hold, and what follows: which positions it can recover, how,
//! and which files it can do without. Only what is verified and synced is indexed. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_dpr::Position;
use tidemark_proto::copy::Reach;

use super::files::{Contents, Scrub, Span};
use crate::format::{FileKind, FileName, Footprint, Record};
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

/// Where a block is.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub file: FileName,
    pub at: u64,
    pub block: Record,
}

/// The shortest way to recover a position.
pub(super) struct RecoveryPlan {
    /// `None` to start from the empty log.
    pub snapshot: Option<(FileName, Span)>,
    pub blocks: Vec<Place>,
    /// The earliest ancestor from which on every position can be recovered.
    pub floor: Position,
}

/// What a plan may use.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Using {
    Intact,
    DamagedToo,
}

impl Index {
    /// The plan that recovers `target`, or else the position at which the walk backward stopped.
    pub fn plan(&self, target: Position) -> Result<RecoveryPlan, Position> {
        self.plan_in(Using::Intact, &self.blocks_by_end(Using::Intact), target)
    }

    /// The same for a load, which uses damaged files if it must. It verifies what it takes from them.
    pub fn plan_to_load(&self, target: Position) -> Result<RecoveryPlan, Position> {
        let all = Using::DamagedToo;
        self.plan(target).or_else(|_| self.plan_in(all, &self.blocks_by_end(all), target))
    }

    /// The blocks that lead from `base` to `target`, or else where the walk backward stopped.
    pub fn path(&self, base: Position, target: Position) -> Result<Vec<Place>, Position> {
        let (blocks, mut path, mut oldest) =
            (self.blocks_by_end(Using::Intact), Vec::new(), target);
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
        let blocks = self.blocks_by_end(Using::Intact);
        offers.sort_unstable();
        offers.into_iter().rev().find_map(|tip| {
            self.plan_in(Using::Intact, &blocks, tip)
                .ok()
                .map(|plan| Reach { floor: plan.floor, tip })
        })
    }

    /// The files that help to recover neither `committed` nor anything that could follow it.
    ///
    /// This does not rely on fencing. A file that reaches past `committed` is kept, so even a
    /// deposed owner with an old idea of what is committed cannot destroy its successor's blocks.
    pub fn obsolete(&self, committed: Position) -> Vec<FileName> {
        let Ok(RecoveryPlan { snapshot: Some((snapshot, _)), blocks, .. }) = self.plan(committed)
        else {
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

    /// Drops the staged blocks that the snapshot of `plan`, which is for a committed position, has replaced.
    ///
    /// A shared log keeps a block long after it has been filed and its segment pruned. No disk keeps
    /// room to file those again. Only a plan can tell them: another snapshot may have been rolled back.
    pub fn drop_replaced(&mut self, plan: &RecoveryPlan) {
        if let Some((_, span)) = plan.snapshot {
            self.staged.retain(|(block, _)| block.end().offset > span.begin.offset);
        }
    }

    /// Empty segments and snapshots that are not whole.
    pub fn useless(&self) -> Vec<FileName> {
        let useless = self.usable(Using::Intact).filter(|(_, file)| file.extent().is_none());
        useless.map(|(&name, _)| name).collect()
    }

    pub fn extent(&self) -> u64 {
        let staged = self.staged.iter().map(|(block, _)| block.end().offset);
        self.files.values().filter_map(Contents::extent).chain(staged).max().unwrap_or(0)
    }

    pub fn footprint(&self, plan: &RecoveryPlan) -> Footprint {
        let snapshot = plan.snapshot.map(|(name, _)| name);
        let since = |name: FileName| name.kind == FileKind::Segment && Some(name) > snapshot;
        let segments = self.files.iter().filter(|&(&name, _)| since(name));
        Footprint {
            omitted_bytes: 0,
            snapshot_bytes: snapshot.map_or(0, |name| self.files[&name].size),
            log_bytes: segments.map(|(_, file)| file.size).sum(),
        }
    }

    fn usable(&self, using: Using) -> impl Iterator<Item = (&FileName, &Contents)> {
        self.files.iter().filter(move |(_, file)| using == Using::DamagedToo || !file.is_suspect)
    }

    /// A block that was sent twice is found in the newer file.
    fn blocks_by_end(&self, using: Using) -> BTreeMap<Position, Place> {
        let mut blocks = BTreeMap::new();
        for (&file, contents) in self.usable(using) {
            let unprotected = contents.unprotected.iter().filter(|_| using == Using::DamagedToo);
            for &(at, block) in unprotected.chain(&contents.blocks) {
                blocks.insert(block.end(), Place { file, at, block });
            }
        }
        for (at, &(block, _)) in (0..).zip(&self.staged) {
            blocks.insert(block.end(), Place { file: IN_SHARED_LOG, at, block });
        }
        blocks
    }

    fn plan_in(
        &self,
        using: Using,
        blocks: &BTreeMap<Position, Place>,
        target: Position,
    ) -> Result<RecoveryPlan, Position> {
        // No block is empty, so offsets fall and the walk ends.
        let mut path = Vec::new();
        let mut oldest = target;
        let mut ancestors = BTreeSet::from([target]);
        while let Some(&place) = blocks.get(&oldest) {
            path.push(place);
            oldest = place.block.position;
            ancestors.insert(oldest);
        }

        let spans = self.usable(using).filter_map(|(&name, file)| Some((name, file.span?)));
        let usable: Vec<_> = spans
            .filter(|(_, span)| ancestors.contains(&span.begin) && ancestors.contains(&span.end))
            .collect();
        let from_empty = (oldest == Position::default()).then_some(oldest);
        let floor = from_empty.or(usable.iter().map(|(_, span)| span.end).min()).ok_or(oldest)?;

        let snapshot = usable.into_iter().max_by_key(|&(name, span)| (span.begin, name));
        let start = snapshot.map_or(0, |(_, span)| span.begin.offset);
        path.retain(|place| place.block.position.offset >= start);
        path.reverse();
        Ok(RecoveryPlan { snapshot, blocks: path, floor })
    }
}
