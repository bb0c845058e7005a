//! Blocks that a mirror has a copy keep, outside any owner's stream.
//!
//! They fence nobody. The log is a hash chain, so a partial block is only a sibling of the whole one,
//! and a prune keeps every file that reaches past what its owner knows to be committed.

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Epoch, Position};
use tidemark_proto::copy::Payload;

use super::Replica;
use crate::format::{Kind, Record};

impl Replica {
    /// The blocks follow the last of `positions`. If it has the log before them, it syncs those that it
    /// lacks. Returns the highest of the positions and the blocks' ends that it can now recover.
    pub fn keep(
        &mut self,
        epoch: Epoch,
        mut positions: Vec<Position>,
        blocks: Vec<Payload>,
    ) -> Option<Position> {
        let base = *positions.last()?;
        let mut records = Vec::new();
        for payload in blocks {
            (payload.len() > 0 && payload.is_intact()).then_some(())?;
            let record = Record::new(Kind::Block, epoch, *positions.last()?, &payload);
            positions.push(record.end());
            records.push((record, payload));
        }
        let (end, directory) = (*positions.last()?, &mut self.directory);
        let is_known = match &self.stream {
            // A copy that is being refilled may yet delete what it has, or what it adds.
            Some(stream) if stream.tip.is_none() || directory.is_refilling() => false,
            Some(_) => directory.is_as_indexed().ok()? && directory.confirm_staged().ok()?,
            None => directory.refresh_changed().is_ok(),
        };
        let is_fenced = epoch < self.latest.epoch.max(directory.epoch_on_disk);
        (is_known && !is_fenced && !directory.is_unsynced).then_some(())?;
        let held = directory.index.best_of(positions)?.tip;
        if held.offset < base.offset {
            return Some(held);
        }
        records.retain(|(record, _)| record.position.offset >= held.offset);
        if records.is_empty() || planted("keep no partial block") {
            return Some(end);
        }
        reached("mirrors: a copy keeps blocks for a mirror");
        let written = directory.append_blocks(&records);
        written.inspect_err(|_| self.close()).ok().map(|()| end)
    }
}
