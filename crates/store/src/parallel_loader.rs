//! Applying a large load on several threads, while the caller goes on reading and verifying it.
//!
//! *Splitters* take batches of payloads in turn, and divide their effects among the store's parts. Each part
//! has an *applier*, which takes its shares from the splitters in the same turn, and so in the log's order.
//! A small load starts no thread, and so neither does the simulator (journal/306-loading-in-parts.md).

use std::mem::take;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};

use crate::keyspace::Keyspace;
use crate::loader::Share;
use crate::{Loader, Store};

const SMALL_LOAD_BYTES: usize = if cfg!(test) { 64 } else { 8 << 20 };
const BATCH_BYTES: usize = if cfg!(test) { 64 } else { 1 << 20 };
/// How many shares may wait between one splitter and one applier.
const SHARES_AHEAD: usize = 2;
/// With more, reading the files is the slowest step.
const MAX_PARTS: usize = 8;
const PARTS_PER_SPLITTER: usize = 2;

pub struct ParallelLoader {
    seed: u64,
    batch: Batch,
    spare_cores: fn() -> usize,
    /// `None` while the load is small.
    mode: Option<Mode>,
    has_failed: bool,
}

enum Mode {
    Alone(Box<Loader>),
    Threads(Threads),
}

#[derive(Default)]
struct Batch {
    payloads: Vec<Vec<u8>>,
    bytes: usize,
}

struct Threads {
    /// The first has the next turn.
    inputs: Vec<SyncSender<Batch>>,
    splitters: Vec<JoinHandle<Option<u64>>>,
    appliers: Vec<JoinHandle<Option<Keyspace>>>,
}

impl ParallelLoader {
    /// `spare_cores` is asked how many cores it may use, once the load has turned out to be large.
    pub fn new(seed: u64, spare_cores: fn() -> usize) -> ParallelLoader {
        ParallelLoader { seed, batch: Batch::default(), spare_cores, mode: None, has_failed: false }
    }

    /// It may hear late of effects that were rejected, or only as it finishes.
    pub fn apply(&mut self, effects: &[u8]) -> Result<(), &'static str> {
        if let Some(Mode::Alone(loader)) = &mut self.mode {
            self.has_failed |= loader.apply(effects).is_err();
        } else {
            self.batch.payloads.push(effects.to_vec());
            self.batch.bytes += effects.len() + size_of::<Vec<u8>>();
            if self.batch.bytes >= if self.mode.is_some() { BATCH_BYTES } else { SMALL_LOAD_BYTES }
            {
                self.flush(self.spare_cores);
            }
        }
        if self.has_failed { Err("some effects were rejected") } else { Ok(()) }
    }

    fn flush(&mut self, cores: fn() -> usize) {
        let (seed, batch) = (self.seed, take(&mut self.batch));
        let alone = || Mode::Alone(Box::new(Loader::new(seed)));
        let choose = || Threads::start(seed, cores()).map_or_else(alone, Mode::Threads);
        match self.mode.get_or_insert_with(choose) {
            Mode::Alone(loader) => {
                self.has_failed |= batch.payloads.into_iter().any(|it| loader.apply(&it).is_err());
            }
            Mode::Threads(Threads { inputs, .. }) => {
                self.has_failed |= inputs[0].send(batch).is_err();
                inputs.rotate_left(1);
            }
        }
    }

    pub fn finish(mut self) -> Option<Store> {
        self.flush(|| 1);
        let store = match self.mode? {
            Mode::Alone(loader) => loader.finish(),
            Mode::Threads(Threads { inputs, splitters, appliers }) => {
                drop(inputs);
                let (omitted, parts) = join(splitters).zip(join(appliers))?;
                Store::holding(Keyspace::join(parts), omitted.iter().sum())
            }
        };
        (!self.has_failed).then_some(store)
    }
}

impl Threads {
    fn start(seed: u64, cores: usize) -> Option<Threads> {
        let parts = (cores > 1).then(|| 1usize << cores.min(MAX_PARTS).ilog2())?;
        let mut inboxes: Vec<_> = (0..parts).map(|_| Vec::new()).collect();
        let (mut inputs, mut splitters) = (Vec::new(), Vec::new());
        for _ in 0..parts.div_ceil(PARTS_PER_SPLITTER) {
            let (outputs, ends): (Vec<_>, Vec<_>) =
                (0..parts).map(|_| sync_channel(SHARES_AHEAD)).unzip();
            inboxes.iter_mut().zip(ends).for_each(|(inbox, end)| inbox.push(end));
            let (input, batches) = sync_channel(1);
            splitters.push(spawn("split", move || split(seed, batches, &outputs))?);
            inputs.push(input);
        }
        let appliers = Loader::parts(seed, parts)
            .zip(inboxes)
            .map(|(loader, inbox)| spawn("load", move || apply(loader, &inbox)));
        Some(Threads { inputs, splitters, appliers: appliers.collect::<Option<_>>()? })
    }
}

fn split(seed: u64, batches: Receiver<Batch>, outputs: &[SyncSender<Share>]) -> Option<u64> {
    let mut omitted_bytes = 0;
    for Batch { payloads, bytes } in batches {
        let mut shares: Vec<_> =
            outputs.iter().map(|_| Share::with_capacity(2 * bytes / outputs.len())).collect();
        for payload in payloads {
            omitted_bytes += Loader::split(seed, &payload, &mut shares).ok()?;
        }
        outputs.iter().zip(shares).try_for_each(|(output, share)| output.send(share)).ok()?;
    }
    Some(omitted_bytes)
}

fn apply(mut loader: Loader, inbox: &[Receiver<Share>]) -> Option<Keyspace> {
    let mut shares = inbox.iter().cycle().map_while(|splitter| splitter.recv().ok());
    shares.try_for_each(|share| loader.apply_share(share))?;
    Some(loader.finish_part())
}

fn spawn<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> Option<JoinHandle<T>> {
    thread::Builder::new().name(name.into()).spawn(work).ok()
}

/// Waits for them all, so that their memory is free before another load begins.
fn join<T>(threads: Vec<JoinHandle<Option<T>>>) -> Option<Vec<T>> {
    let wait =
        |it: JoinHandle<_>| it.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    let results: Vec<_> = threads.into_iter().map(wait).collect();
    results.into_iter().collect()
}
