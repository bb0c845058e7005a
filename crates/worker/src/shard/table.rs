//! The table of a worker's loaded shards.

use std::convert::Infallible;

use tidemark_dpr::{ShardId, long_turn};
use tidemark_store::Interpreter;

use crate::shard::Shard;

/// About the most work that a walk over a worker's shards does for each.
const VISIT_WORK: usize = 200;

/// Quick to look up by id, and to walk however large the cluster is.
#[derive(Default)]
pub(crate) struct Shards {
    loaded: Vec<Shard>,
    /// By shard id, its place in `loaded`.
    places: Vec<Option<u16>>,
    /// A bit for each place, modulo 64, that may have changed since the tail was last published.
    touched: u64,
    /// Whether, since then, shards have come, gone, or learned a cut.
    has_moved_on: bool,
    /// Runs the scripts of them all.
    interpreter: Interpreter,
}

impl Shards {
    #[inline]
    pub fn get(&self, id: ShardId) -> Option<&Shard> {
        Some(&self.loaded[self.place(id)?])
    }

    #[inline]
    pub fn get_mut(&mut self, id: ShardId) -> Option<&mut Shard> {
        let place = self.place(id)?;
        self.touched |= 1 << (place % 64);
        Some(&mut self.loaded[place])
    }

    /// For a change that the tail need not save.
    #[inline]
    pub fn get_untouched(&mut self, id: ShardId) -> Option<&mut Shard> {
        let place = self.place(id)?;
        Some(&mut self.loaded[place])
    }

    pub fn iter(&self) -> impl Iterator<Item = &Shard> + Clone {
        long_turn::expect(self.loaded.len() * VISIT_WORK);
        self.loaded.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Shard> {
        long_turn::expect(self.loaded.len() * VISIT_WORK);
        self.touched = u64::MAX;
        self.loaded.iter_mut()
    }

    pub fn note_moved_on(&mut self) {
        (self.has_moved_on, self.touched) = (true, u64::MAX);
    }

    pub fn take_has_moved_on(&mut self) -> bool {
        std::mem::take(&mut self.has_moved_on)
    }

    #[inline]
    pub fn is_touched(&self) -> bool {
        self.touched != 0
    }

    /// Visits every shard that may have changed since the last call.
    #[inline]
    pub fn take_touched<E>(
        &mut self,
        mut visit: impl FnMut(&mut Shard) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut bits = std::mem::take(&mut self.touched);
        while bits != 0 && (bits.trailing_zeros() as usize) < self.loaded.len() {
            let first = bits.trailing_zeros() as usize;
            self.loaded[first..].iter_mut().step_by(64).try_for_each(&mut visit)?;
            bits &= bits - 1;
        }
        Ok(())
    }

    /// The same, and they stay touched.
    #[inline]
    pub fn for_each_touched(&mut self, mut visit: impl FnMut(&mut Shard)) {
        let touched = self.touched;
        let Ok(()) = self.take_touched::<Infallible>(|shard| {
            visit(shard);
            Ok(())
        });
        self.touched = touched;
    }

    /// For the tail's own bookkeeping, which is no change to be saved.
    pub fn for_each_untouched(&mut self, visit: impl FnMut(&mut Shard)) {
        self.loaded.iter_mut().for_each(visit);
    }

    pub fn insert(&mut self, mut shard: Shard) {
        shard.store.share_interpreter(&self.interpreter);
        assert!(self.place(shard.id).is_none(), "a shard is loaded once");
        self.places.resize(self.places.len().max(shard.id.index() + 1), None);
        self.places[shard.id.index()] = Some(self.loaded.len() as u16);
        self.loaded.push(shard);
        self.note_moved_on();
    }

    pub fn remove(&mut self, id: ShardId) -> Option<Shard> {
        let place = self.places.get_mut(id.index())?.take()?;
        let shard = self.loaded.swap_remove(place.into());
        self.note_moved_on();
        if let Some(moved) = self.loaded.get(usize::from(place)) {
            self.places[moved.id.index()] = Some(place);
        }
        Some(shard)
    }

    #[inline]
    fn place(&self, id: ShardId) -> Option<usize> {
        Some(usize::from((*self.places.get(id.index())?)?))
    }
}
