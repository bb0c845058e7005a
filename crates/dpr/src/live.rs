//! Throwaway: switches in shared memory.
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
unsafe extern "C" {
    fn mmap(at: usize, len: usize, prot: i32, flags: i32, fd: i32, offset: i64) -> *mut u8;
}
pub fn cell(index: usize) -> &'static AtomicU64 {
    static AT: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| match std::env::var("TM_LIVE") {
        Ok(path) => unsafe { mmap(0, 4096, 3, 1, std::os::fd::AsRawFd::as_raw_fd(&std::fs::File::options().read(true).write(true).open(path).unwrap()), 0) as usize },
        Err(_) => Box::leak(Box::new([0u64; 64])).as_ptr() as usize,
    });
    unsafe { &*(*AT as *const AtomicU64).add(index) }
}
pub fn live(index: usize) -> u64 { cell(index).load(Relaxed) }
pub fn or(index: usize, usual: u64) -> u64 { match live(index) { 0 => usual, it => it } }
