//! A worker's part in a backup: a *tap* on each shard, which gives a fuzzy snapshot as it is asked
//! for, and the effects of every version as it is sealed.
//!
//! A tap only reads. Nothing waits for it, and one that falls behind is cut off.

use std::collections::BTreeMap;

use tidemark_dpr::{ShardId, Tenure, Time, Version, WorldLine};
use tidemark_store::SnapshotCursor;
use tidemark_wire::{BackupAsk, BackupPart, Link, MAX_FRAME_BYTES, Message};

use super::Worker;

/// A backup that has not acknowledged this much of its blocks is cut off. Chunks come only on request.
const MAX_UNACKNOWLEDGED_BYTES: usize = 64 << 20;
/// A block travels as one frame.
const MAX_BLOCK_BYTES: usize = MAX_FRAME_BYTES - 1024;
const INTERRUPTED: &str = "a shard has moved or been rolled back";

/// It goes with its shard, and with its world-line.
pub(super) struct Tap {
    link: Link,
    /// `None` once the snapshot has ended.
    cursor: Option<SnapshotCursor>,
    /// Sealed since the worker was last tended.
    blocks: Vec<BackupPart>,
}

impl Tap {
    pub fn note_sealed(&mut self, version: Version, effects: &[u8]) {
        if !effects.is_empty() {
            self.blocks.push(BackupPart::Block(version, effects.to_vec().into()));
        }
    }
}

/// The links that backups have come on, each with the bytes that it has not acknowledged.
pub(super) type Backups = BTreeMap<Link, usize>;

impl Worker {
    pub(super) fn handle_backup(&mut self, now: Time, link: Link, ask: BackupAsk) {
        let unacknowledged = self.backups.entry(link).or_default();
        let answer = match ask {
            BackupAsk::Received(bytes) => {
                *unacknowledged = unacknowledged.saturating_sub(bytes);
                Ok(())
            }
            BackupAsk::Begin(shard, worldline, tenure) => self.tap(link, shard, worldline, tenure),
            BackupAsk::Next(shard) => self.step_tap(now, link, shard),
            BackupAsk::Finish(shard) => self.finish_tap(now, link, shard),
        };
        if let Err(reason) = answer {
            self.links.send(link, &Message::Refused(reason.to_owned()));
        }
    }

    fn tap(
        &mut self,
        link: Link,
        shard: ShardId,
        worldline: WorldLine,
        tenure: Tenure,
    ) -> Result<(), &'static str> {
        let is_current = self.view.as_ref().is_some_and(|v| v.frontier.worldline == worldline);
        let shard = self.shards.get_mut(shard).filter(|s| is_current && s.tenure == tenure);
        let shard = shard.ok_or(INTERRUPTED)?;
        if shard.tap.is_some() {
            return Err("another backup is running");
        }
        shard.tap = Some(Tap { link, cursor: Some(SnapshotCursor::default()), blocks: Vec::new() });
        Ok(())
    }

    fn step_tap(&mut self, now: Time, link: Link, id: ShardId) -> Result<(), &'static str> {
        let shard = self.shards.get_mut(id).ok_or(INTERRUPTED)?;
        let tap = shard.tap.as_mut().filter(|tap| tap.link == link).ok_or(INTERRUPTED)?;
        // Several steps are asked for at once, so some come after the last.
        let Some(cursor) = &mut tap.cursor else { return Ok(()) };
        let (mut chunk, budget) = (Vec::new(), self.config.tuning.snapshot_step_bytes);
        let end = shard.store.snapshot_step(cursor, &mut chunk, budget).then(|| {
            tap.cursor = None;
            // An unused version has no timer, so it might never be committed. Nor need it be.
            Version(shard.versions.open().0 - u64::from(!shard.versions.is_used()))
        });
        self.send_part(now, link, id, BackupPart::Chunk(chunk.into()));
        end.into_iter().for_each(|end| self.send_part(now, link, id, BackupPart::Ended(end)));
        Ok(())
    }

    fn finish_tap(&mut self, now: Time, link: Link, id: ShardId) -> Result<(), &'static str> {
        let tap = self.shards.get_mut(id).and_then(|s| s.tap.take_if(|tap| tap.link == link));
        for part in tap.ok_or(INTERRUPTED)?.blocks.into_iter().chain([BackupPart::Finished]) {
            self.send_part(now, link, id, part);
        }
        Ok(())
    }

    pub(super) fn drain_taps(&mut self, now: Time) {
        if self.backups.is_empty() {
            return;
        }
        let mut parts = Vec::new();
        for shard in self.shards.iter_mut() {
            if let Some(Tap { link, blocks, .. }) = &mut shard.tap {
                parts.extend(blocks.drain(..).map(|part| (*link, shard.id, part)));
            }
        }
        parts.into_iter().for_each(|(link, shard, part)| self.send_part(now, link, shard, part));
    }

    pub(super) fn remove_taps(&mut self, link: Link) {
        if self.backups.remove(&link).is_some() {
            self.shards.iter_mut().for_each(|s| drop(s.tap.take_if(|tap| tap.link == link)));
        }
    }

    fn send_part(&mut self, now: Time, link: Link, shard: ShardId, part: BackupPart) {
        match self.backups.get_mut(&link) {
            Some(_) if part.unasked_bytes() > MAX_BLOCK_BYTES => {
                tracing::warn!(%shard, "cutting off a backup: one version wrote too much to send");
                self.close(now, link);
            }
            Some(unacknowledged) if *unacknowledged < MAX_UNACKNOWLEDGED_BYTES => {
                *unacknowledged += part.unasked_bytes();
                self.links.send(link, &Message::BackupPart(shard, part));
            }
            Some(_) => {
                tracing::warn!("cutting off a backup that cannot keep up with the writes");
                self.close(now, link);
            }
            None => {}
        }
    }
}
