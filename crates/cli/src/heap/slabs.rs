//! Blocks that are exactly one huge page, which is how a shard asks for most of its memory.
//!
//! Each is a mapping of its own, so one that is freed goes back to the system even while the
//! process is busy. A few are kept in stock, already touched, so that an event loop need not wait
//! for one.

use std::alloc::Layout;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::atomic::{AtomicPtr, AtomicUsize};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};

pub const HUGE_PAGE_BYTES: usize = 2 << 20;
/// While the process is growing fast, and otherwise.
const MAX_STOCK: usize = 16;
const MIN_STOCK: usize = 1;

static STOCK: [AtomicPtr<u8>; MAX_STOCK] = [const { AtomicPtr::new(null_mut()) }; _];
/// How many slabs have ever been asked for.
static TAKEN: AtomicUsize = AtomicUsize::new(0);
static GIVEN: AtomicUsize = AtomicUsize::new(0);

#[inline]
pub fn is_slab(layout: Layout) -> bool {
    layout.align() == HUGE_PAGE_BYTES && layout.size() == HUGE_PAGE_BYTES
}

/// How many slabs have ever been taken or given back.
pub fn turnover() -> usize {
    TAKEN.load(Relaxed) + GIVEN.load(Relaxed)
}

/// Null if the system has no memory.
#[cold]
pub fn take() -> *mut u8 {
    TAKEN.fetch_add(1, Relaxed);
    let mut stocked = STOCK.iter().map(|place| place.swap(null_mut(), AcqRel));
    stocked.find(|slab| !slab.is_null()).unwrap_or_else(map)
}

/// # Safety
/// The slab must be from [`take`], and must not be used again.
#[cold]
pub unsafe fn give(slab: *mut u8) {
    GIVEN.fetch_add(1, Relaxed);
    // SAFETY: it is the caller's to give.
    unsafe { stock(slab) }
}

/// # Safety
/// As for [`give`].
unsafe fn stock(slab: *mut u8) {
    if !STOCK.iter().any(|place| place.compare_exchange(null_mut(), slab, AcqRel, Relaxed).is_ok())
    {
        // SAFETY: it is the caller's to give.
        unsafe { unmap(slab, HUGE_PAGE_BYTES) };
    }
}

/// Keeps the stock in step with demand. There is one, on the heap's thread.
#[derive(Default)]
pub struct Restocker {
    taken: usize,
    wanted: usize,
}

impl Restocker {
    /// Stocks as many more than the least as have lately been taken between two looks. For a process
    /// that is resting, the least is none.
    pub fn look(&mut self, is_resting: bool) {
        let taken = TAKEN.load(Relaxed);
        let lately = taken - std::mem::replace(&mut self.taken, taken);
        let least = if taken == 0 || is_resting { 0 } else { MIN_STOCK };
        self.wanted = self.wanted.saturating_sub(1).max(least + lately).min(MAX_STOCK);
        let stocked = || STOCK.iter().filter(|place| !place.load(Relaxed).is_null());
        for _ in stocked().count()..self.wanted {
            let slab = map();
            if !slab.is_null() {
                // SAFETY: the slab is new, and the advice changes no contents.
                unsafe {
                    let _ = madvise(slab.cast(), HUGE_PAGE_BYTES, Advice::LinuxPopulateWrite);
                    stock(slab);
                }
            }
        }
        let spare = stocked().skip(self.wanted).map(|place| place.swap(null_mut(), AcqRel));
        // SAFETY: whoever takes a slab out of the stock owns it.
        spare.filter(|slab| !slab.is_null()).for_each(|it| unsafe { unmap(it, HUGE_PAGE_BYTES) });
    }
}

/// Maps twice the size and keeps the highest aligned part, which the system can then join to the
/// slab before.
fn map() -> *mut u8 {
    let (bytes, access) = (2 * HUGE_PAGE_BYTES, ProtFlags::READ | ProtFlags::WRITE);
    // SAFETY: the mapping is new, and the three parts cover exactly it.
    unsafe {
        let Ok(start) = mmap_anonymous(null_mut(), bytes, access, MapFlags::PRIVATE) else {
            return null_mut();
        };
        let below = HUGE_PAGE_BYTES - start.addr() % HUGE_PAGE_BYTES;
        let slab = start.cast::<u8>().add(below);
        unmap(start.cast(), below);
        unmap(slab.add(HUGE_PAGE_BYTES), HUGE_PAGE_BYTES - below);
        // Without huge pages it is only slower.
        let _ = madvise(slab.cast(), HUGE_PAGE_BYTES, Advice::LinuxHugepage);
        slab
    }
}

/// # Safety
/// Nothing may use the memory again.
unsafe fn unmap(start: *mut u8, bytes: usize) {
    // SAFETY: as above. It fails only for no bytes, or if the process has too many mappings.
    let _ = unsafe { munmap(start.cast(), bytes) };
}

#[cfg(test)]
mod tests {
    use std::alloc::{alloc, alloc_zeroed, dealloc, realloc};

    use super::*;

    #[test]
    fn a_slab_is_an_ordinary_block_whether_it_is_new_or_from_the_stock() {
        let layout = |bytes| Layout::from_size_align(bytes, HUGE_PAGE_BYTES).unwrap();
        let (slab, half, mut restocker) =
            (HUGE_PAGE_BYTES, HUGE_PAGE_BYTES / 2, Restocker::default());
        // SAFETY: each block is used within its size, and freed once with its layout.
        unsafe {
            let slabs = [(); MAX_STOCK + 2].map(|()| alloc(layout(slab)));
            assert!(slabs.iter().all(|it| !it.is_null() && it.addr() % slab == 0));
            slabs.iter().zip(1..).for_each(|(it, n)| it.write_bytes(n, slab));
            let smaller = realloc(slabs[0], layout(slab), half);
            assert_eq!(*smaller.add(half - 1), 1);
            dealloc(smaller, layout(half));
            slabs[1..].iter().for_each(|&it| dealloc(it, layout(slab)));
            let zeroed = alloc_zeroed(layout(slab));
            assert_eq!(*zeroed.add(slab - 1), 0);
            dealloc(zeroed, layout(slab));
        }
        for (is_resting, stock) in [(false, MIN_STOCK), (true, 0)] {
            (0..=MAX_STOCK).for_each(|_| restocker.look(is_resting));
            assert_eq!(STOCK.iter().filter(|place| !place.load(Relaxed).is_null()).count(), stock);
        }
    }
}
