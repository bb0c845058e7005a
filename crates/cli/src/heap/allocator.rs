//! mimalloc, asked for alignment only when a layout needs more than every block has.
//!
//! The `mimalloc` crate always asks. Unless the size is a small power of two, mimalloc then adds
//! the alignment to it, and a block of exactly one size class takes the next: a fifth more.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ffi::c_void;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use libmimalloc_sys::{
    mi_collect, mi_free, mi_malloc, mi_malloc_aligned, mi_realloc, mi_realloc_aligned, mi_zalloc,
    mi_zalloc_aligned,
};
use tidemark_dpr::long_turn;

use super::slabs::{self, HUGE_PAGE_BYTES, is_slab};
use super::trim::trim_own_pages;

/// Every block is aligned to a word.
const NATURAL_ALIGN: usize = size_of::<usize>();

/// The heap grows by blocks at least this large, or by so little that it does not matter.
const NOTED_BYTES: usize = 4 << 10;

/// Whoever asks for a block this large is about to fill it, as when a table or a buffer grows.
const LARGE_BYTES: usize = 256 << 10;

/// The numbers of the huge pages that large blocks have ended in, each at its remainder.
pub static REACHED: [AtomicUsize; 1024] = [const { AtomicUsize::new(0) }; _];

/// While this is not zero, each thread that allocates first gives up its empty pages, once for each
/// value. Only a page's own thread can, and it would otherwise wait until it had allocated much more.
pub static COLLECTION: AtomicUsize = AtomicUsize::new(0);

#[cold]
fn collect_once() {
    thread_local!(static LAST: Cell<usize> = const { Cell::new(0) });
    let collection = COLLECTION.load(Relaxed);
    if LAST.replace(collection) != collection {
        // SAFETY: they may be called from any thread that is not inside mimalloc.
        unsafe {
            mi_collect(true);
            trim_own_pages();
        }
    }
}

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

struct Allocator;

#[inline]
fn noted(block: *mut c_void, bytes: usize) -> *mut u8 {
    if bytes >= NOTED_BYTES && !block.is_null() {
        let page = (block.addr() + bytes - 1) / HUGE_PAGE_BYTES;
        let note = &REACHED[page % REACHED.len()];
        if note.load(Relaxed) != page {
            note.store(page, Relaxed);
        }
        if bytes >= LARGE_BYTES {
            long_turn::expect_bytes(bytes);
        }
    }
    block.cast()
}

/// # Safety
/// It must be null or a slab.
unsafe fn zeroed(slab: *mut u8) -> *mut u8 {
    if !slab.is_null() {
        // SAFETY: that is a slab's size.
        unsafe { slab.write_bytes(0, HUGE_PAGE_BYTES) };
    }
    slab
}

impl Allocator {
    /// # Safety
    /// As for `realloc`, which this does by way of a new block.
    #[cold]
    unsafe fn copy(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the new layout, and both blocks have the bytes copied.
        unsafe {
            let new = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !new.is_null() {
                new.copy_from_nonoverlapping(block, size.min(layout.size()));
                self.dealloc(block, layout);
            }
            new
        }
    }
}

// SAFETY: each call passes its caller's contract to mimalloc, with the alignment if it is needed.
// Slabs are told from other blocks by their layout alone.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if COLLECTION.load(Relaxed) != 0 {
            collect_once();
        }
        // SAFETY: any size, and any power of two, may be asked for.
        let block = unsafe {
            match layout.align() {
                ..=NATURAL_ALIGN => mi_malloc(layout.size()),
                _ if is_slab(layout) => return slabs::take(),
                align => mi_malloc_aligned(layout.size(), align),
            }
        };
        noted(block, layout.size())
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as in `alloc`.
        let block = unsafe {
            match layout.align() {
                ..=NATURAL_ALIGN => mi_zalloc(layout.size()),
                _ if is_slab(layout) => return zeroed(slabs::take()),
                align => mi_zalloc_aligned(layout.size(), align),
            }
        };
        noted(block, layout.size())
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        if layout.size() >= LARGE_BYTES {
            long_turn::expect(layout.size());
        }
        // SAFETY: the caller's block came from this allocator, with this layout.
        let block = unsafe {
            match layout.align() {
                ..=NATURAL_ALIGN => mi_realloc(block.cast(), size),
                // It may be a slab, or become one.
                HUGE_PAGE_BYTES => return self.copy(block, layout, size),
                align => mi_realloc_aligned(block.cast(), size, align),
            }
        };
        noted(block, size)
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's block came from this allocator, with this layout.
        unsafe { if is_slab(layout) { slabs::give(block) } else { mi_free(block.cast()) } }
    }
}

#[cfg(test)]
mod tests {
    /// In a large page of 4 MiB they would lie 160 KiB apart. A page of its own begins at 64 KiB.
    #[test]
    fn buffers_of_a_few_hundred_kib_share_no_large_page() {
        let blocks = [(); 4].map(|()| Vec::<u8>::with_capacity(160 << 10));
        let offsets = blocks.each_ref().map(|block| block.as_ptr().addr() % (64 << 10));
        assert_eq!(offsets, [offsets[0]; 4]);
    }

    #[test]
    fn a_block_of_exactly_a_size_class_takes_no_more() {
        for bytes in [80, 1536, 8 << 10, 10 << 10, 24 << 10] {
            let block = Vec::<u64>::with_capacity(bytes / 8);
            // SAFETY: the block is mimalloc's, and is alive.
            assert_eq!(unsafe { libmimalloc_sys::mi_usable_size(block.as_ptr().cast()) }, bytes);
        }
    }
}
