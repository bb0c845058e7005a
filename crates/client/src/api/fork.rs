//! Tells a process from its forked children, without a system call for each command.

use std::sync::Once;
use std::sync::atomic::{AtomicU64, Ordering};

/// How many forks lie between this process and the first ancestor that made a client.
static FORKS: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy)]
pub struct Process {
    forks: u64,
}

impl Process {
    pub fn current() -> Process {
        extern "C" fn count_fork() {
            FORKS.fetch_add(1, Ordering::Relaxed);
        }
        static COUNTING: Once = Once::new();
        COUNTING.call_once(|| {
            // SAFETY: the handler only adds to an atomic, which a new child may do.
            let error = unsafe { libc::pthread_atfork(None, None, Some(count_fork)) };
            assert_eq!(error, 0, "it fails only for lack of memory");
        });
        Process { forks: FORKS.load(Ordering::Relaxed) }
    }

    #[inline]
    pub fn is_current(self) -> bool {
        self.forks == FORKS.load(Ordering::Relaxed)
    }
}
