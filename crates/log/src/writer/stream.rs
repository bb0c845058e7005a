//! The owner's end of one open stream: what has been sent, what is acknowledged, and what is next.
//!
//! Blocks are not queued for each copy. A stream is a cursor into the shared [`Retained`], and a short
//! queue of snapshot jobs, each waiting for the cursor to reach its place in the log.

use std::collections::VecDeque;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{Position, Time};
use tidemark_proto::copy::{Payload, Reach, Work};

use super::retained::Retained;
use super::{Limits, Recipient};
use crate::format::padded;

pub(super) struct Stream {
    /// What the copy said when the stream opened.
    pub found: Option<Reach>,
    /// `None` while the copy waits for a refill.
    pub progress: Option<Progress>,
    /// It found nothing, and no snapshot has begun.
    pub needs_refill: bool,
    /// The copy can recover the positions from here to `synced`. `None` until a refill has ended.
    pub floor: Option<Position>,
    /// The number of the last job sent.
    pub sequence: u64,
    /// When the copy last acknowledged a job, or last had none to acknowledge.
    pub heard_at: Time,
    /// Its disk has failed a write and still takes none, so it is sent no block or snapshot.
    pub is_on_hold: bool,
    /// The snapshot that it is taking, and how much of that it has been given.
    pub snapshot: Option<Recipient>,
    pub produced_bytes: u64,
    /// That snapshot's window, if it is more than the usual one.
    pub wide_window_bytes: u64,
    /// The offsets at which snapshots began whose ends are not yet acknowledged.
    begun_at: VecDeque<u64>,
    /// The same for the last one that is.
    pub compacted_to: Option<u64>,
    /// The copy is told to prune once this offset is committed.
    prune_at: Option<u64>,
    is_cleared: bool,
    /// Snapshot jobs, each with the offset that the blocks must reach first.
    queued: VecDeque<(u64, Work)>,
    /// What is left of a job that is going in pieces. Nothing else is sent until it has gone.
    remainder: Option<(Work, Unacked)>,
    unacked: VecDeque<Unacked>,
    pub unacked_blocks: u64,
    unacked_log_bytes: u64,
    pub unacked_piece_bytes: u64,
    /// Snapshot jobs, queued or unacknowledged.
    snapshot_bytes: u64,
    /// Checks, queued or unacknowledged.
    checks: usize,
}

#[derive(Clone, Copy)]
pub(super) struct Progress {
    pub synced: Position,
    pub sent: Position,
}

impl Progress {
    pub fn at(position: Position) -> Self {
        Self { synced: position, sent: position }
    }
}

enum Unacked {
    Block { bytes: u64, end: Position },
    Other { bytes: u64, ends_snapshot: Option<Position> },
    Piece { bytes: u64 },
    Check,
}

impl Stream {
    pub fn new(found: Option<Reach>, committed: Position, now: Time) -> Self {
        let mut stream = Self {
            found,
            progress: found.map(|reach| Progress::at(reach.tip)),
            needs_refill: found.is_none(),
            floor: found.map(|reach| reach.floor),
            sequence: 0,
            heard_at: now,
            is_on_hold: false,
            snapshot: None,
            produced_bytes: 0,
            wide_window_bytes: 0,
            begun_at: VecDeque::new(),
            compacted_to: None,
            // The last prune may have been lost with the last stream.
            prune_at: found.filter(|reach| reach.tip != Position::default()).map(|_| 0),
            is_cleared: false,
            queued: VecDeque::new(),
            remainder: None,
            unacked: VecDeque::new(),
            unacked_blocks: 0,
            unacked_log_bytes: 0,
            unacked_piece_bytes: 0,
            snapshot_bytes: 0,
            checks: 0,
        };
        stream.prune(committed);
        stream
    }

    /// Asks whether the copy still has its files, ahead of whatever is queued.
    pub fn check(&mut self) {
        self.checks += 1;
        self.queued.push_front((0, Work::Check));
    }

    pub fn is_checking(&self) -> bool {
        self.checks > 0
    }

    /// Whether the copy can recover `position`, which must be on the owner's chain.
    pub fn holds(&self, position: Position) -> bool {
        self.floor.zip(self.progress).is_some_and(|(floor, progress)| {
            (floor.offset..=progress.synced.offset).contains(&position.offset)
        })
    }

    /// Whether a rollback to `position` would undo something that the copy has had or is due.
    pub fn outruns(&self, position: Position) -> bool {
        self.snapshot.is_some()
            || self.progress.is_some_and(|progress| progress.sent.offset > position.offset)
            || self.queued.iter().any(|(after, _)| *after > position.offset)
    }

    pub fn is_waiting(&self) -> bool {
        !self.unacked.is_empty()
    }

    /// The size of the jobs that are queued or unacknowledged.
    pub fn pending_bytes(&self) -> u64 {
        self.unacked_log_bytes + self.unacked_piece_bytes + self.snapshot_bytes
    }

    /// Whether blocks up to `tip` wait for room in the window.
    pub fn holds_back_blocks(&self, tip: Position, limits: &Limits) -> bool {
        self.unacked_log_bytes.max(self.unacked_piece_bytes) >= limits.log_window_bytes
            && self.progress.is_some_and(|at| at.sent != tip)
    }

    pub fn awaits_refill(&self) -> bool {
        self.needs_refill && !self.is_on_hold
    }

    pub fn blocks_snapshot(&self, limits: &Limits) -> bool {
        self.snapshot.is_some()
            && self.snapshot_bytes >= limits.snapshot_window_bytes.max(self.wide_window_bytes)
    }

    /// Has a copy that waits for a refill delete its files.
    pub fn clear(&mut self) {
        if self.needs_refill && !std::mem::replace(&mut self.is_cleared, true) {
            self.enqueue(0, Work::Clear);
        }
    }

    pub fn begin_snapshot(&mut self, to: Recipient, begin: Position) {
        self.progress.get_or_insert(Progress::at(begin));
        (self.snapshot, self.needs_refill) = (Some(to), false);
        (self.produced_bytes, self.wide_window_bytes) = (0, 0);
        self.begun_at.push_back(begin.offset);
        self.enqueue(begin.offset, Work::BeginSnapshot { begin });
    }

    pub fn snapshot_chunk(&mut self, chunk: Payload) {
        self.produced_bytes += padded(chunk.len());
        self.enqueue(0, Work::Chunk(chunk));
    }

    pub fn end_snapshot(&mut self, end: Position) {
        (self.snapshot, self.prune_at) = (None, Some(end.offset));
        self.enqueue(end.offset, Work::EndSnapshot { end });
    }

    pub fn prune(&mut self, committed: Position) {
        if self.prune_at.take_if(|at| *at <= committed.offset).is_some() {
            self.enqueue(committed.offset, Work::Prune { committed });
        }
    }

    /// Whether the copy is whole, and has only blocks to take.
    pub fn is_at_rest(&self) -> bool {
        self.floor.is_some() && self.snapshot.is_none() && self.snapshot_bytes == 0
    }

    /// Only a whole copy with no snapshot job waiting is asked, so scrubs never pile up. Says whether it is.
    pub fn scrub(&mut self, bytes: u64) -> bool {
        self.is_at_rest().then(|| self.enqueue(0, Work::Scrub { bytes })).is_some()
    }

    /// The next job, which takes the next `sequence`.
    pub fn poll(&mut self, retained: &Retained, limits: &Limits, now: Time) -> Option<Work> {
        if self.unacked_piece_bytes >= limits.log_window_bytes {
            return None;
        }
        let (mut work, mut unacked) =
            self.remainder.take().or_else(|| self.next(retained, limits))?;
        if let Some(payload) = work.payload_mut().filter(|it| it.bytes.len() > limits.piece_bytes) {
            reached("log: a payload goes in pieces");
            let (piece, bytes) =
                (payload.bytes.split_to(limits.piece_bytes), limits.piece_bytes as u64);
            self.unacked_piece_bytes += bytes;
            self.remainder = Some((work, unacked));
            (work, unacked) = (Work::Piece(piece), Unacked::Piece { bytes });
        }
        if self.unacked.is_empty() {
            self.heard_at = now;
        }
        self.unacked.push_back(unacked);
        self.sequence += 1;
        Some(work)
    }

    /// A queued job if its place in the log has been reached, or else a block.
    fn next(&mut self, retained: &Retained, limits: &Limits) -> Option<(Work, Unacked)> {
        let sent = self.progress.map_or(0, |progress| progress.sent.offset);
        if self.queued.front().is_some_and(|(after, _)| *after <= sent) {
            let (_, work) = self.queued.pop_front()?;
            let mut ends_snapshot = None;
            match work {
                Work::EndSnapshot { end } => ends_snapshot = Some(end),
                Work::Prune { committed } => self.floor = self.floor.map(|f| f.max(committed)),
                Work::Check => return Some((work, Unacked::Check)),
                _ => {}
            }
            let bytes = padded(work.bytes() as u64);
            Some((work, Unacked::Other { bytes, ends_snapshot }))
        } else if self.unacked_log_bytes < limits.log_window_bytes && !self.is_on_hold {
            let progress = self.progress.as_mut()?;
            let block = retained.after(progress.sent)?;
            let prev = std::mem::replace(&mut progress.sent, block.end);
            let bytes = padded(block.payload.len());
            self.unacked_blocks += 1;
            self.unacked_log_bytes += bytes;
            let work = Work::Block { prev, payload: block.payload.clone() };
            Some((work, Unacked::Block { bytes, end: block.end }))
        } else {
            None
        }
    }

    /// Takes in that every job up to `sequence` is done. Says whether that covered a block.
    pub fn acknowledge(&mut self, sequence: u64, retained: &Retained, now: Time) -> bool {
        let still_unacked = self.sequence.saturating_sub(sequence) as usize;
        let done = self.unacked.len().saturating_sub(still_unacked);
        let before = self.unacked_blocks;
        for job in self.unacked.drain(..done) {
            self.heard_at = now;
            match job {
                Unacked::Block { bytes, end } => {
                    self.unacked_log_bytes -= bytes;
                    self.unacked_blocks -= 1;
                    self.progress.iter_mut().for_each(|progress| progress.synced = end);
                }
                Unacked::Other { bytes, ends_snapshot } => {
                    self.snapshot_bytes -= bytes;
                    if ends_snapshot.is_some() {
                        self.compacted_to = self.begun_at.pop_front();
                    }
                    // A prune may already be on its way, so claim nothing below what is committed.
                    self.floor =
                        self.floor.or(ends_snapshot.map(|end| end.max(retained.committed())));
                }
                Unacked::Piece { bytes } => self.unacked_piece_bytes -= bytes,
                Unacked::Check => self.checks -= 1,
            }
        }
        self.unacked_blocks != before
    }

    fn enqueue(&mut self, after: u64, work: Work) {
        self.snapshot_bytes += padded(work.bytes() as u64);
        self.queued.push_back((after, work));
    }
}
