//! Gives back the unused parts of a thread's pages of blocks.
//!
//! mimalloc gives back a page only when it is empty. One buffer that outlives its neighbours therefore
//! keeps half a megabyte, and a thread has such pages for each size of block.

use std::ffi::c_void;
use std::ops::Range;

use libmimalloc_sys::{mi_heap_area_t, mi_theap_t};
use rustix::mm::{Advice, madvise};
use rustix::param::page_size;

/// A free block begins with its link in a list, and mimalloc keeps nothing else in it.
const LINK_BYTES: usize = 64;
/// Bounds the pause to a millisecond or two. It counts blocks, and a system call as so many.
const MAX_WORK: usize = 100_000;
const CALL_WORK: usize = 100;

/// Blocks of these sizes share pages of half a megabyte.
const SMALLEST_ADOPTED_BYTES: usize = 12 << 10;
const LARGEST_ADOPTED_BYTES: usize = 80 << 10;
/// The most free room that is adopted for each size.
const ADOPTED_BYTES: usize = 4 << 20;

type Visitor = extern "C" fn(*const c_void, &mi_heap_area_t, *mut c_void, usize, &mut Walk) -> bool;

unsafe extern "C" {
    fn mi_theap_get_default() -> *mut mi_theap_t;
    fn mi_theap_visit_blocks(
        heap: *const mi_theap_t,
        all: bool,
        visit: Visitor,
        walk: &mut Walk,
    ) -> bool;
}

#[derive(Default)]
#[repr(C)]
struct Walk {
    /// The blocks of the current page that have not been passed yet.
    next: usize,
    end: usize,
    block_bytes: usize,
    work: usize,
}

impl Walk {
    /// Passes the blocks before this address, which are all free.
    fn pass_free(&mut self, until: usize) {
        if self.block_bytes > page_size() {
            for block in (self.next..until).step_by(self.block_bytes) {
                self.give_back(block + LINK_BYTES..block + self.block_bytes);
            }
        }
    }

    fn give_back(&mut self, unused: Range<usize>) {
        let start = unused.start.next_multiple_of(page_size());
        let end = unused.end - unused.end % page_size();
        if start < end {
            self.work += CALL_WORK;
            let start_ptr = std::ptr::without_provenance_mut(start);
            // SAFETY: nothing is kept there, and only this thread could hand it out.
            let _ = unsafe { madvise(start_ptr, end - start, Advice::LinuxDontNeed) };
        }
    }
}

/// Called for each page with no block, and then for each of its blocks in use, in order of address.
extern "C" fn visit(
    _: *const c_void,
    page: &mi_heap_area_t,
    block: *mut c_void,
    _: usize,
    walk: &mut Walk,
) -> bool {
    if block.is_null() {
        walk.pass_free(walk.end);
        let start = page.blocks.addr();
        (walk.next, walk.end, walk.block_bytes) =
            (start, start + page.committed, page.full_block_size);
        // Blocks have never been made of the rest, but an earlier page may have touched it.
        walk.give_back(walk.end..start + page.reserved);
    } else {
        walk.pass_free(block.addr());
        walk.next = block.addr() + walk.block_bytes;
    }
    walk.work += 1;
    walk.work < MAX_WORK
}

/// Makes this thread the owner of partly used pages that have none, so that it can trim them. A page
/// loses its owner when it fills, and gains one when a thread next allocates from it.
pub fn adopt_pages() {
    let mut bytes = SMALLEST_ADOPTED_BYTES;
    while bytes <= LARGEST_ADOPTED_BYTES {
        let blocks = (0..ADOPTED_BYTES / bytes).map(|_| Vec::<u8>::with_capacity(bytes));
        drop(std::hint::black_box(blocks.collect::<Vec<_>>()));
        // There are four sizes to a doubling.
        bytes += 1 << (bytes.ilog2() - 2);
    }
}

/// # Safety
/// The thread must not be inside mimalloc.
pub unsafe fn trim_own_pages() {
    let mut walk = Walk::default();
    // SAFETY: the pages are this thread's, and the visitor allocates nothing. Another thread can only
    // free a block, which writes its link.
    if unsafe { mi_theap_visit_blocks(mi_theap_get_default(), true, visit, &mut walk) } {
        walk.pass_free(walk.end);
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    fn is_resident(address: usize) -> bool {
        let (map, mut entry) = (std::fs::File::open("/proc/self/pagemap").unwrap(), [0; 8]);
        map.read_exact_at(&mut entry, (address / page_size() * 8) as u64).unwrap();
        u64::from_ne_bytes(entry) >> 63 == 1
    }

    #[test]
    fn free_blocks_are_given_back_and_those_in_use_are_untouched() {
        let mut kept: Vec<Vec<u8>> = Vec::new();
        for round in 1..=6 {
            let sizes = [24, 700, 4096, 8192, 10_000, 12_288, 40_000, 65_536, 300_000];
            let made = (0..20 * sizes.len()).map(|n| vec![round; sizes[n / 20]]).enumerate();
            let (keep, free): (Vec<_>, Vec<_>) =
                made.partition(|(n, _)| n % 3 == usize::from(round % 3));
            kept.extend(keep.into_iter().map(|(_, block)| block));
            let medium = free.iter().filter(|(_, block)| block.len() == 65_536);
            let middles: Vec<_> = medium.map(|(_, block)| block.as_ptr().addr() + 32_768).collect();
            assert!(middles.iter().all(|&at| is_resident(at)));
            if round % 2 == 0 {
                std::thread::spawn(|| drop(free)).join().unwrap();
            } else {
                drop(free);
            }
            // SAFETY: this is not the allocator.
            unsafe { trim_own_pages() };
            if round == 1 && page_size() <= 16 << 10 {
                assert!(middles.iter().any(|&at| !is_resident(at)));
            }
            assert!(
                kept.iter().all(|block| block.iter().all(|&byte| byte == block[0] && byte != 0))
            );
        }
    }
}
