//! Turning SIGTERM and SIGINT into something that an event loop can look at.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, thread};

use mio::Waker;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

pub struct StopSignal(Arc<AtomicBool>);

impl StopSignal {
    pub fn watch(waker: Arc<Waker>) -> io::Result<StopSignal> {
        let mut signals = Signals::new([SIGINT, SIGTERM])?;
        let raised = Arc::new(AtomicBool::new(false));
        let flag = raised.clone();
        thread::Builder::new().name("signals".to_owned()).spawn(move || {
            for _ in &mut signals {
                flag.store(true, Ordering::Release);
                // It fails only if the event loop has ended.
                let _ = waker.wake();
            }
        })?;
        Ok(StopSignal(raised))
    }

    /// Whether a signal has come since the last call.
    pub fn take(&self) -> bool {
        self.0.load(Ordering::Relaxed) && self.0.swap(false, Ordering::Acquire)
    }
}
