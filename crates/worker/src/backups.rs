//! A worker's part in a backup: a *tap* on each shard, which gives a fuzzy snapshot as it is asked
//! for, and the effects of every version as it is sealed.
//!
//! A tap only reads. Nothing waits for it, and one that falls behind is cut off.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidemark_dpr::{ChainNumber, ChainsCursor, Epoch, ShardId, Time, Version, WorldLine};
use tidemark_proto::{BackupAsk, BackupPart, Link, WorkerToClient};
use tidemark_store::SnapshotCursor;

use super::context::Context;
use super::shard::Tap;

/// A longer chunk or block goes in pieces, so neither has a limit on its size.
const PIECE_BYTES: usize = 4 << 20;
/// No more is sent while this much is unacknowledged.
const WINDOW_BYTES: usize = 16 << 20;
/// A backup is cut off if this much of its blocks waits, and it has taken nothing for this long.
const MAX_STALLED_BYTES: usize = 32 << 20;
const MAX_STALL: Duration = Duration::from_secs(2);
/// Even one that is taking them is cut off at this much, not counting the largest block.
const MAX_WAITING_BYTES: usize = 256 << 20;
const INTERRUPTED: &str = "a shard has moved or been rolled back";

/// The backups that are being taken, by their links.
#[derive(Default)]
pub(super) struct Backups(BTreeMap<Link, Outbox>);

/// What one backup is yet to be sent.
#[derive(Default)]
struct Outbox {
    parts: VecDeque<(ShardId, BackupPart)>,
    /// Of the blocks among them. Chunks come only on request, so they cannot pile up.
    block_bytes: usize,
    /// The largest block since the queue was last empty.
    largest_block_bytes: usize,
    unacknowledged_bytes: usize,
    sent_at: Time,
    has_chains: bool,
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
        let answer = match ask {
            BackupAsk::Received(bytes) => {
                outbox.unacknowledged_bytes = outbox.unacknowledged_bytes.saturating_sub(bytes);
                Ok(())
            }
            BackupAsk::WithChains => {
                outbox.has_chains = true;
                Ok(())
            }
            BackupAsk::Begin(shard, worldline, epoch) => {
                tap(cx, (link, outbox.has_chains), shard, worldline, epoch)
            }
            BackupAsk::Next(shard, steps) => self.step_tap(cx, link, shard, steps),
            BackupAsk::Finish(shard) => self.finish_tap(cx, link, shard),
        };
        if let Err(reason) = answer {
            cx.links.send(link, &WorkerToClient::Refused(reason.to_owned()));
        }
        self.send_parts(cx, now);
    }

    fn step_tap(
        &mut self,
        cx: &mut Context,
        link: Link,
        id: ShardId,
        steps: u8,
    ) -> Result<(), &'static str> {
        let shard = cx.shards.get_mut(id).ok_or(INTERRUPTED)?;
        let tap = shard.tap.as_mut().filter(|tap| tap.link == link).ok_or(INTERRUPTED)?;
        // Several steps are asked for at once, so some come after the last.
        let Some(mut cursor) = tap.chains else { return Ok(()) };
        let (mut chunk, budget) =
            (Vec::new(), cx.config.tuning.snapshot_step_bytes * usize::from(steps));
        tap.keys.take_if(|keys| shard.store.snapshot_step(keys, &mut chunk, budget));
        let mut is_over = tap.keys.is_none();
        let chunk = tap.payload(chunk, |out| {
            is_over = is_over && shard.receipts.chains().snapshot_step(&mut cursor, out, budget);
        });
        tap.chains = Some(cursor).filter(|_| !is_over);
        let end = is_over.then(|| {
            // An unused version has no timer, so it might never be committed. Nor need it be.
            Version(shard.versions.open().0 - u64::from(!shard.versions.is_used()))
        });
        let outbox = self.0.entry(link).or_default();
        outbox.push(id, BackupPart::Chunk(chunk.into()));
        end.into_iter().for_each(|end| outbox.push(id, BackupPart::Ended(end)));
        Ok(())
    }

    fn finish_tap(
        &mut self,
        cx: &mut Context,
        link: Link,
        id: ShardId,
    ) -> Result<(), &'static str> {
        let shard = cx.shards.get_mut(id).ok_or(INTERRUPTED)?;
        let tap = shard.tap.take_if(|tap| tap.link == link).ok_or(INTERRUPTED)?;
        if !tap.has_chains && shard.receipts.chains().next() > ChainNumber(0) {
            return Err(
                "this cluster runs chains, which the backup would leave out; use a newer release",
            );
        }
        for part in tap.blocks.into_iter().chain([BackupPart::Finished]) {
            self.0.entry(link).or_default().push(id, part);
        }
        Ok(())
    }

    pub fn drain_taps(&mut self, cx: &mut Context, now: Time) {
        if self.0.is_empty() {
            return;
        }
        for shard in cx.shards.iter_mut() {
            if let Some(Tap { link, blocks, .. }) = &mut shard.tap {
                let outbox = self.0.entry(*link).or_default();
                blocks.drain(..).for_each(|part| outbox.push(shard.id, part));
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
    (link, has_chains): (Link, bool),
    shard: ShardId,
    worldline: WorldLine,
    epoch: Epoch,
) -> Result<(), &'static str> {
    let is_current = cx.view.as_ref().is_some_and(|v| v.frontier.worldline == worldline);
    let shard =
        cx.shards.get_mut(shard).filter(|s| is_current && s.epoch == epoch && s.adoption.is_none());
    let shard = shard.ok_or(INTERRUPTED)?;
    if shard.tap.is_some() {
        return Err("another backup is running; wait for it to end");
    }
    let (keys, chains) = (Some(SnapshotCursor::default()), Some(ChainsCursor::default()));
    shard.tap = Some(Tap { link, keys, chains, has_chains, blocks: Vec::new() });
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
