//! A worker's part in a backup: a *tap* on each shard, which gives a fuzzy snapshot as it is asked
//! for, and the effects of every version as it is sealed.
//!
//! A tap only reads. Nothing waits for it, and one that falls behind is cut off.
//!
//! A rollback takes the snapshot back to its last step that showed only what has survived.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidemark_dpr::{Epoch, ShardId, Time, Version, WorldLine};
use tidemark_proto::{BackupAsk, BackupPart, Link, WorkerToClient};

use super::context::Context;
use super::shard::{Tap, TapCursor};

/// A longer chunk or block goes in pieces, so neither has a limit on its size.
const PIECE_BYTES: usize = 4 << 20;
/// No more is sent while this much is unacknowledged.
const WINDOW_BYTES: usize = 16 << 20;
/// A backup is cut off if this much of its blocks waits, and it has taken nothing for this long.
const MAX_STALLED_BYTES: usize = 32 << 20;
const MAX_STALL: Duration = Duration::from_secs(2);
/// Even one that is taking them is cut off at this much, not counting the largest block.
const MAX_WAITING_BYTES: usize = 256 << 20;
const INTERRUPTED: &str = "a shard has moved, or its worker has been replaced";

/// The backups that are being taken, by their links.
#[derive(Default)]
pub(super) struct Backups(BTreeMap<Link, Outbox>);

/// What one backup is yet to be sent.
#[derive(Default)]
struct Outbox {
    parts: VecDeque<(ShardId, BackupPart)>,
    /// Of the blocks among them. Chunks come only on request, so they cannot pile up.
    block_bytes: usize,
    /// Since there were last none.
    largest_block_bytes: usize,
    unacknowledged_bytes: usize,
    sent_at: Time,
}

impl Outbox {
    fn push(&mut self, shard: ShardId, part: BackupPart) {
        if let BackupPart::Block(_, effects) = &part {
            self.block_bytes += effects.len();
            self.largest_block_bytes = self.largest_block_bytes.max(effects.len());
        }
        self.parts.push_back((shard, part));
    }

    /// The next message, if the window has room.
    fn poll(&mut self, now: Time) -> Option<WorkerToClient> {
        if self.unacknowledged_bytes >= WINDOW_BYTES {
            return None;
        }
        let (shard, mut part) = self.parts.pop_front()?;
        let is_block = matches!(part, BackupPart::Block(..));
        if let Some(effects) = part.effects_mut().filter(|it| it.len() > PIECE_BYTES) {
            let piece = BackupPart::Piece(effects.split_to(PIECE_BYTES));
            self.parts.push_front((shard, std::mem::replace(&mut part, piece)));
        }
        let bytes = part.effects_mut().map_or(0, |effects| effects.len());
        self.block_bytes -= if is_block { bytes } else { 0 };
        if self.block_bytes == 0 {
            self.largest_block_bytes = 0;
        }
        self.unacknowledged_bytes += bytes;
        self.sent_at = now;
        Some(WorkerToClient::BackupPart(shard, part))
    }

    fn is_too_far_behind(&self, now: Time) -> bool {
        self.block_bytes >= MAX_WAITING_BYTES + self.largest_block_bytes
            || (self.block_bytes >= MAX_STALLED_BYTES && now - self.sent_at >= MAX_STALL)
    }
}

impl Backups {
    pub fn handle_ask(&mut self, cx: &mut Context, now: Time, link: Link, ask: BackupAsk) {
        let outbox = self.0.entry(link).or_default();
        match ask {
            BackupAsk::Received(bytes) => {
                outbox.unacknowledged_bytes = outbox.unacknowledged_bytes.saturating_sub(bytes);
            }
            BackupAsk::Begin(shard, worldline, epoch) => {
                if let Err(reason) = tap(cx, link, shard, worldline, epoch) {
                    cx.links.send(link, &WorkerToClient::Refused(reason.to_owned()));
                }
            }
            BackupAsk::Next(shard, steps) => self.step_tap(cx, link, shard, steps),
            BackupAsk::Finish(shard) => self.finish_tap(cx, link, shard),
        }
        self.send_parts(cx, now);
    }

    /// If the shard has gone, the backup learns that from the view.
    fn step_tap(&mut self, cx: &mut Context, link: Link, id: ShardId, steps: u8) {
        let Some(shard) = cx.shards.get_mut(id) else { return };
        let Some(tap) = shard.tap.as_mut().filter(|tap| tap.link == link) else { return };
        // Several steps are asked for at once, so some come after the last.
        let Some(cursor) = &mut tap.cursor else { return };
        // An unused version has no timer, so it might never be committed. Nor need it be.
        let shown = Version(shard.versions.open().0 - u64::from(!shard.versions.is_used()));
        if tap.earlier.back().is_none_or(|(version, _)| *version < shown) {
            tap.earlier.retain(|(version, _)| *version > shard.versions.committed().0);
            tap.earlier.push_back((shown, cursor.clone()));
        }
        let bytes = cx.config.tuning.snapshot_step_bytes * usize::from(steps);
        let (chunk, has_ended) = cursor.step(&shard.store, shard.receipts.chains(), bytes);
        tap.parts.push(BackupPart::Chunk(shown, chunk.into()));
        if has_ended {
            tap.cursor = None;
            tap.parts.push(BackupPart::Ended(shown));
        }
        let outbox = self.0.entry(link).or_default();
        tap.parts.drain(..).for_each(|part| outbox.push(id, part));
    }

    fn finish_tap(&mut self, cx: &mut Context, link: Link, id: ShardId) {
        let tap = cx.shards.get_mut(id).and_then(|shard| shard.tap.as_mut());
        let Some(tap) = tap.filter(|tap| tap.link == link) else { return };
        let outbox = self.0.entry(link).or_default();
        tap.parts.drain(..).chain([BackupPart::Finished]).for_each(|part| outbox.push(id, part));
    }

    pub fn drain_taps(&mut self, cx: &mut Context, now: Time) {
        if self.0.is_empty() {
            return;
        }
        for shard in cx.shards.iter_mut() {
            if let Some(Tap { link, parts, .. }) = &mut shard.tap {
                let outbox = self.0.entry(*link).or_default();
                parts.drain(..).for_each(|part| outbox.push(shard.id, part));
            }
        }
        self.send_parts(cx, now);
    }

    pub fn forget(&mut self, cx: &mut Context, link: Link) {
        if self.0.remove(&link).is_some() {
            cx.shards.iter_mut().for_each(|s| drop(s.tap.take_if(|tap| tap.link == link)));
        }
    }

    fn send_parts(&mut self, cx: &mut Context, now: Time) {
        for (&link, outbox) in &mut self.0 {
            while let Some(message) = outbox.poll(now) {
                cx.links.send(link, &message);
            }
        }
    }

    /// The link of a backup that must be cut off.
    pub fn too_far_behind(&self, now: Time) -> Option<Link> {
        self.0.iter().find(|(_, it)| it.is_too_far_behind(now)).map(|(&link, _)| link)
    }
}

fn tap(
    cx: &mut Context,
    link: Link,
    shard: ShardId,
    worldline: WorldLine,
    epoch: Epoch,
) -> Result<(), &'static str> {
    let current = cx.view.as_ref().ok_or(INTERRUPTED)?.frontier.worldline;
    let shard = cx.shards.get_mut(shard).filter(|s| s.epoch == epoch && s.adoption.is_none());
    let shard = shard.ok_or(INTERRUPTED)?;
    if shard.tap.is_some() {
        return Err("another backup is running");
    }
    let (earlier, parts) = Default::default();
    let cursor = Some(TapCursor::new(shard.begin_snapshot()));
    let tap = shard.tap.insert(Tap { link, cursor, earlier, parts });
    if current != worldline {
        tap.roll_back(current, Version(0));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    fn block(bytes: &Bytes) -> BackupPart {
        BackupPart::Block(Version(1), bytes.clone())
    }

    #[test]
    fn a_block_larger_than_any_frame_goes_in_pieces_however_long_that_takes() {
        let (mut outbox, mut now, mut received) = (Outbox::default(), Time(0), 0);
        let huge = Bytes::from(vec![0; tidemark_proto::MAX_FRAME_BYTES + 1]);
        outbox.push(ShardId(0), block(&huge));
        outbox.push(ShardId(0), block(&huge.slice(..1)));
        while let Some(WorkerToClient::BackupPart(_, mut part)) = outbox.poll(now) {
            let bytes = part.effects_mut().unwrap().len();
            now = now + MAX_STALL / 2;
            assert!(bytes <= PIECE_BYTES && !outbox.is_too_far_behind(now));
            outbox.unacknowledged_bytes -= bytes;
            received += bytes;
        }
        assert_eq!(received, huge.len() + 1);
    }

    #[test]
    fn a_backup_is_cut_off_if_it_stalls_or_stays_slower_than_the_writes() {
        let (mut outbox, mib) = (Outbox::default(), Bytes::from(vec![0; 1 << 20]));
        let mut write = |mibs| {
            (0..mibs).for_each(|_| outbox.push(ShardId(0), block(&mib)));
            while outbox.poll(Time(0)).is_some() {}
            [Time(0), Time(0) + MAX_STALL].map(|now| outbox.is_too_far_behind(now))
        };
        assert_eq!([write(40), write(24), write(256)], [[false; 2], [false, true], [true; 2]]);
    }
}
