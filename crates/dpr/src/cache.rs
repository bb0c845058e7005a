//! Memory prefetching. Sessions, receipts and keys number in the millions and fit in no cache, so
//! every layer prefetches the memory for a whole batch before it uses any of it.

const LINE_BYTES: usize = 64;

/// Asks for the cache lines that hold `bytes` bytes at `start`, and does not wait for them.
#[inline(always)]
pub fn prefetch_bytes<T>(start: *const T, bytes: usize) {
    for offset in (0..bytes).step_by(LINE_BYTES) {
        let _line = start.cast::<i8>().wrapping_add(offset);
        #[cfg(target_arch = "x86_64")]
        // SAFETY: a prefetch reads nothing and cannot fault, and every x86-64 has SSE.
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_line);
        }
    }
}

#[inline(always)]
pub fn prefetch<T>(value: &T) {
    let start = std::ptr::from_ref(value);
    prefetch_bytes(start, size_of::<T>());
    if align_of::<T>() < LINE_BYTES && size_of::<T>() > align_of::<T>() {
        prefetch_bytes(start.wrapping_add(1).wrapping_byte_sub(1), 1);
    }
}

/// Asks for the memory that a list will soon be pushed to. A worker fills too many at once for the
/// processor to follow them.
#[inline(always)]
pub fn prefetch_end<T>(list: &[T]) {
    prefetch_bytes(list.as_ptr_range().end.wrapping_byte_add(2 * LINE_BYTES), size_of::<T>());
}

/// Asks for the cache line that `value` begins in, and for other cores to give up their copies.
#[inline(always)]
pub fn prefetch_to_write<T>(value: &T) {
    #[cfg(not(target_arch = "x86_64"))]
    prefetch(value);
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch changes nothing and cannot fault. Processors that lack this one ignore it.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) value, options(nostack, readonly, preserves_flags));
    }
}
