//! Pins those of a gateway's threads that carry so much that they never sleep.
//!
//! Which they are depends on where the busy connections are, so each loop judges its own rate. While
//! any is pinned, so are the I/O threads that they share. A thread of its own moves them all, since
//! that reads files.

use std::collections::HashMap;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::Duration;
use std::{io, thread};

use rustix::thread::{Pid, gettid};
use tidemark_dpr::Time;

use super::{Cores, LOOK_EVERY, PinnedCore, threads};

/// A loop is pinned once its requests come this close together, and until they are twice as far
/// apart. It takes pipelines to get there. Among many lone commands the scheduler does better.
const BUSY_GAP: Duration = Duration::from_micros(5);

/// Each loop has its own clone.
#[derive(Clone)]
pub struct Pinning {
    changes: Sender<(Pid, bool)>,
    since: Time,
    requests_then: u64,
    is_busy: bool,
}

impl Pinning {
    /// The shared threads' names begin with `shared`. A small machine pins nothing.
    pub fn start(shared: &'static str) -> io::Result<Option<Pinning>> {
        let Some(cores) = Cores::divided_for(1) else { return Ok(None) };
        let (changes, news) = channel();
        let body = move || pin_busy_threads(cores, shared, &news);
        thread::Builder::new().name("pinning".to_owned()).spawn(body)?;
        Ok(Some(Pinning { changes, since: Time(0), requests_then: 0, is_busy: false }))
    }

    /// Call it on the loop's thread, with the number of requests that it has served so far.
    #[inline]
    pub fn review(&mut self, now: Time, requests: u64) {
        let window = now - self.since;
        if window < LOOK_EVERY {
            return;
        }
        let count = u32::try_from(requests - self.requests_then).unwrap_or(u32::MAX);
        let is_busy = window < BUSY_GAP * count * if self.is_busy { 2 } else { 1 };
        (self.since, self.requests_then) = (now, requests);
        if std::mem::replace(&mut self.is_busy, is_busy) != is_busy {
            self.changes.send((gettid(), is_busy)).expect("it outlives every loop");
        }
    }

    /// A pinned loop must wake to give its core up, even if no request comes.
    pub fn next_deadline(&self) -> Option<Time> {
        self.is_busy.then(|| self.since + LOOK_EVERY)
    }
}

fn pin_busy_threads(cores: Cores, shared_prefix: &str, news: &Receiver<(Pid, bool)>) {
    let (mut loops, mut shared) = (HashMap::new(), Vec::new());
    loop {
        match news.recv_timeout(if loops.is_empty() { Duration::MAX } else { LOOK_EVERY }) {
            Ok((thread, true)) => _ = loops.insert(thread, PinnedCore::take(cores, thread)),
            Ok((thread, false)) => _ = loops.remove(&thread),
            Err(RecvTimeoutError::Timeout) => {
                loops.values_mut().chain(&mut shared).for_each(PinnedCore::review);
            }
            Err(RecvTimeoutError::Disconnected) => return,
        }
        if loops.is_empty() {
            shared.clear();
        } else if shared.is_empty() {
            let named = threads().filter(|(_, name)| name.starts_with(shared_prefix));
            shared.extend(named.map(|(thread, _)| PinnedCore::take(cores, thread)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loop_is_pinned_while_it_is_busy_and_wakes_to_give_its_core_up() {
        let (changes, news) = channel();
        let mut pinning = Pinning { changes, since: Time(0), requests_then: 0, is_busy: false };
        let (mut now, mut served) = (Time(0), 0);
        let said = [15_000, 30_000, 15_000, 0].map(|requests| {
            (now, served) = (now + LOOK_EVERY, served + requests);
            pinning.review(now, served);
            (news.try_recv().ok().map(|(_, is_busy)| is_busy), pinning.next_deadline().is_some())
        });
        assert_eq!(said, [(None, false), (Some(true), true), (None, true), (Some(false), false)]);
    }
}
