//! Keeps page faults off the event loops.
//!
//! The first touch of a fresh huge page takes a millisecond, and in a virtual machine whose host
//! must find the memory too, up to thirty. So while a process is busy its allocator keeps what is
//! freed, and a thread touches the memory that will be handed out next. It all goes back to the
//! system once the process falls idle.

mod allocator;

use std::thread;
use std::time::Duration;

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};
use rustix::mm::{Advice, madvise};
use rustix::param::page_size;
use rustix::time::{ClockId, clock_gettime};

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// Long, but not "never": then even an explicit request would give nothing back.
const PURGE_DELAY_MS: std::ffi::c_long = 86_400_000;
/// Memory kept ready, as a share of what is in use, and its bounds. A small process gets none.
const HEADROOM_SHARE: usize = 16;
const MIN_HEADROOM_BYTES: usize = 6 << 20;
const MAX_HEADROOM_BYTES: usize = 32 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(20);
const IDLE_LOOK_EVERY: Duration = Duration::from_millis(500);
/// A process is busy if it uses more than one part in this many of a core.
const BUSY_SHARE: u32 = 20;
const GIVE_BACK_AFTER: Duration = Duration::from_secs(5);

pub fn keep_warm() {
    // SAFETY: options are plain integers, and no other thread has started.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, PURGE_DELAY_MS) };
    // Without the thread the process is only slower.
    let _ = thread::Builder::new().name("heap".to_owned()).spawn(tend);
}

fn tend() {
    let (mut pause, mut idle_for) = (LOOK_EVERY, Duration::ZERO);
    loop {
        let before = cpu_time();
        thread::sleep(pause);
        if cpu_time() - before > pause / BUSY_SHARE {
            (pause, idle_for) = (LOOK_EVERY, Duration::ZERO);
            touch_ahead();
        } else {
            idle_for += pause;
            pause = (2 * pause).min(IDLE_LOOK_EVERY);
        }
        if idle_for > GIVE_BACK_AFTER {
            idle_for = Duration::ZERO;
            // SAFETY: it may be called from any thread at any time.
            unsafe { mi_collect(true) };
        }
    }
}

/// The allocator fills its lowest free addresses first, so a large block shows where it will go
/// next. The block is given back at once, or it would push the event loop into colder memory.
fn touch_ahead() {
    let bytes = (resident_bytes() / HEADROOM_SHARE).min(MAX_HEADROOM_BYTES);
    if bytes >= MIN_HEADROOM_BYTES {
        let block = std::hint::black_box(Vec::<u8>::with_capacity(bytes));
        let start = block.as_ptr().map_addr(|address| address.next_multiple_of(page_size()));
        drop(block);
        // SAFETY: this advice changes no contents, and fails harmlessly if nothing is mapped.
        let _ = unsafe { madvise(start.cast_mut().cast(), bytes, Advice::LinuxPopulateWrite) };
    }
}

fn resident_bytes() -> usize {
    let sizes = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    sizes.split(' ').nth(1).and_then(|pages| pages.parse().ok()).unwrap_or(0) * page_size()
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
