//! A shard's own memory: slabs of one huge page each, from which its blocks of a few KiB are cut.
//!
//! A general allocator mixes the blocks of all a worker's shards. One that leaves then frees a part
//! of every huge page, and the system gets nothing back. Here it frees whole slabs.

use std::alloc::Layout;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::MaybeUninit;
use std::ops::RangeInclusive;
use std::ptr::NonNull;
use std::sync::{Arc, Mutex, MutexGuard};

use allocator_api2::alloc::{AllocError, Allocator, Global};

const SLAB_BYTES: usize = if cfg!(test) { 4 << 10 } else { 2 << 20 };
const SLAB: Layout = match Layout::from_size_align(SLAB_BYTES, SLAB_BYTES) {
    Ok(layout) => layout,
    Err(_) => panic!("a slab's size is a power of two"),
};
/// Blocks of other sizes come from the general allocator.
const BLOCK_BYTES: RangeInclusive<usize> = if cfg!(test) { 64..=1024 } else { 1024..=32 << 10 };
/// Blocks start and end at multiples of this.
const STEP_BYTES: usize = 64;
/// Pages of entries and chunks of trees are multiples of this, and stay. They are cut from the top
/// of a gap and tables' segments from the bottom, so that outgrown segments leave gaps that join.
const LASTING_BYTES: usize = if cfg!(test) { 256 } else { 8 << 10 };
/// A shard takes no slab until it has this much in blocks that could have been cut from one.
const SMALL_SHARD_BYTES: usize = SLAB_BYTES;

/// A smaller gap than this is not worth breaking up its huge page for.
const MIN_SPARE_BYTES: usize = SLAB_BYTES / 8;

/// A handle. The lock is there because large values are freed by another thread.
#[derive(Clone, Default)]
pub struct Region(Arc<Mutex<Slabs>>);

#[derive(Default)]
struct Slabs {
    /// By address.
    slabs: BTreeMap<usize, NonNull<u8>>,
    /// Each gap's size, by its address. Gaps in one slab never touch, and none is a whole slab.
    gaps: BTreeMap<usize, usize>,
    /// The same, as size and address.
    by_size: BTreeSet<(usize, usize)>,
    /// Of the blocks that would have been cut, had the shard not been small.
    outside_bytes: usize,
}

// SAFETY: it owns its slabs alone.
unsafe impl Send for Slabs {}

impl Slabs {
    fn add_gap(&mut self, at: usize, bytes: usize) {
        self.gaps.insert(at, bytes);
        self.by_size.insert((bytes, at));
    }

    fn remove_gap(&mut self, at: usize) -> Option<usize> {
        self.gaps.remove(&at).inspect(|&bytes| _ = self.by_size.remove(&(bytes, at)))
    }

    /// Cuts a block from the smallest gap that is large enough.
    fn cut(&mut self, bytes: usize) -> Result<NonNull<u8>, AllocError> {
        let (room, at) = match self.by_size.range((bytes, 0)..).next() {
            Some(&gap) => gap,
            None => {
                let slab = Global.allocate(SLAB)?.cast::<u8>();
                self.slabs.insert(slab.addr().get(), slab);
                (SLAB_BYTES, slab.addr().get())
            }
        };
        self.remove_gap(at);
        let is_lasting = bytes.is_multiple_of(LASTING_BYTES);
        let (block, rest) = if is_lasting { (at + room - bytes, at) } else { (at, at + bytes) };
        if room > bytes {
            self.add_gap(rest, room - bytes);
        }
        // SAFETY: the offset is within the slab.
        Ok(unsafe { self.slabs[&slab_of(block)].add(block % SLAB_BYTES) })
    }

    /// Makes a block a gap again. If that empties its slab, it is handed back.
    fn mend(&mut self, mut at: usize, bytes: usize) -> Option<NonNull<u8>> {
        let (slab, mut end) = (slab_of(at), at + bytes);
        if slab_of(end) == slab {
            end += self.remove_gap(end).unwrap_or(0);
        }
        if let Some((&before, &bytes)) = self.gaps.range(slab..at).next_back()
            && before + bytes == at
        {
            self.remove_gap(before);
            at = before;
        }
        if end - at == SLAB_BYTES {
            return self.slabs.remove(&slab);
        }
        self.add_gap(at, end - at);
        None
    }
}

fn slab_of(address: usize) -> usize {
    address - address % SLAB_BYTES
}

/// What a block takes of a slab, if it is of a kind that is cut from one.
fn cut_bytes(layout: Layout) -> Option<usize> {
    let fits = BLOCK_BYTES.contains(&layout.size()) && layout.align() <= STEP_BYTES;
    fits.then(|| layout.size().next_multiple_of(STEP_BYTES))
}

impl Region {
    /// A block of the smallest size in this range that fills a gap, or else of the largest size.
    /// Outgrown segments of tables leave gaps that are too small for the segments that follow.
    /// Free it with the size that it has, and this alignment.
    pub fn allocate_filling(&self, bytes: RangeInclusive<usize>, align: usize) -> NonNull<[u8]> {
        let least = *bytes.start().max(BLOCK_BYTES.start());
        let gap = self.slabs().by_size.range((least, 0)..).next().map(|&(room, _)| room);
        let size = gap.map_or(*bytes.end(), |room| room.min(*bytes.end()));
        let layout = Layout::from_size_align(size, align).expect("it is a small block");
        self.allocate(layout).unwrap_or_else(|_| std::alloc::handle_alloc_error(layout))
    }

    /// Lends the largest gap, if it is large. That is usually the unused part of the newest slab.
    pub fn with_spare_memory(&self, visit: impl FnOnce(&mut [MaybeUninit<u8>])) {
        let slabs = self.slabs();
        if let Some(&(bytes, at)) = slabs.by_size.range((MIN_SPARE_BYTES, 0)..).next_back() {
            let slab = slabs.slabs[&slab_of(at)].cast::<MaybeUninit<u8>>();
            // SAFETY: a gap lies within its slab, and no block can be cut from it while it is locked.
            visit(unsafe {
                NonNull::slice_from_raw_parts(slab.add(at % SLAB_BYTES), bytes).as_mut()
            });
        }
    }

    pub fn is(&self, other: &Region) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    fn slabs(&self) -> MutexGuard<'_, Slabs> {
        self.0.lock().expect("no thread panics while it holds a region")
    }
}

// SAFETY: a block is either the general allocator's, or a part of a slab that no gap and no other
// block covers. A slab is freed only when it has no blocks, and clones share the slabs.
unsafe impl Allocator for Region {
    fn allocate(&self, layout: Layout) -> Result<NonNull<[u8]>, AllocError> {
        let Some(bytes) = cut_bytes(layout) else { return Global.allocate(layout) };
        let mut slabs = self.slabs();
        if slabs.slabs.is_empty() && slabs.outside_bytes < SMALL_SHARD_BYTES {
            return Global.allocate(layout).inspect(|_| slabs.outside_bytes += bytes);
        }
        Ok(NonNull::slice_from_raw_parts(slabs.cut(bytes)?, layout.size()))
    }

    unsafe fn deallocate(&self, block: NonNull<u8>, layout: Layout) {
        let mut freed = Some((block, layout));
        if let Some(bytes) = cut_bytes(layout) {
            let (mut slabs, at) = (self.slabs(), block.addr().get());
            if slabs.slabs.contains_key(&slab_of(at)) {
                freed = slabs.mend(at, bytes).map(|slab| (slab, SLAB));
            } else {
                slabs.outside_bytes -= bytes;
            }
        }
        // SAFETY: it came from the general allocator with this layout, and nothing in it is in use.
        freed.into_iter().for_each(|(block, layout)| unsafe { Global.deallocate(block, layout) });
    }
}

#[cfg(test)]
mod tests {
    use allocator_api2::vec::Vec;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_block_that_may_be_small_fills_a_gap_before_it_takes_fresh_room() {
        let region = Region::default();
        let block = |bytes| Vec::<u8, _>::with_capacity_in(bytes, region.clone());
        let mut blocks: std::vec::Vec<_> = (0..40).map(|_| block(192)).collect();
        let outgrown = blocks.remove(30).as_ptr();
        for expected in [192, 256] {
            let filling = region.allocate_filling(128..=256, 8);
            assert_eq!(filling.len(), expected);
            assert_eq!(filling.cast::<u8>().as_ptr().cast_const() == outgrown, expected == 192);
        }
    }

    #[test]
    fn blocks_never_overlap_and_their_slabs_go_with_them() {
        let (region, mut rng) = (Region::default(), StdRng::seed_from_u64(1));
        let mut blocks: std::vec::Vec<Vec<u8, Region>> = vec![];
        let mut spare_bytes = 0;
        for step in 0..20_000 {
            if blocks.is_empty() || rng.random_bool(if step < 10_000 { 0.6 } else { 0.3 }) {
                let mut block = Vec::new_in(region.clone());
                block.resize(rng.random_range(1..1200), (step as u8).max(1));
                blocks.push(block);
            } else {
                let block = blocks.swap_remove(rng.random_range(0..blocks.len()));
                assert!(block.iter().all(|&byte| byte == block[0] && byte != 0));
            }
            region.with_spare_memory(|gap| {
                spare_bytes += gap.len();
                gap.fill(MaybeUninit::new(0));
            });
            if step == 10_000 {
                let used: usize = blocks.iter().map(Vec::len).filter(|&len| len <= 1024).sum();
                assert!((used..used * 5 / 4).contains(&(region.slabs().slabs.len() * SLAB_BYTES)));
            }
        }
        assert!(spare_bytes > 0);
        blocks.clear();
        let slabs = region.slabs();
        assert_eq!((slabs.slabs.len(), slabs.by_size.len(), slabs.outside_bytes), (0, 0, 0));
    }
}
