//! A hub's links through shared memory: which addresses get one, and how the hub waits for them.
//!
//! The kernel knows nothing of a [ring](crate::rings). So before the hub sleeps it tells each peer to
//! wake it, and then looks at the rings once more, in case a peer wrote just before it was told.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use slab::Slab;

use crate::connection::Connection;
use crate::os::{Poller, Readiness};
use crate::rings;

/// A nap ends this long after the read that began it, plus the kernel's timer slack of 50 µs.
const NAP: Duration = Duration::from_micros(200);
/// A lone writer may be serving one pipeline, whose next round comes about this soon.
const LONE_WRITER_NAP: Duration = Duration::from_micros(100);

#[derive(Default)]
pub(super) struct LocalLinks {
    /// The keys of the connections that go through shared memory.
    pub keys: Vec<usize>,
    pub is_coalescing: bool,
    /// The addresses that are dialled through shared memory, each with the one that it listens on.
    peers: HashMap<SocketAddr, SocketAddr>,
    /// Those whose last such link never came up. Their next link tries TCP.
    failed_peers: HashSet<SocketAddr>,
    naps_until: Option<Instant>,
}

impl LocalLinks {
    pub fn add_peer(&mut self, address: SocketAddr, listens_on: SocketAddr) {
        self.peers.insert(address, listens_on);
    }

    pub fn note_failure(&mut self, address: SocketAddr) {
        self.failed_peers.insert(address);
    }

    /// Where to ask for shared memory, unless this link to `to` should use TCP.
    pub fn address_to_dial(&mut self, to: SocketAddr) -> Option<SocketAddr> {
        let has_failed = self.failed_peers.remove(&to);
        self.peers.get(&to).copied().filter(|_| !has_failed)
    }

    /// Whether a nap is under way, or has just ended.
    #[inline]
    pub fn is_napping(&self) -> bool {
        self.naps_until.is_some()
    }

    /// Takes the number of coalescing writers whose bytes were found in this poll.
    #[inline]
    pub fn plan_nap(&mut self, coalescing_writers: usize) {
        if coalescing_writers > 0 {
            let nap = if coalescing_writers == 1 { LONE_WRITER_NAP } else { NAP };
            self.naps_until = Some(Instant::now() + nap);
        } else if self.naps_until.is_some_and(|until| until + NAP < Instant::now()) {
            self.naps_until = None;
        }
    }

    /// Waits for the sockets, and for any peer that shares memory.
    #[inline]
    pub fn wait(
        &self,
        poller: &mut Poller,
        connections: &Slab<Connection>,
        timeout: Option<Duration>,
        ready: &mut Vec<Readiness>,
    ) -> io::Result<()> {
        if self.keys.is_empty() || timeout == Some(Duration::ZERO) {
            return poller.wait(timeout, ready);
        }
        if !self.peers.is_empty() && tidemark_dpr::live::live(6) > 0 {
            return poller.wait(timeout.into_iter().chain([Duration::from_millis(40)]).min(), ready);
        }
        let nap = self.naps_until.and_then(|until| until.checked_duration_since(Instant::now()));
        let timeout = [timeout, nap].into_iter().flatten().min();
        let may_sleep = self.begin_wait(connections, nap.is_some());
        let waited = poller.wait(if may_sleep { timeout } else { Some(Duration::ZERO) }, ready);
        self.keys.iter().for_each(|&key| connections[key].end_wait());
        waited
    }

    /// Asks every peer to wake the hub. Returns whether it may sleep, since none has news yet.
    #[inline]
    fn begin_wait(&self, connections: &Slab<Connection>, is_nap: bool) -> bool {
        let has_news = || self.keys.iter().any(|&key| connections[key].ends_wait(is_nap));
        if has_news() {
            return false;
        }
        self.keys.iter().for_each(|&key| connections[key].begin_wait(is_nap));
        rings::fence();
        !has_news()
    }

    #[inline]
    pub fn wake_peers(&self, connections: &mut Slab<Connection>) {
        if !self.keys.is_empty() {
            rings::fence();
        }
        for &key in &self.keys {
            connections[key].local().expect("it is local").wake_peer();
        }
    }
}
