//! Millions of sessions do not fit in any cache. These hints hide the misses, and change nothing else.

pub use tidemark_dpr::cache::{prefetch, prefetch_to_write};

/// Collects into memory that the kernel is asked to back with huge pages.
pub fn on_huge_pages<T>(count: usize, values: impl Iterator<Item = T>) -> Vec<T> {
    let mut table = Vec::<T>::with_capacity(count);
    #[cfg(target_os = "linux")]
    {
        const HUGE_PAGE_BYTES: usize = 2 << 20;
        let start = table.as_mut_ptr().cast::<u8>();
        let skipped = start.align_offset(HUGE_PAGE_BYTES);
        let bytes = (count * size_of::<T>()).saturating_sub(skipped) & !(HUGE_PAGE_BYTES - 1);
        // SAFETY: the range is empty or inside the vector, and this advice leaves contents alone.
        unsafe { libc::madvise(start.wrapping_add(skipped).cast(), bytes, libc::MADV_HUGEPAGE) };
    }
    table.extend(values);
    table
}

/// Touches memory and frees it, for an allocator that keeps it. A fresh page can stop a thread for
/// milliseconds, which would be blamed on the cluster, and the backlog would need more fresh pages.
pub fn touch_heap(bytes: usize) {
    const BLOCK_BYTES: usize = 8 << 20;
    let blocks: Vec<_> = (0..bytes / BLOCK_BYTES).map(|_| vec![1u8; BLOCK_BYTES]).collect();
    drop(std::hint::black_box(blocks));
}
