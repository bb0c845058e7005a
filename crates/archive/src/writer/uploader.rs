//! Carries out an order: reads a node's files, and uploads what was asked for. These calls block.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, mem};

use tidemark_dpr::{NodeId, Position, ShardId};
use tidemark_log::{BlockFinder, ReadMeter, Volume};
use tidemark_proto::copy::Payload;

use super::messages::{Order, Outcome, Span, Task};
use super::requests::is_claimed_by;
use crate::error::Result;
use crate::{Bucket, Extent, Object, ObjectId, Run, Snapshot, Url};

/// An object of this size is followed by another. One connection to S3 carries about two a second.
const OBJECT_BYTES: usize = 32 << 20;
const MAX_UPLOADS: usize = 4;
/// Payloads are gathered up to this much, and then make an extent.
const EXTENT_BYTES: u64 = 8 << 20;
/// No snapshot is begun after an order has taken this long, since its position is then out of date.
const SNAPSHOTS_WITHIN: Duration = Duration::from_secs(1);
/// Any two copies commit a block, so the owner's own may be a moment behind.
const LATE_COPY: Duration = Duration::from_millis(50);

/// Lets another thread tell an uploader that works, or waits for the store, from one whose disk hangs.
#[derive(Clone, Default)]
pub struct Activity {
    meter: ReadMeter,
    is_reading: Arc<AtomicBool>,
}

impl Activity {
    /// How much it has read so far, if it is reading now.
    pub fn bytes_read(&self) -> Option<u64> {
        self.is_reading.load(Ordering::Relaxed).then(|| self.meter.bytes())
    }

    fn set_reading(&self, is_reading: bool) {
        self.is_reading.store(is_reading, Ordering::Relaxed);
    }
}

pub struct Uploader {
    node: NodeId,
    volume: Arc<dyn Volume>,
    finder: Option<BlockFinder>,
    activity: Activity,
    /// Whether the last order was stored.
    has_worked: bool,
}

impl Uploader {
    pub fn new(node: NodeId, volume: Arc<dyn Volume>, activity: Activity) -> Uploader {
        Uploader { node, volume, finder: None, activity, has_worked: false }
    }

    /// Everything that the outcomes name is durable.
    pub fn run(
        &mut self,
        bucket: &Bucket,
        order: &Order,
    ) -> std::result::Result<Vec<Outcome>, String> {
        let url = bucket.url();
        // A bucket stays what it is, but a directory may be unmounted at any time.
        let is_known = mem::take(&mut self.has_worked) && matches!(url, Url::S3 { .. });
        if !is_known && !is_claimed_by(bucket, order.cluster).map_err(|it| it.to_string())? {
            return Err(format!("{url} is not the leader's archive; every node must share it"));
        }
        let mut objects = Objects::new(bucket, self.node, order, &self.activity);
        self.activity.set_reading(true);
        self.finder.take_if(|it| it.cluster() != order.cluster);
        let meter = self.activity.meter.clone();
        let new = || BlockFinder::new(self.volume.clone(), order.cluster, meter);
        let finder = self.finder.get_or_insert_with(new);
        finder.begin_round();
        let outcomes = match order.task {
            Task::Runs => store_all_runs(finder, &order.spans, &mut objects),
            Task::Snapshots => store_snapshots(finder, &order.spans, &mut objects),
        };
        self.activity.set_reading(false);
        objects.finish().map_err(|error| error.to_string())?;
        self.has_worked = true;
        Ok(outcomes)
    }
}

fn store_all_runs(finder: &mut BlockFinder, spans: &[Span], objects: &mut Objects) -> Vec<Outcome> {
    let mut outcomes = Vec::from_iter(spans.iter().map(|&it| store_runs(finder, it, objects)));
    if outcomes.iter().any(|it| matches!(it, Outcome::Lacking)) {
        thread::sleep(LATE_COPY);
        finder.begin_round();
        for (outcome, &span) in outcomes.iter_mut().zip(spans) {
            if matches!(outcome, Outcome::Lacking) {
                *outcome = store_runs(finder, span, objects);
            }
        }
    }
    outcomes
}

fn store_snapshots(finder: &BlockFinder, spans: &[Span], objects: &mut Objects) -> Vec<Outcome> {
    let began = Instant::now();
    let store = |&Span { shard, to, .. }: &Span| {
        if began.elapsed() > SNAPSHOTS_WITHIN {
            return Outcome::Deferred;
        }
        let Some((replay, blocks)) = finder.open_whole(shard, to) else { return Outcome::Lacking };
        let (mut batch, mut chunks) = (Batch::default(), Vec::new());
        let mut add = |payload| {
            batch.push(payload);
            chunks.extend(batch.take_if_full().map(|it| objects.add(&it)));
            objects.check().map_err(|error| error.to_string())
        };
        let is_whole = replay.run(&mut |payload| add(Payload::new(payload.to_vec())))
            && blocks.into_iter().try_for_each(add).is_ok();
        chunks.extend(batch.take().map(|it| objects.add(&it)));
        let snapshot = Snapshot { shard, position: to, chunks };
        if is_whole { Outcome::Snapshot(snapshot) } else { Outcome::Lacking }
    };
    spans.iter().map(store).collect()
}

fn store_runs(finder: &mut BlockFinder, span: Span, objects: &mut Objects) -> Outcome {
    let (mut batch, mut runs, mut from) = (Batch::default(), Vec::new(), span.from);
    let read = objects.check().and_then(|()| {
        finder.read(span.shard, span.from, span.to, &mut |prev, block| {
            from = if batch.payloads.is_empty() { prev } else { from };
            batch.push(block);
            runs.extend(batch.take_if_full().map(|it| objects.add_run(span.shard, from, &it)));
            objects.check()
        })
    });
    if let Err(error) = read {
        tracing::debug!(shard = %span.shard, "cannot archive the log: {error}");
        return Outcome::Lacking;
    }
    runs.extend(batch.take().map(|it| objects.add_run(span.shard, from, &it)));
    if runs.is_empty() {
        Outcome::Lacking
    } else {
        Outcome::Runs(runs, finder.footprint(span.shard))
    }
}

/// The payloads of the next extent.
#[derive(Default)]
struct Batch {
    payloads: Vec<Payload>,
    bytes: u64,
}

impl Batch {
    fn push(&mut self, payload: Payload) {
        self.bytes += payload.len();
        self.payloads.push(payload);
    }

    fn take_if_full(&mut self) -> Option<Vec<Payload>> {
        (self.bytes >= EXTENT_BYTES).then(|| self.take())?
    }

    fn take(&mut self) -> Option<Vec<Payload>> {
        Some(mem::take(self).payloads).filter(|it| !it.is_empty())
    }
}

/// One order's objects. Each is uploaded as soon as it is full, while the next is being filled.
struct Objects {
    bucket: Bucket,
    node: NodeId,
    period: u32,
    /// What one of them is expected to take.
    object_bytes: usize,
    activity: Activity,
    open: Option<Object>,
    uploads: VecDeque<JoinHandle<Result<()>>>,
    /// Of all that it has begun to upload.
    names: Vec<String>,
    outcome: Result<()>,
}

impl Objects {
    fn new(bucket: &Bucket, node: NodeId, order: &Order, activity: &Activity) -> Objects {
        let logged: u64 = order.spans.iter().map(|it| it.to.offset - it.from.offset).sum();
        let most = OBJECT_BYTES + 2 * EXTENT_BYTES as usize;
        let (period, object_bytes) = (order.period, most.min((logged + logged / 16) as usize));
        let (bucket, activity, uploads) = (bucket.clone(), activity.clone(), VecDeque::new());
        Objects {
            bucket,
            node,
            period,
            object_bytes,
            activity,
            open: None,
            uploads,
            names: Vec::new(),
            outcome: Ok(()),
        }
    }

    fn add(&mut self, payloads: &[Payload]) -> Extent {
        self.object().add(payloads)
    }

    fn add_run(&mut self, shard: ShardId, from: Position, blocks: &[Payload]) -> Run {
        self.object().add_run(shard, from, blocks)
    }

    fn object(&mut self) -> &mut Object {
        if self.open.as_ref().is_some_and(|it| it.size() >= OBJECT_BYTES) {
            self.activity.set_reading(false);
            self.upload(MAX_UPLOADS - 1);
            self.activity.set_reading(true);
        }
        self.open.get_or_insert_with(|| {
            let mut object = Object::new(ObjectId::new(self.node, self.period));
            object.reserve(self.object_bytes);
            object
        })
    }

    /// Begins to upload the open object, and waits until only `left` uploads are under way.
    fn upload(&mut self, left: usize) {
        if let Some(object) = self.open.take().filter(|_| self.outcome.is_ok()) {
            let bucket = self.bucket.clone();
            self.names.push(object.id().to_string());
            self.uploads.push_back(thread::spawn(move || bucket.put_object(object)));
        }
        while self.uploads.len() > left {
            let upload = self.uploads.pop_front().expect("there are some");
            let uploaded = upload.join().expect("an upload does not panic");
            self.outcome = mem::replace(&mut self.outcome, Ok(())).and(uploaded);
        }
    }

    /// Fails once an upload has, so that no more is read.
    fn check(&self) -> io::Result<()> {
        self.outcome.as_ref().copied().map_err(|_| io::Error::other("an upload has failed"))
    }

    fn finish(mut self) -> Result<()> {
        self.upload(0);
        // No entry will name them, and each repeat would take more of a store that may be full.
        if self.outcome.is_err() && self.names.len() > 1 {
            let _ = self.bucket.delete(self.names);
        }
        self.outcome
    }
}
