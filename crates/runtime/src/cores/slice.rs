//! Tells the scheduler which threads are urgent.
//!
//! A worker's event loop runs for some tens of microseconds at a time. If it wakes behind a busy thread, Linux
//! may let that one finish a time slice of milliseconds, and soon every client is waiting for the one
//! worker. Since Linux 6.12, a thread that asks for a shorter slice goes first. It needs no
//! privilege and gets no larger share. Older kernels ignore the request.

use std::num::NonZero;
use std::thread;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::claim;

/// The shortest that Linux grants.
const SHORT_NS: u64 = 100_000;

/// For an event loop that is one of `loops` on this machine. Among more loops than cores, short
/// slices would only have them interrupt each other. It keeps its priority.
pub fn shorten_time_slice(loops: usize) {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    let Some(mut wanted) = attributes(0) else { return };
    if loops <= cores && wanted.sched_policy == libc::SCHED_OTHER as u32 {
        wanted.sched_runtime = SHORT_NS;
        // SAFETY: `wanted` outlives the call, and the kernel itself has filled in its size. A refusal
        // only costs time.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const wanted, 0) };
    }
}

/// For a thread that wakes often and briefly, and that others wait for. It and those that it starts
/// go ahead of background threads, and the pinner keeps them on the same cores as those. Otherwise
/// Linux wakes them on a pinned loop's core whenever the free cores are busy (journal 251).
pub fn mark_as_brief() {
    shorten_time_slice(1);
}

/// This thread, and those that it starts, keep their share of the processor but do not push an event
/// loop off its core when they wake. The pinner keeps them away from pinned loops.
/// It may not see a new process for a tenth of a second, so they first leave the claimed cores.
pub fn mark_as_background() {
    if let Ok(mut cores) = sched_getaffinity(None) {
        let allowed: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)).collect();
        claim::held_among(allowed.iter()).into_iter().for_each(|core| cores.unset(core));
        // It is refused if no core is left.
        let _ = sched_setaffinity(None, &cores);
    }
    let priority = libc::sched_param { sched_priority: 0 };
    // SAFETY: `priority` outlives the call. If it fails, scheduling is as it was.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &priority) };
}

pub fn set_slice(ns: u64) {
    thread_local!(static NOW: std::cell::Cell<u64> = const { std::cell::Cell::new(1) });
    if NOW.replace(ns) != ns && let Some(mut wanted) = attributes(0) {
        wanted.sched_runtime = ns;
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const wanted, 0) };
    }
}

pub fn become_idle() {
    let priority = libc::sched_param { sched_priority: 0 };
    unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &priority) };
}

pub(super) fn is_background(thread: u32) -> bool {
    attributes(thread).is_some_and(|it| it.sched_policy == libc::SCHED_BATCH as u32)
}

/// A kernel that has no short slices shows no such thread.
pub(super) fn is_brief(thread: u32) -> bool {
    attributes(thread).is_some_and(|it| it.sched_runtime == SHORT_NS)
}

/// Thread 0 is this one.
fn attributes(thread: u32) -> Option<libc::sched_attr> {
    // SAFETY: it holds only integers.
    let mut found: libc::sched_attr = unsafe { std::mem::zeroed() };
    let size = size_of_val(&found);
    // SAFETY: the pointer and size describe `found`, which outlives the call.
    let status = unsafe { libc::syscall(libc::SYS_sched_getattr, thread, &raw mut found, size, 0) };
    (status == 0).then_some(found)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A low-priority thread's slice and priority, before and after it asks.
    fn asked(loops: usize) -> [(u64, i32); 2] {
        let story = move || {
            rustix::process::setpriority_process(Some(rustix::thread::gettid()), 19).unwrap();
            let read = || attributes(0).map(|it| (it.sched_runtime, it.sched_nice)).unwrap();
            let before = read();
            shorten_time_slice(loops);
            [before, read()]
        };
        thread::spawn(story).join().unwrap()
    }

    #[test]
    fn a_loop_gets_a_short_slice_and_keeps_its_priority() {
        let [usual, short] = asked(1);
        // An older kernel tells of no slice at all.
        assert_eq!(short, (usual.0.min(SHORT_NS), 19));
    }

    #[test]
    fn a_brief_thread_can_be_told_if_the_kernel_has_short_slices() {
        let story = || {
            let me = rustix::thread::gettid().as_raw_pid() as u32;
            assert!(!is_brief(me));
            mark_as_brief();
            assert_eq!(is_brief(me), attributes(0).unwrap().sched_runtime > 0);
        };
        thread::spawn(story).join().unwrap();
    }

    #[test]
    fn more_loops_than_cores_keep_the_usual_slice() {
        let [usual, after] = asked(usize::MAX);
        assert_eq!(after, usual);
    }
}
