//! Reading a position back: the index's plan for it, record by record, each checked
//! again as it is read.

use std::io;

use tidemark_dpr::Position;
use tidemark_dpr::probe::reached;

use super::LoadError;
use super::directory::{Directory, Result};
use super::files::SnapshotCheck;
use super::files::Span;
use super::index::{IN_SHARED_LOG, Place, RecoveryPlan};
use crate::format::{FileKind, FileName, Footprint, Kind, padded};
use crate::hashed::Recent;
use crate::records::Records;

pub(super) type Apply<'a> = &'a mut dyn FnMut(&[u8]) -> std::result::Result<(), String>;

impl Directory {
    pub fn load(&mut self, target: Position, apply: Apply<'_>) -> Result<Footprint> {
        let plan = self.read_to(target, apply)?;
        if self.index.plan(target).is_err() {
            let (shard, dir) = (self.identity.shard, self.fs.location());
            tracing::error!(
                "shard {shard}: part of {dir} could not be read back, and was mended from its \
                 parity; it will be written again, and the disk should be checked"
            );
        }
        Ok(self.take_over(&plan))
    }

    pub fn survey_beside_writer(&mut self) -> Result<()> {
        let (listing, mut known) = (self.list()?, std::mem::take(&mut self.index));
        // The files that were being written may have been read in the middle of a write.
        let newest = known.files.keys().rfind(|name| name.kind == FileKind::Segment).copied();
        known.files.retain(|&name, file| Some(name) != newest && file.extent().is_some());
        self.survey(&listing, known, &mut |_, _, _| {})
    }

    /// The rest of a load, after one that only read as far as `base`. The index must be true of the disk.
    pub fn replay_after(
        &mut self,
        base: Position,
        target: Position,
        apply: Apply<'_>,
    ) -> Result<Footprint> {
        let no_plan = |stopped_at| self.no_plan(target, stopped_at);
        let whole = self.index.plan(target).map_err(no_plan)?;
        let blocks = self.index.path(base, target).map_err(no_plan)?;
        self.replay(&RecoveryPlan { snapshot: None, blocks, floor: base }, apply)?;
        Ok(self.take_over(&whole))
    }

    /// Gives `apply` all that leads to `target`, and writes nothing.
    pub fn read_to(&mut self, target: Position, apply: Apply<'_>) -> Result<RecoveryPlan> {
        self.refresh()?;
        let plan =
            self.index.plan_to_load(target).map_err(|stopped_at| self.no_plan(target, stopped_at));
        // An operator may restore the files, and their names and sizes would not show it.
        let plan = plan.inspect_err(|_| self.forget())?;
        if let Err(error) = self.replay(&plan, apply) {
            // The next survey will see any new damage, and may find a way round it.
            self.forget();
            return Err(error);
        }
        Ok(plan)
    }

    /// It cannot fail, so that a disk that takes no writes can still be read. The stream that opens
    /// next tries the writes again, and tells the owner.
    pub fn take_over(&mut self, plan: &RecoveryPlan) -> Footprint {
        self.end_segment();
        self.release_shared_logs();
        self.sweep();
        self.index.drop_replaced(plan);
        let _ = self.append_blocks(&[]);
        self.index.footprint(plan)
    }

    pub fn recent(&mut self, target: Position, mut bytes: u64) -> Option<Recent> {
        let mut blocks = self.index.plan_to_load(target).ok()?.blocks;
        let fitting = blocks
            .iter()
            .rev()
            .map_while(|place| bytes.checked_sub(padded(place.block.len)).map(|left| bytes = left));
        blocks.drain(..blocks.len() - fitting.count());
        let mut recent = Recent { base: blocks.first()?.block.position, blocks: Vec::new() };
        let plan = RecoveryPlan { snapshot: None, blocks, floor: recent.base };
        let mut keep = |block: &[u8]| {
            recent.blocks.push(block.to_vec());
            Ok(())
        };
        self.replay(&plan, &mut keep).ok().map(|()| recent)
    }

    pub fn replay(&mut self, plan: &RecoveryPlan, apply: Apply<'_>) -> Result<()> {
        if let Some((name, span)) = plan.snapshot {
            reached("log: a shard loads from a snapshot");
            replay_snapshot(self.read(name)?, span, apply).map_err(|it| self.explain(name, it))?;
        }
        for run in plan.blocks.chunk_by(|a, b| a.file == b.file) {
            let name = run[0].file;
            if name == IN_SHARED_LOG {
                let mut blocks = run.iter().map(|place| &self.index.staged[place.at as usize].1);
                let applied = blocks.try_for_each(|payload| apply(&payload.bytes));
                applied.map_err(|reason| self.explain(name, Fault::Rejected(reason)))?;
                continue;
            }
            replay_blocks(self.read(name)?, run, apply).map_err(|it| self.explain(name, it))?;
        }
        Ok(())
    }

    fn no_plan(&self, target: Position, stopped_at: Position) -> LoadError {
        let (shard, dir, ends_at) = (self.identity.shard, self.fs.location(), self.index.extent());
        if let Some((name, error)) = &self.bad_sector {
            self.unreadable(name, io::Error::new(error.kind(), error.to_string()))
        } else if ends_at < target.offset {
            LoadError::Behind { shard, dir, ends_at, target }
        } else {
            LoadError::Broken { shard, dir, breaks_at: stopped_at.offset, target }
        }
    }

    fn explain(&self, name: FileName, fault: Fault) -> LoadError {
        let (shard, file) = (self.identity.shard, self.path(name));
        match fault {
            Fault::Unreadable(error) => self.unreadable(name, error),
            Fault::Damaged => LoadError::Damaged { shard, file },
            Fault::Rejected(reason) => LoadError::Rejected { shard, file, reason },
        }
    }
}

/// Why one file could not be replayed.
pub(super) enum Fault {
    Unreadable(io::Error),
    Damaged,
    Rejected(String),
}

pub(super) fn replay_blocks(
    mut records: Records,
    places: &[Place],
    apply: Apply<'_>,
) -> std::result::Result<(), Fault> {
    for place in places {
        if !records.revisit(place.at, &place.block).map_err(Fault::Unreadable)? {
            return Err(Fault::Damaged);
        }
        apply(records.payload()).map_err(Fault::Rejected)?;
    }
    Ok(())
}

pub(super) fn replay_snapshot(
    mut records: Records,
    span: Span,
    apply: Apply<'_>,
) -> std::result::Result<(), Fault> {
    let mut check = SnapshotCheck::default();
    while check.span != Some(span) {
        match records.next().map_err(Fault::Unreadable)? {
            Some((_, record)) if check.accept(&record, records.payload()) => {
                if record.kind == Kind::Chunk {
                    apply(records.payload()).map_err(Fault::Rejected)?;
                }
            }
            _ => return Err(Fault::Damaged),
        }
    }
    Ok(())
}
