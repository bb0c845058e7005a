//! Millions of sessions do not fit in any cache. These hints hide the misses, and change nothing else.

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

/// Starts to fetch every cache line of `value`.
#[inline]
pub fn prefetch<T>(value: &T) {
    for offset in (0..size_of::<T>()).step_by(64) {
        let _line = std::ptr::from_ref(value).cast::<i8>().wrapping_add(offset);
        #[cfg(target_arch = "x86_64")]
        // SAFETY: a prefetch reads nothing and cannot fault, and every x86-64 has SSE.
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_line);
        }
    }
}
