//! A [follower](crate::followers)'s steps, and the load that ends them. They run on disk threads.

use tidemark_dpr::Position;
use tidemark_dpr::probe::{is_observed, reached};
use tidemark_log::{Footprint, Replay, Replica};

use super::recovered::{Apply, Recovered};
use crate::followers::Block;

/// A shard as it was at a committed position.
pub(crate) struct Warm {
    pub position: Position,
    recovered: Box<Recovered>,
    /// Of all the payloads that went into it.
    applied_bytes: u64,
}

/// One step. It needs no replica, so none of the copy's jobs waits for it.
pub(crate) struct Advance {
    /// `None` only if the source is from the start.
    pub from: Option<Warm>,
    pub to: Position,
    pub source: Source,
    /// Whether it is a replica host's first step, which is long, and during which the owner serves.
    pub can_wait: bool,
}

pub(crate) enum Source {
    Blocks(Vec<Block>),
    /// With the seed for a new store.
    Files(Replay, u64),
}

impl Advance {
    pub(super) fn reads_files(&self) -> bool {
        matches!(self.source, Source::Files(..))
    }

    /// After a failure nothing is left, since some of the source may have been applied.
    pub(super) fn run(self) -> Option<Warm> {
        let mut warm = match (self.from, self.source) {
            (None, Source::Files(replay, seed)) => Warm::read(replay, self.to, seed)?,
            (from, Source::Files(replay, _)) => {
                reached("follower: catches up from the files");
                from?.extend(|apply| replay.run(apply))?
            }
            (from, Source::Blocks(blocks)) => {
                reached("follower: applies blocks as they are committed");
                let mut payloads = blocks.into_iter().map(Block::into_payload);
                from?
                    .extend(|apply| payloads.all(|it| it.is_intact() && apply(&it.bytes).is_ok()))?
            }
        };
        warm.position = self.to;
        Some(warm)
    }
}

impl Warm {
    /// For a shard that this worker has served, and that enough disks hold now.
    pub fn of_served(position: Position, mut recovered: Box<Recovered>) -> Warm {
        recovered.store.forget_observers();
        (recovered.recent, recovered.is_only_in_memory) = Default::default();
        Warm { position, recovered, applied_bytes: 0 }
    }

    pub fn memory_bytes(&self) -> usize {
        self.recovered.store.memory_bytes() + self.recovered.receipts.memory_bytes()
    }

    fn read(replay: Replay, position: Position, seed: u64) -> Option<Warm> {
        let mut applied_bytes = 0;
        let read = |apply: Apply| {
            let mut count = |payload: &[u8]| {
                applied_bytes += payload.len() as u64;
                apply(payload)
            };
            replay.run(&mut count).then(Footprint::default).ok_or(())
        };
        let recovered = Recovered::build(seed, read).ok()?;
        Some(Warm { position, recovered, applied_bytes })
    }

    /// Adds the payloads that `read` gives, unless it says that it has failed.
    fn extend(mut self, read: impl FnOnce(Apply) -> bool) -> Option<Warm> {
        let mut apply = |payload: &[u8]| {
            self.applied_bytes += payload.len() as u64;
            if tidemark_dpr::live::live(2) == 1 { std::thread::yield_now(); }
            self.recovered.apply(payload)
        };
        read(&mut apply).then_some(())?;
        self.recovered.receipts.drop_forgotten_tombstones();
        Some(self)
    }

    /// What a load of `target` would give, unless the copy's log does not lead there from here.
    pub(super) fn finish(
        self,
        replica: &mut Replica,
        target: Position,
        seed: u64,
    ) -> Option<Box<Recovered>> {
        let (base, mut footprint) = (self.position, None);
        let Warm { mut recovered, applied_bytes, .. } = self.extend(|apply| {
            footprint = replica.load_after(base, target, apply).ok();
            footprint.is_some()
        })?;
        reached("follower: finishes a load");
        // It may have applied far more than the files still hold.
        let footprint @ Footprint { snapshot_bytes, log_bytes, .. } = footprint?;
        let share = (snapshot_bytes + log_bytes) as f64 / applied_bytes.max(1) as f64;
        recovered.note_files(footprint, share.min(1.0));
        if is_observed() {
            assert_as_loaded(&recovered, replica, target, seed);
        }
        Some(recovered)
    }
}

/// The simulator's check.
fn assert_as_loaded(followed: &Recovered, replica: &mut Replica, position: Position, seed: u64) {
    let replay = replica.open_unmetered_replay(position);
    let Some(loaded) = replay.and_then(|it| Warm::read(it, position, seed)) else { return };
    let Recovered { store, receipts, .. } = &*loaded.recovered;
    reached("follower: is compared with a load");
    assert!(followed.store.digest() == store.digest(), "a follower's data is not a load's");
    assert!(followed.receipts.has_answers_of(receipts), "a follower's receipts are not a load's");
}
