//! Rebuilding a shard's keys and receipts from its files.

use tidemark_dpr::probe::reached;
use tidemark_dpr::{Position, Receipts};
use tidemark_log::{Footprint, Recent, Replica};
use tidemark_store::Store;

use crate::worker::payload::unpack;

pub(in crate::worker) struct Recovered {
    pub store: Store,
    pub receipts: Receipts,
    pub footprint: Footprint,
    pub recent: Recent,
}

impl Recovered {
    pub(super) fn new(seed: u64) -> Box<Recovered> {
        let (store, receipts, footprint) =
            (Store::new(seed), Receipts::default(), Footprint::default());
        Box::new(Recovered { store, receipts, footprint, recent: Recent::default() })
    }

    pub(super) fn apply(&mut self, payload: &[u8]) -> Result<(), String> {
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

/// Loads `position`: from where a rehearsal left off if it can, and otherwise from the start.
pub(super) fn load(
    replica: &mut Replica,
    rehearsed: Option<(Position, Box<Recovered>)>,
    position: Position,
    seed: u64,
    recent_bytes: u64,
) -> Result<Box<Recovered>, String> {
    let finished = rehearsed.and_then(|(base, it)| it.finish(replica, base, position));
    let mut recovered = finished.map_or_else(|| recover(replica, position, seed), Ok)?;
    recovered.recent = replica.recent(position, recent_bytes);
    Ok(recovered)
}

fn recover(replica: &mut Replica, position: Position, seed: u64) -> Result<Box<Recovered>, String> {
    let mut recovered = Recovered::new(seed);
    if let Some(footprint) = replica.load_in_one_pass(position, &mut |it| recovered.apply(it)) {
        recovered.footprint = footprint;
        return Ok(recovered);
    }
    recovered = Recovered::new(seed);
    let footprint = replica.load(position, &mut |payload| recovered.apply(payload));
    recovered.footprint = footprint.map_err(|error| error.to_string())?;
    Ok(recovered)
}
