//! Room for a shard's small entries: a dense array for each size, in pages.
//!
//! A general allocator rounds a size up by a tenth on average, and cannot close the gaps that
//! deletions leave. Here sizes are eight bytes apart, and an entry holds its own key, so it can be
//! moved. A few gaps of each size are kept, still cached, for the next entries. When there are
//! more, the array's last entries move into them and its empty pages are freed.

use std::alloc::Layout;
use std::ptr::NonNull;

use allocator_api2::alloc::Allocator;

use crate::data::{Region, prefetch};

/// Sizes are multiples of this.
pub const STEP_BYTES: usize = 8;
pub const MAX_POOLED_BYTES: usize = if cfg!(test) { 88 } else { 1024 };
const PAGE_BYTES: usize = if cfg!(test) { 256 } else { 8 << 10 };
/// A page may be smaller, to fill a gap in its region, if it holds this many blocks.
const MIN_PAGE_BLOCKS: usize = if cfg!(test) { 1 } else { 6 };
/// Of one size.
const MAX_GAPS: usize = if cfg!(test) { 3 } else { 48 };
/// How many gaps are closed together, so that the cache misses of doing so overlap.
pub const CLOSED_AT_ONCE: usize = if cfg!(test) { 2 } else { 16 };

const _: () = assert!(MIN_PAGE_BLOCKS * MAX_POOLED_BYTES <= PAGE_BYTES);

pub type Block = NonNull<u8>;

pub struct Pool {
    region: Region,
    /// By size, in steps.
    arrays: Vec<Array>,
    /// Sizes that may have too many gaps.
    loose: Vec<usize>,
    used_bytes: usize,
}

// SAFETY: a pool owns its pages alone.
unsafe impl Send for Pool {}

#[derive(Default)]
struct Array {
    gaps: Vec<Block>,
    pages: Vec<NonNull<[u8]>>,
    /// How much of the last page has been handed out. All the others are full.
    end: usize,
}

impl Pool {
    pub fn new(region: Region) -> Pool {
        Pool { region, arrays: Vec::new(), loose: Vec::new(), used_bytes: 0 }
    }

    pub fn region(&self) -> &Region {
        &self.region
    }

    /// A block of `bytes`, aligned to a step, which lasts until it is given back or moved.
    #[inline(always)]
    pub fn take(&mut self, bytes: usize) -> Block {
        self.used_bytes += bytes;
        if let Some(array) = self.arrays.get_mut(bytes / STEP_BYTES)
            && let Some(gap) = array.gaps.pop()
        {
            array.gaps.last().inspect(|next| prefetch(next.as_ptr(), bytes));
            return gap;
        }
        self.extend(bytes)
    }

    #[inline(never)]
    fn extend(&mut self, bytes: usize) -> Block {
        assert!(bytes <= MAX_POOLED_BYTES && bytes.is_multiple_of(STEP_BYTES));
        if bytes / STEP_BYTES >= self.arrays.len() {
            self.arrays.resize_with(bytes / STEP_BYTES + 1, Array::default);
        }
        let array = &mut self.arrays[bytes / STEP_BYTES];
        if array.pages.last().is_none_or(|page| array.end + bytes > page.len()) {
            let sizes = MIN_PAGE_BLOCKS * bytes..=PAGE_BYTES;
            array.pages.push(self.region.allocate_filling(sizes, STEP_BYTES));
            array.end = 0;
        }
        array.end += bytes;
        // SAFETY: the block ends at `end`, which is within the page.
        unsafe { array.pages[array.pages.len() - 1].cast().add(array.end - bytes) }
    }

    /// # Safety
    /// The block must be one of this pool's, of this size, and must not be used again.
    #[inline(always)]
    pub unsafe fn give(&mut self, block: Block, bytes: usize) {
        self.used_bytes -= bytes;
        let gaps = &mut self.arrays[bytes / STEP_BYTES].gaps;
        gaps.push(block);
        if gaps.len() > MAX_GAPS {
            self.loose.push(bytes);
        }
    }

    #[inline(always)]
    pub fn is_loose(&self) -> bool {
        !self.loose.is_empty()
    }

    /// Closes a few gaps of one size that has too many. The blocks that are in the way are copied,
    /// and `repoint` is given the old address and the new one of each.
    ///
    /// # Safety
    /// Once `repoint` returns, nothing may use the old addresses.
    pub unsafe fn tighten(&mut self, repoint: impl FnOnce(&[(Block, Block)])) {
        let Some(&bytes) = self.loose.last() else { return };
        let array = &mut self.arrays[bytes / STEP_BYTES];
        if array.gaps.len() <= MAX_GAPS {
            self.loose.pop();
            return;
        }
        let page: Block = array.pages[array.pages.len() - 1].cast();
        let start = array.end.saturating_sub(CLOSED_AT_ONCE * bytes);
        prefetch(page.as_ptr().wrapping_add(start), array.end - start);
        // SAFETY: these offsets are below `end`, which is within the page.
        let last = (start..array.end).step_by(bytes).map(|offset| unsafe { page.add(offset) });
        let mut used = Vec::with_capacity(CLOSED_AT_ONCE);
        for block in last {
            match array.gaps.iter().position(|&gap| gap == block) {
                Some(at) => _ = array.gaps.swap_remove(at),
                None => used.push(block),
            }
        }
        let gaps = array.gaps.drain(..used.len());
        let moves: Vec<_> = used.into_iter().zip(gaps).collect();
        // SAFETY: both are blocks of this size, and a gap is no block that is in use.
        moves.iter().for_each(|&(from, to)| unsafe { to.copy_from_nonoverlapping(from, bytes) });
        repoint(&moves);
        array.end = start;
        if start == 0 {
            let page = array.pages.pop().expect("it was the last");
            array.end = array.pages.last().map_or(0, |full| full.len() - full.len() % bytes);
            // SAFETY: the page has no gaps left on the list, and no blocks in use.
            unsafe { free(&self.region, page) };
        }
    }

    /// Takes over the pages of a pool of the same region. It may then be loose.
    pub fn absorb(&mut self, mut other: Pool) {
        assert!(self.region.is(&other.region));
        self.used_bytes += other.used_bytes;
        self.arrays.resize_with(self.arrays.len().max(other.arrays.len()), Array::default);
        let sizes = (0..).step_by(STEP_BYTES).zip(&mut self.arrays).zip(other.arrays.drain(..));
        for ((bytes, array), theirs) in sizes.filter(|(_, theirs)| !theirs.pages.is_empty()) {
            if let Some(page) = array.pages.last() {
                let unused = (array.end..=page.len() - bytes).step_by(bytes);
                // SAFETY: a block at each of these offsets ends within the page.
                array.gaps.extend(unused.map(|offset| unsafe { page.cast::<u8>().add(offset) }));
            }
            array.gaps.extend(theirs.gaps);
            array.pages.extend(theirs.pages);
            array.end = theirs.end;
            self.loose.push(bytes);
        }
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes
    }

    #[cfg(test)]
    pub fn page_bytes(&self) -> usize {
        self.arrays.iter().flat_map(|array| &array.pages).map(|page| page.len()).sum()
    }
}

/// # Safety
/// The page must be one of the region's, and must not be used again.
unsafe fn free(region: &Region, page: NonNull<[u8]>) {
    // SAFETY: that is the layout that it was allocated with.
    unsafe {
        region.deallocate(page.cast(), Layout::from_size_align_unchecked(page.len(), STEP_BYTES))
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        for page in self.arrays.iter().flat_map(|array| &array.pages) {
            // SAFETY: each page is listed once, and its blocks go with the pool.
            unsafe { free(&self.region, *page) };
        }
    }
}
