//! Looking for the cluster again, when no worker that the client knows of has answered for a while.
//!
//! The client does what it did to connect. If that leads to its own cluster, the workers have moved.
//! If it leads to another, as after a restore, its sessions mean nothing there, and it must stop.

use std::net::SocketAddr;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use tidemark_client_core::Lineage;
use tidemark_proto::Trust;

use crate::{Options, Reactor, discover};

/// Several times as long as a feed takes to move to another worker.
pub const SEARCH_AFTER: Duration = Duration::from_secs(2);
const CHECK_EVERY: Duration = Duration::from_millis(500);
const VIEW_TIMEOUT: Duration = Duration::from_secs(2);
/// With no gateway, this many of the first seeds are asked, and most must agree.
const MAX_SEEDS_ASKED: usize = 5;

pub enum Finding {
    /// The cluster has workers at these addresses.
    Moved(Vec<SocketAddr>),
    Replaced,
}

/// How the client first found its cluster.
#[derive(Clone)]
pub struct Origin {
    pub gateway: Option<String>,
    pub options: Options,
    pub trust: Trust,
}

/// Runs one search at a time, on a thread of its own, since each step of it blocks.
pub struct Search {
    origin: Origin,
    running: Option<JoinHandle<Option<Finding>>>,
    checked_at: Instant,
}

impl Search {
    pub fn new(origin: Origin) -> Search {
        Search { origin, running: None, checked_at: Instant::now() }
    }

    /// Gives what a search has found, or starts one if the client says that it has `lost` its cluster.
    pub fn poll(&mut self, lost: impl FnOnce() -> Option<Lineage>) -> Option<Finding> {
        if let Some(ended) = self.running.take_if(|thread| thread.is_finished()) {
            self.checked_at = Instant::now();
            return ended.join().ok()?;
        }
        if self.running.is_none() && self.checked_at.elapsed() >= CHECK_EVERY {
            self.checked_at = Instant::now();
            if let Some(lineage) = lost() {
                let origin = self.origin.clone();
                let thread = std::thread::Builder::new().name("tidemark-search".into());
                // If there is no thread to be had, the next check tries again.
                self.running = thread.spawn(move || origin.search(&lineage)).ok();
            }
        }
        None
    }
}

impl Origin {
    fn search(&self, ours: &Lineage) -> Option<Finding> {
        let Some(gateway) = &self.gateway else {
            // One address may have passed to another cluster while this one is only down.
            let asked = self.options.seeds.iter().take(MAX_SEEDS_ASKED);
            let foreign =
                asked.clone().filter(|&&seed| self.leads_to(ours, vec![seed]) == Some(false));
            return (2 * foreign.count() > asked.len()).then_some(Finding::Replaced);
        };
        let seeds = discover(gateway, &self.options.security).ok()?;
        Some(if self.leads_to(ours, seeds.clone())? {
            Finding::Moved(seeds)
        } else {
            Finding::Replaced
        })
    }

    /// `None` if none of these workers gives a view.
    fn leads_to(&self, ours: &Lineage, seeds: Vec<SocketAddr>) -> Option<bool> {
        let options = Options { seeds, ..self.options.clone() };
        let mut reactor = Reactor::<()>::connecting_as(self.trust, &options).ok()?;
        reactor.wait_for_view(VIEW_TIMEOUT).ok()?;
        Some(ours.has(reactor.core().view()?))
    }
}
