//! Lost writes whose client may come back on a new connection, however late, with a
//! [parted](super::parted) wait.
//!
//! A loss is recorded whether or not its connection has ended, since a gateway may not see a break.
//! Nothing says which new connection replaces which. So each loss fails one first wait from its
//! client's address.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Mutex, MutexGuard};

use tidemark_dpr::{Frontier, WorldLine};

use super::wait::Writes;
use crate::limits::KEPT_DEPTH;

/// A connection to the fast port, from a library that repeats only what was unanswered.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Origin {
    pub host: IpAddr,
    pub client_id: u64,
}

/// For each of a process's connections that has lost a write, the world-line that began with that.
#[derive(Default)]
pub struct Losses(Mutex<BTreeMap<Origin, WorldLine>>);

impl Losses {
    fn get(&self) -> MutexGuard<'_, BTreeMap<Origin, WorldLine>> {
        self.0.lock().expect("no thread panics while it holds the losses")
    }

    pub fn judge(&self, origin: Origin, writes: &mut Writes, frontier: &Frontier) {
        if let Some(worldline) = writes.take_unrecorded_loss(frontier) {
            self.get().insert(origin, worldline);
        }
    }

    /// Forgets those whose rollback the cluster has forgotten.
    pub fn expire(&self, frontier: &Frontier) {
        let oldest = frontier.recoveries.keys().min().unwrap_or(&frontier.worldline);
        self.get().retain(|_, began| *began > *oldest);
    }

    /// Takes one of the host's losses. Returns whether it had any.
    pub fn claim(&self, host: IpAddr) -> bool {
        let mut losses = self.get();
        let of_host = Origin { host, client_id: 0 }..=Origin { host, client_id: u64::MAX };
        let first = losses.range(of_host).next().map(|(&origin, _)| origin);
        first.and_then(|origin| losses.remove(&origin)).is_some()
    }
}

/// The answered writes of one thread's closed connections, until they are committed or lost.
#[derive(Default)]
pub struct ClosedWrites(Vec<(Origin, Writes)>);

impl ClosedWrites {
    pub fn push(&mut self, origin: Origin, writes: Writes, losses: &Losses, frontier: &Frontier) {
        if self.0.len() == self.0.capacity() {
            self.judge(losses, frontier);
        }
        self.0.push((origin, writes));
    }

    /// Leaves as much room again, so that its cost is spread over the pushes that fill it.
    pub fn judge(&mut self, losses: &Losses, frontier: &Frontier) {
        self.0.retain_mut(|(origin, writes)| {
            losses.judge(*origin, writes, frontier);
            writes.last_uncommitted(&frontier.cut).is_some()
        });
        self.0.shrink_to(KEPT_DEPTH.max(2 * self.0.len()));
        self.0.reserve(self.0.len());
    }
}
