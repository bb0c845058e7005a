//! Millions of sessions do not fit in any cache. These hints hide the misses, and change nothing else.

pub use tidemark_dpr::cache::prefetch;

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
