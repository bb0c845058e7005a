//! The part of a worker that may block: one shard's directory, on a thread of its own.

use tidemark_dpr::probe::reached;
use tidemark_dpr::{Position, Receipts, ShardId, Tenure};
use tidemark_log::{Ack, Footprint, Fs, Job, Replica};
use tidemark_store::Store;
use tidemark_wire::{Link, Revision};

pub struct DiskTask {
    pub(super) cluster: u128,
    pub(super) shard: ShardId,
    pub(super) work: Work,
}

pub(super) enum Work {
    /// `origin` is the link that the job came on, unless this worker owns the shard.
    Job {
        origin: Option<Link>,
        job: Job,
    },
    Load {
        tenure: Tenure,
        position: Position,
        seed: u64,
    },
    /// Loads a committed position from files that another worker owns, ready for a `Load`.
    Rehearse {
        position: Position,
        seed: u64,
    },
    /// Drops what a rehearsal loaded.
    Forget,
    /// Leaves the files to another process.
    LetGo(Revision),
    Discard,
}

pub struct DiskDone(pub(super) Done);

pub(super) enum Done {
    Acks { origin: Option<Link>, acks: Vec<Ack> },
    Load { tenure: Tenure, result: Result<Box<Recovered>, String> },
    Rehearsal { position: Position, has_worked: bool },
    LetGo(Revision),
}

pub(super) struct Recovered {
    pub store: Store,
    pub receipts: Receipts,
    pub footprint: Footprint,
}

pub struct ShardDisk {
    /// Until the first task says whose directory this is.
    fs: Option<Box<dyn Fs>>,
    replica: Option<Replica>,
    rehearsed: Option<(Position, Box<Recovered>)>,
}

impl ShardDisk {
    pub fn new(fs: Box<dyn Fs>) -> ShardDisk {
        ShardDisk { fs: Some(fs), replica: None, rehearsed: None }
    }

    /// Does the tasks in order. Neighbouring jobs share one sync.
    pub fn run(&mut self, tasks: Vec<DiskTask>) -> Vec<DiskDone> {
        let mut done = Vec::new();
        let mut tasks = tasks.into_iter().peekable();
        while let Some(DiskTask { cluster, shard, work }) = tasks.next() {
            let replica = self.replica.get_or_insert_with(|| {
                Replica::new(self.fs.take().expect("taken once"), cluster, shard)
            });
            let mut rehearsed = self.rehearsed.take();
            if !matches!(work, Work::Load { .. }) && rehearsed.take().is_some() {
                replica.let_go();
            }
            match work {
                Work::Job { origin, job } => {
                    let mut jobs = vec![job];
                    let is_alike = |next: &DiskTask| matches!(next.work, Work::Job { origin: o, .. } if o == origin);
                    while let Some(Work::Job { job, .. }) = tasks.next_if(is_alike).map(|t| t.work)
                    {
                        jobs.push(job);
                    }
                    done.push(DiskDone(Done::Acks { origin, acks: replica.run(jobs) }));
                }
                Work::Load { tenure, position, seed } => {
                    let finished =
                        rehearsed.and_then(|(base, it)| it.finish(replica, base, position));
                    let result = finished.map_or_else(|| recover(replica, position, seed), Ok);
                    done.push(DiskDone(Done::Load { tenure, result }));
                }
                Work::Rehearse { position, seed } => {
                    let mut recovered = Recovered::new(seed);
                    match replica.rehearse(position, &mut |payload| recovered.apply(payload)) {
                        Ok(()) => self.rehearsed = Some((position, recovered)),
                        Err(_) => replica.let_go(),
                    }
                    let has_worked = self.rehearsed.is_some();
                    done.push(DiskDone(Done::Rehearsal { position, has_worked }));
                }
                Work::Forget => {}
                Work::LetGo(revision) => {
                    replica.let_go();
                    done.push(DiskDone(Done::LetGo(revision)));
                }
                Work::Discard => {
                    if let Err(error) = replica.discard() {
                        tracing::warn!(%shard, %error, "could not delete a copy that has moved away");
                    }
                }
            }
        }
        done
    }
}

impl Recovered {
    fn new(seed: u64) -> Box<Recovered> {
        let (store, receipts, footprint) =
            (Store::new(seed), Receipts::default(), Footprint::default());
        Box::new(Recovered { store, receipts, footprint })
    }

    fn apply(&mut self, payload: &[u8]) -> Result<(), String> {
        let (effects, entries) = unpack(payload).ok_or("a payload is cut short")?;
        self.store.apply(effects).map_err(|error| error.to_string())?;
        drop(self.store.take_garbage());
        self.receipts.apply(entries).map_err(|error| error.to_string())
    }

    /// Brings what was rehearsed from `base` to `target`, unless the log between has been pruned.
    fn finish(
        mut self: Box<Self>,
        replica: &mut Replica,
        base: Position,
        target: Position,
    ) -> Option<Box<Self>> {
        self.footprint = replica.load_after(base, target, &mut |it| self.apply(it)).ok()?;
        reached("worker: finishes a load that it has rehearsed");
        Some(self)
    }
}

fn recover(replica: &mut Replica, position: Position, seed: u64) -> Result<Box<Recovered>, String> {
    let mut recovered = Recovered::new(seed);
    let footprint = replica.load(position, &mut |payload| recovered.apply(payload));
    recovered.footprint = footprint.map_err(|error| error.to_string())?;
    Ok(recovered)
}

/// A log block or a snapshot chunk: the store's effects, then receipts, then the receipts' length.
/// It is empty if both are, so that a version that only read is never written.
pub(super) fn pack<T>(
    mut effects: Vec<u8>,
    write_receipts: impl FnOnce(&mut Vec<u8>) -> T,
) -> (Vec<u8>, T) {
    let start = effects.len();
    let result = write_receipts(&mut effects);
    if !effects.is_empty() {
        let receipts_bytes = (effects.len() - start) as u64;
        effects.extend_from_slice(&receipts_bytes.to_le_bytes());
    }
    (effects, result)
}

fn unpack(payload: &[u8]) -> Option<(&[u8], &[u8])> {
    let (both, receipts_bytes) = payload.split_last_chunk()?;
    let start =
        both.len().checked_sub(usize::try_from(u64::from_le_bytes(*receipts_bytes)).ok()?)?;
    Some(both.split_at(start))
}
