//! Gets an event loop that sleeps between requests onto a core as soon as it wakes.
//!
//! Such a loop runs for some tens of microseconds at a time. If it wakes behind a busy thread, Linux
//! may let that one finish a time slice of milliseconds, and soon every client is waiting for the one
//! worker. Since Linux 6.12, a thread that asks for a shorter slice goes first. It needs no
//! privilege and gets no larger share. Older kernels ignore the request.

use std::num::NonZero;
use std::thread;

/// The shortest that Linux grants.
const SHORT_NS: u64 = 100_000;
/// Asks for the kernel's own choice.
const USUAL_NS: u64 = 0;

/// Made and used on the event loop's thread.
pub struct Slice {
    /// Among more loops than cores, short slices would only have them interrupt each other.
    is_of_use: bool,
    is_short: bool,
}

impl Slice {
    /// For one of `loops` on this machine.
    pub fn new(loops: usize) -> Slice {
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        Slice { is_of_use: loops <= cores, is_short: false }
    }

    /// A loop that is rushed never sleeps, so it has the usual slice.
    #[inline]
    pub fn review(&mut self, is_rushed: bool) {
        let is_short = self.is_of_use && !is_rushed;
        if std::mem::replace(&mut self.is_short, is_short) != is_short {
            ask_for(if is_short { SHORT_NS } else { USUAL_NS });
        }
    }
}

/// Keeps the thread's priority. A refusal only costs time.
fn ask_for(slice_ns: u64) {
    let Some(mut wanted) = attributes() else { return };
    if wanted.sched_policy == libc::SCHED_OTHER as u32 {
        wanted.sched_runtime = slice_ns;
        // SAFETY: `wanted` outlives the call, and the kernel itself has filled in its size.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const wanted, 0) };
    }
}

fn attributes() -> Option<libc::sched_attr> {
    // SAFETY: it holds only integers.
    let mut found: libc::sched_attr = unsafe { std::mem::zeroed() };
    let size = size_of_val(&found);
    // SAFETY: the pointer and size describe `found`, which outlives the call.
    let status = unsafe { libc::syscall(libc::SYS_sched_getattr, 0, &raw mut found, size, 0) };
    (status == 0).then_some(found)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A low-priority thread's slice and priority, at first and after each review.
    fn reviewed(loops: usize, rushes: [bool; 2]) -> [(u64, i32); 3] {
        let story = move || {
            rustix::process::setpriority_process(Some(rustix::thread::gettid()), 19).unwrap();
            let read = || attributes().map(|it| (it.sched_runtime, it.sched_nice)).unwrap();
            let (mut slice, first) = (Slice::new(loops), read());
            let [second, third] = rushes.map(|is_rushed| {
                slice.review(is_rushed);
                read()
            });
            [first, second, third]
        };
        thread::spawn(story).join().unwrap()
    }

    #[test]
    fn a_loop_has_a_short_slice_only_while_it_sleeps_and_keeps_its_priority() {
        let [usual, calm, rushed] = reviewed(1, [false, true]);
        // An older kernel tells of no slice at all.
        assert_eq!(calm, (usual.0.min(SHORT_NS), 19));
        assert_eq!(rushed, usual);
    }

    #[test]
    fn a_crowd_of_loops_keeps_the_usual_slice() {
        let [usual, calm, _] = reviewed(usize::MAX, [false, true]);
        assert_eq!(calm, usual);
    }
}
