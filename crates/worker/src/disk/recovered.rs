//! Rebuilding a shard's keys and receipts from its files.

use std::sync::atomic::{AtomicUsize, Ordering};

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ChainNumber, Position, Receipts};
use tidemark_log::{Footprint, LoadError, Recent, Replica};
use tidemark_store::{Loader, ParallelLoader, Store};

use crate::payload::apply;

/// More loads than this at once mean a restart, in which the node's other workers fill the cores too.
/// Threads then only cost time and memory (journal/306-loading-in-parts.md).
const MAX_PARALLEL_LOADS: usize = 2;

/// In this process.
static LOADS_UNDER_WAY: AtomicUsize = AtomicUsize::new(0);

fn spare_cores() -> usize {
    match LOADS_UNDER_WAY.load(Ordering::Relaxed) {
        loads @ 1..=MAX_PARALLEL_LOADS => {
            std::thread::available_parallelism().map_or(1, |it| it.get() / loads)
        }
        _ => 1,
    }
}

pub(crate) struct Recovered {
    pub store: Store,
    pub receipts: Receipts,
    pub footprint: Footprint,
    /// How many effects the log has after its snapshot. A slow one counts as many.
    pub log_effects: u64,
    pub recent: Recent,
    /// It comes from an earlier epoch's memory, and no disk is known to hold it.
    pub is_only_in_memory: bool,
}

pub(super) type Apply<'a> = &'a mut dyn FnMut(&[u8]) -> Result<(), String>;

impl Recovered {
    /// What the payloads amount to that `read` gives to its argument.
    pub(super) fn build<E>(
        seed: u64,
        read: impl FnOnce(Apply) -> Result<Footprint, E>,
    ) -> Result<Box<Recovered>, E> {
        let (mut loader, mut receipts) = (Loader::new(seed), Receipts::default());
        let footprint = read(&mut |payload| apply(payload, &mut receipts, |it| loader.apply(it)))?;
        Ok(Recovered::new(loader.finish(), receipts, footprint))
    }

    /// The quick way, which does not say why it has failed.
    fn in_one_pass(replica: &mut Replica, position: Position, seed: u64) -> Option<Box<Recovered>> {
        let (mut loader, mut receipts) =
            (ParallelLoader::new(seed, spare_cores), Receipts::default());
        let mut apply = |payload: &[u8]| apply(payload, &mut receipts, |it| loader.apply(it));
        LOADS_UNDER_WAY.fetch_add(1, Ordering::Relaxed);
        let footprint = replica.load_in_one_pass(position, &mut apply);
        LOADS_UNDER_WAY.fetch_sub(1, Ordering::Relaxed);
        Some(Recovered::new(loader.finish()?, receipts, footprint?))
    }

    fn new(store: Store, receipts: Receipts, footprint: Footprint) -> Box<Recovered> {
        let recent = Recent::default();
        Box::new(Recovered {
            store,
            receipts,
            footprint,
            log_effects: 0,
            recent,
            is_only_in_memory: false,
        })
    }

    /// What a shard holds at a [fresh start](Position::fresh_start). Its copies are then refilled from
    /// memory, as after the loss of a disk.
    fn afresh(position: Position, seed: u64) -> Option<Box<Recovered>> {
        let read = |_: Apply| position.is_fresh_start().then(Footprint::default).ok_or(());
        let mut empty = Recovered::build(seed, read).ok()?;
        reached("worker: starts a lost shard empty");
        empty.is_only_in_memory = true;
        if !planted("number an emptied shard's chains from 0") {
            // Every chain logs at least a byte, so none of the lost ones had so high a number.
            empty.receipts.chains_mut().number_from(ChainNumber(position.offset));
        }
        Some(empty)
    }

    /// For a store that has been built already.
    pub(super) fn apply(&mut self, payload: &[u8]) -> Result<(), String> {
        let applied = apply(payload, &mut self.receipts, |it| self.store.apply(it));
        while self.store.take_garbage().is_some() {}
        applied
    }

    /// Estimates what another load would cost. The files hold this `share` of what has been applied.
    pub(super) fn note_files(&mut self, footprint: Footprint, share: f64) {
        let Footprint { snapshot_bytes, log_bytes, .. } = footprint;
        let log_share = log_bytes as f64 / (snapshot_bytes + log_bytes).max(1) as f64;
        let omitted_bytes = (self.store.omitted_bytes() as f64 * share) as u64;
        self.footprint = Footprint { omitted_bytes, ..footprint };
        self.log_effects = (self.store.loaded_effects(log_share) as f64 * share) as u64;
    }
}

/// Loads `position` from the start, unless a follower has `finished` doing so.
pub(super) fn load(
    replica: &mut Replica,
    finished: Option<Box<Recovered>>,
    position: Position,
    seed: u64,
    recent_bytes: u64,
) -> Result<Box<Recovered>, LoadError> {
    let mut recovered = finished.map_or_else(|| recover(replica, position, seed), Ok)?;
    recovered.recent = replica.recent(position, recent_bytes);
    Ok(recovered)
}

fn recover(
    replica: &mut Replica,
    position: Position,
    seed: u64,
) -> Result<Box<Recovered>, LoadError> {
    let mut recovered = Recovered::in_one_pass(replica, position, seed)
        .ok_or(())
        .or_else(|()| Recovered::build(seed, |apply| replica.load(position, apply)))
        .or_else(|error| Recovered::afresh(position, seed).ok_or(error))?;
    recovered.note_files(recovered.footprint, 1.0);
    Ok(recovered)
}
