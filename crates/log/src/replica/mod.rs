//! The disk side: one copy of one shard, on a thread that may block.
//!
//! A replica follows one stream at a time and takes nothing on trust. Each job must be the next in
//! number, each block must continue the chain, and each payload must match the owner's hash. On any
//! doubt or error it closes the stream, and the owner opens another from what is really on disk.

mod beside;
mod directory;
mod error;
mod files;
mod following;
mod index;
mod loading;
mod one_pass;
mod room;
mod scrub;
mod staging;

use std::{io, mem};

use tidemark_dpr::probe::reached;
use tidemark_dpr::{ClusterId, Position, ShardId};
use tidemark_proto::copy::{Ack, Job, Payload, Reach, Reply, StreamId, Work};

use self::directory::Directory;
pub use self::error::LoadError;
use self::files::Span;
pub use self::following::Replay;
pub(crate) use self::room::MIN_FREE_BYTES;
pub use self::room::room_for;
use crate::format::{Footprint, Identity, Kind, Record, digest};
use crate::fs::{Fs, ReadMeter};
use crate::hashed::Recent;

/// One copy of a shard's log and snapshots. Only one may use a directory at a time.
pub struct Replica {
    directory: Directory,
    /// The latest stream heard of. Earlier ones are refused.
    latest: StreamId,
    stream: Option<Stream>,
}

/// The open stream, which is always the latest.
struct Stream {
    id: StreamId,
    found: Option<Reach>,
    sequence: u64,
    /// `None` while a copy that found nothing waits for a snapshot.
    tip: Option<Position>,
    snapshot: Option<Snapshot>,
    /// Blocks of this batch that are not yet written.
    blocks: Vec<(Record, Payload)>,
    /// The front of the next block or chunk. It is no larger than what the owner holds in memory.
    pieces: Vec<u8>,
    owes_ack: bool,
    unwritable: Option<String>,
    /// Whether its files are known to lead to a committed position, and on from there to `tip`.
    has_committed: bool,
    /// The offset that `tip` must reach before the copy is swept. `None` once it has been.
    whole_at: Option<u64>,
}

struct Snapshot {
    begin: Position,
    /// The chain of the chunks so far.
    chunks: Position,
    /// Records of this batch that are not yet written.
    records: Vec<(Record, Payload)>,
}

impl From<LoadError> for Reply {
    fn from(error: LoadError) -> Self {
        match error {
            LoadError::Unwritable { .. } => Reply::Failed(error.to_string()),
            _ => Reply::Damaged(error.to_string()),
        }
    }
}

impl Replica {
    /// Does no I/O. The files are verified when they are first needed.
    pub fn new(fs: Box<dyn Fs>, cluster: ClusterId, shard: ShardId) -> Self {
        let directory = Directory::new(fs, Identity { cluster, shard });
        Self { directory, latest: StreamId::default(), stream: None }
    }

    /// Sets the size at which a segment is followed by another, so that small tests get many.
    #[must_use]
    pub fn with_segment_bytes(mut self, bytes: u64) -> Self {
        self.directory.segment_bytes = bytes;
        self
    }

    /// Has it count what it reads in order to load or to open a stream.
    #[must_use]
    pub fn with_meter(mut self, meter: ReadMeter) -> Self {
        self.directory.meter = meter;
        self
    }

    /// Does a batch of jobs, with one sync for all the blocks unless a snapshot divides them.
    /// One ack may answer many jobs.
    pub fn run(&mut self, jobs: Vec<Job>) -> Vec<Ack> {
        let mut acks = self.stage(jobs);
        self.finish_batch(&mut acks);
        acks
    }

    /// Does the jobs, all but writing the last blocks and acknowledging them.
    fn stage(&mut self, jobs: Vec<Job>) -> Vec<Ack> {
        let mut acks = Vec::new();
        // A garbled job cannot even be trusted for its epoch, so it is treated as lost.
        for job in jobs.into_iter().filter(|job| !job.is_garbled()) {
            let stream = job.stream;
            if stream > self.latest {
                self.finish_batch(&mut acks);
                self.close();
                self.latest = stream;
            }
            if let Err(reply) = self.handle(job) {
                if stream == self.latest {
                    self.close();
                }
                if acks.last().is_none_or(|last| last.stream != stream) {
                    acks.push(Ack { stream, reply });
                }
            }
        }
        acks
    }

    /// Recovers `target`: gives `apply` a snapshot's chunks and then the blocks from its begin, each
    /// verified, in order. It works even if the disk takes no writes.
    pub fn load(
        &mut self,
        target: Position,
        apply: &mut dyn FnMut(&[u8]) -> Result<(), String>,
    ) -> Result<Footprint, LoadError> {
        self.close();
        self.directory.load(target, apply)
    }

    /// Whether the job may have it read all its files. An `Open` that is only a repeat does not.
    pub fn may_read_for(&self, job: &Job) -> bool {
        job.is_open() && self.stream.as_ref().is_none_or(|stream| stream.id != job.stream)
    }

    /// Verifies the files now, and not when a stream opens. That is also when any error is reported.
    pub fn read_files(&mut self) {
        if self.stream.is_none() {
            let _ = self.directory.refresh_changed();
        }
    }

    /// Reads the blocks that end at `loaded`, as many as fit in `bytes`. They only save a refill,
    /// so after an error there are none.
    pub fn recent(&mut self, loaded: Position, bytes: u64) -> Recent {
        self.directory.recent(loaded, bytes).unwrap_or_default()
    }

    /// Deletes the copy, unless its files are another cluster's.
    pub fn discard(&mut self) -> io::Result<()> {
        self.close();
        if self.directory.fs.keeps_unarchived() {
            // Shared logs are not kept, and the next copy may have begun after these blocks.
            let _ = self.directory.refresh_changed().and_then(|()| self.directory.file_staged());
        }
        self.directory.discard().map_err(io::Error::other)
    }

    fn handle(&mut self, job: Job) -> Result<(), Reply> {
        self.check_fence(job.stream)?;
        let Some(stream) = &mut self.stream else {
            let Work::Open { offers, committed } = job.work else { return Err(Reply::Reopen) };
            return self.open(job.stream, offers, committed);
        };
        stream.owes_ack = true;
        match job.work {
            Work::Open { .. } => Ok(()),
            Work::Probe if job.sequence == stream.sequence => {
                if self.directory.is_as_indexed()? && self.directory.confirm_staged()? {
                    stream.check_writable(&mut self.directory);
                    return Ok(());
                }
                reached("log: a probe finds that files have changed");
                let dir = self.directory.fs.location();
                tracing::warn!("something else has changed the files in {dir}; reading them again");
                Err(Reply::Changed)
            }
            work if job.sequence == stream.sequence + 1 => {
                stream.sequence += 1;
                stream.perform(work, &mut self.directory)
            }
            _ => Err(Reply::Reopen),
        }
    }

    fn check_fence(&self, stream: StreamId) -> Result<(), Reply> {
        let epoch = self.latest.epoch.max(self.directory.epoch_on_disk);
        if stream.epoch < epoch {
            reached("log: an old owner wakes and is refused");
            return Err(Reply::Fenced(epoch));
        }
        if stream < self.latest { Err(Reply::Reopen) } else { Ok(()) }
    }

    fn open(
        &mut self,
        id: StreamId,
        mut offers: Vec<Position>,
        committed: Position,
    ) -> Result<(), Reply> {
        self.directory.refresh_changed()?;
        self.check_fence(id)?;
        self.directory.sweep_own();
        let owners_tip = offers.iter().map(|offer| offer.offset).max().unwrap_or(0);
        if self.directory.is_unsynced {
            // What it read may never have been synced, unless it is committed.
            offers.retain(|offer| offer.offset <= committed.offset);
        }
        let found = self.directory.index.best_of(offers);
        if found.is_some_and(|reach| reach.tip.offset == owners_tip) {
            self.directory.room.forget_failed_blocks();
        }
        if let Some(reach) = found.filter(|_| self.directory.has_inherited())
            && let Ok(plan) = self.directory.index.plan(reach.tip.min(committed))
        {
            self.directory.index.drop_replaced(&plan);
        }
        let has_committed = found.is_some_and(|reach| reach.floor <= committed);
        let stream = self.stream.insert(Stream {
            id,
            found,
            sequence: 0,
            tip: found.map(|reach| reach.tip),
            snapshot: None,
            blocks: Vec::new(),
            pieces: Vec::new(),
            owes_ack: true,
            unwritable: None,
            has_committed,
            whole_at: Some(owners_tip),
        });
        stream.sweep_if_whole(&mut self.directory);
        stream.check_writable(&mut self.directory);
        Ok(())
    }

    fn close(&mut self) {
        self.stream = None;
        self.directory.abandon_snapshot();
    }

    fn finish_batch(&mut self, acks: &mut Vec<Ack>) {
        let Some(stream) = self.stream.as_mut().filter(|stream| stream.owes_ack) else { return };
        stream.owes_ack = false;
        let (sequence, found) = (stream.sequence, stream.found);
        let (id, flushed) = (stream.id, stream.flush(&mut self.directory));
        let (unwritable, free_bytes) = (stream.unwritable.clone(), self.directory.room.news.take());
        let done = Reply::Done { sequence, found, unwritable, free_bytes };
        match flushed {
            Ok(()) => stream.sweep_if_whole(&mut self.directory),
            Err(_) => self.close(),
        }
        acks.push(Ack { stream: id, reply: flushed.map_or_else(Reply::from, |()| done) });
    }
}

impl Stream {
    /// A file or shared log that seems to hold nothing may only have been misread, and the owner may have
    /// loaded nothing. So they go only once the copy is whole without them. It must have reached the
    /// owner's tip, since an earlier owner's report may yet commit any block up to there.
    fn sweep_if_whole(&mut self, directory: &mut Directory) {
        let tip = self.tip.filter(|_| self.has_committed).map(|tip| tip.offset);
        if self.whole_at.take_if(|offset| tip >= Some(*offset)).is_some() {
            directory.release_shared_logs();
            directory.sweep();
            if directory.has_inherited() {
                // Only so that the shared log can go. Its blocks count either way.
                let _ = directory.append_blocks(&[]);
            }
        }
    }

    fn check_writable(&mut self, directory: &mut Directory) {
        self.unwritable = directory.check_writable().err().map(|error| error.to_string());
    }

    fn perform(&mut self, mut work: Work, directory: &mut Directory) -> Result<(), Reply> {
        if let Some(payload) = work.payload_mut().filter(|_| !self.pieces.is_empty()) {
            self.pieces.extend_from_slice(&payload.bytes);
            payload.bytes = mem::take(&mut self.pieces).into();
        }
        let epoch = self.id.epoch;
        let record =
            |kind, position, payload| (Record::new(kind, epoch, position, &payload), payload);
        match (work, &mut self.snapshot) {
            (Work::Block { payload, .. } | Work::Chunk(payload), _) if !payload.is_intact() => {
                return Err(refusal(directory, "a payload was damaged on its way to this copy"));
            }
            (Work::Block { prev, payload }, _) if self.tip == Some(prev) && payload.len() > 0 => {
                let block = record(Kind::Block, prev, payload);
                self.tip = Some(block.0.end());
                self.blocks.push(block);
            }
            (Work::BeginSnapshot { begin }, None) if self.tip.is_none_or(|tip| tip == begin) => {
                self.flush(directory)?;
                directory.begin_snapshot(self.tip.is_none())?;
                let records = vec![record(Kind::Begin, begin, Payload::new(Vec::new()))];
                self.snapshot = Some(Snapshot { begin, chunks: Position::default(), records });
                self.tip = Some(begin);
            }
            (Work::Chunk(payload), Some(snapshot)) => {
                let chunk = record(Kind::Chunk, snapshot.chunks, payload);
                snapshot.chunks = chunk.0.end();
                snapshot.records.push(chunk);
            }
            // A load uses it only if its end is on the chain. A refill has nothing else, so it ends at the tip.
            (Work::EndSnapshot { end }, Some(snapshot))
                if self.tip == Some(end)
                    || (!directory.is_refilling()
                        && (snapshot.begin.offset..self.tip.map_or(0, |tip| tip.offset))
                            .contains(&end.offset)) =>
            {
                let mut records = mem::take(&mut snapshot.records);
                records.push(record(Kind::End, end, Payload::new(digest(snapshot.chunks))));
                directory
                    .append_to_snapshot(&records, Some(Span { begin: snapshot.begin, end }))?;
                self.snapshot = None;
            }
            (Work::Clear, None) if self.tip.is_none() => directory.clear()?,
            (Work::Check, _) if directory.is_as_indexed()? && directory.confirm_staged()? => {}
            (Work::Check, _) => return Err(Reply::Changed),
            (Work::Piece(bytes), _) => self.pieces.extend_from_slice(&bytes),
            (Work::Scrub { .. }, _) if !directory.is_as_indexed()? => return Err(Reply::Changed),
            (Work::Scrub { bytes }, _) => {
                // Shared logs are not scrubbed, so nothing may stay in one for long. If the disk is full
                // the next probe says so, and the files can be checked all the same.
                let _ = directory.file_staged();
                directory.scrub(bytes)?;
            }
            (Work::Prune { committed }, _) => {
                self.flush(directory)?;
                directory.prune(committed)?;
                directory.measure_room();
                self.has_committed = self.has_committed || directory.index.plan(committed).is_ok();
            }
            _ => return Err(refusal(directory, "a job does not follow from the one before it")),
        }
        Ok(())
    }

    /// Writes the batch. Blocks go before snapshot chunks, because commits need the blocks and the
    /// disk may have room for only one of the two.
    fn flush(&mut self, directory: &mut Directory) -> Result<(), LoadError> {
        if !self.blocks.is_empty() {
            directory.append_blocks(&mem::take(&mut self.blocks))?;
        }
        match &mut self.snapshot {
            Some(Snapshot { records, .. }) if !records.is_empty() => {
                directory.append_to_snapshot(&mem::take(records), None)
            }
            _ => Ok(()),
        }
    }
}

fn refusal(directory: &Directory, what: &str) -> Reply {
    let shard = directory.identity.shard;
    Reply::Failed(format!("shard {shard}: {what}; if this recurs, check the network and memory"))
}
