//! Turns the small pages of a hard-working process into huge ones, where most of them are in use.
//!
//! Receipts, undo records and buffers lie in the general heap, and in small pages nearly every touch
//! of one also misses the TLB. A huge page that was mostly resident already costs little memory.

use std::ops::Range;
use std::time::Duration;

use rustix::mm::Advice;
use rustix::param::page_size;

use super::advise;
use super::slabs::{self, HUGE_PAGE_BYTES};

/// Whoever touches a page waits while it is copied, so they go one at a time.
const PROMOTE_EVERY: Duration = Duration::from_millis(60);
/// `MADV_COLLAPSE`, from Linux 6.1. An older kernel refuses it, and the pages stay small.
const COLLAPSE: libc::c_int = 25;

pub struct Promoter {
    /// The numbers of the huge pages that are in small ones.
    small: Vec<usize>,
    worked_for: Duration,
}

impl Promoter {
    pub fn new(small: Range<usize>) -> Promoter {
        Promoter { small: small.collect(), worked_for: Duration::ZERO }
    }

    /// The process has worked hard for `span` more.
    pub fn look(&mut self, span: Duration) {
        self.worked_for += span;
        if self.worked_for >= PROMOTE_EVERY {
            self.worked_for = Duration::ZERO;
            if let Some(at) = self.small.iter().position(|&page| is_mostly_resident(page)) {
                promote(self.small.remove(at) * HUGE_PAGE_BYTES);
            }
        }
    }
}

fn is_mostly_resident(page: usize) -> bool {
    let mut states = vec![0u8; HUGE_PAGE_BYTES / page_size()];
    let start = std::ptr::without_provenance_mut(page * HUGE_PAGE_BYTES);
    // SAFETY: `states` has a byte for each page. If the range is not mapped, they stay zero.
    unsafe { libc::mincore(start, HUGE_PAGE_BYTES, states.as_mut_ptr()) };
    states.iter().filter(|&state| state & 1 == 1).count() >= states.len() * 5 / 8
}

fn promote(address: usize) {
    advise(address, HUGE_PAGE_BYTES, Advice::LinuxHugepage);
    slabs::warm_one();
    // SAFETY: the advice changes no contents.
    unsafe { libc::madvise(std::ptr::without_provenance_mut(address), HUGE_PAGE_BYTES, COLLAPSE) };
    // The page stays huge. But once a part of it has been given back, the kernel must not fill it again.
    advise(address, HUGE_PAGE_BYTES, Advice::LinuxNoHugepage);
}
