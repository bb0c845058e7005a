//! The list of a gateway's connections, on all of its threads.
//!
//! Only a connection's own thread may touch it. So `CLIENT KILL` and `CLIENT UNBLOCK` leave a request
//! in its listing, and wake every thread to look for one.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};

use tidemark_command::Database;
use tidemark_dpr::WallTime;
use tidemark_proto::WaiterId;

/// Waiters are numbered from 1.
const NO_WAITER: u64 = 0;

#[derive(Default)]
pub struct Clients {
    by_id: Mutex<BTreeMap<u64, Arc<Listing>>>,
    pub(crate) accepted: AtomicU64,
    /// Counts the commands that have left requests in listings.
    interruptions: AtomicU64,
    wakers: Mutex<Vec<Box<dyn Fn() + Send>>>,
}

/// What other connections can see of one, and ask of it.
pub struct Listing {
    pub id: u64,
    pub peer: SocketAddr,
    accepted_at: WallTime,
    active_at_ms: AtomicU64,
    waiter: AtomicU64,
    pub settings: Mutex<Settings>,
    is_killed: AtomicBool,
    unblocked_waiter: AtomicU64,
}

/// The fields that only a connection's own commands change.
#[derive(Default)]
pub struct Settings {
    pub name: String,
    pub user: String,
    pub database: Database,
    pub protocol: u8,
    pub port: u16,
    /// By kind of topic.
    pub subscriptions: [usize; 3],
}

impl Clients {
    /// Each thread gives the way to make it call [`Gateway::advance`](crate::Gateway::advance).
    pub fn add_waker(&self, wake: impl Fn() + Send + 'static) {
        self.wakers.lock().unwrap().push(Box::new(wake));
    }

    pub(crate) fn add(&self, now: WallTime, id: u64, peer: SocketAddr) -> Arc<Listing> {
        let listing = Arc::new(Listing {
            id,
            peer,
            accepted_at: now,
            active_at_ms: AtomicU64::new(now.0),
            waiter: AtomicU64::new(NO_WAITER),
            settings: Mutex::default(),
            is_killed: AtomicBool::new(false),
            unblocked_waiter: AtomicU64::new(NO_WAITER),
        });
        self.by_id.lock().unwrap().insert(id, listing.clone());
        self.accepted.fetch_add(1, Relaxed);
        listing
    }

    pub(crate) fn remove(&self, listing: &Listing) {
        self.by_id.lock().unwrap().remove(&listing.id);
    }

    pub(crate) fn count(&self) -> usize {
        self.by_id.lock().unwrap().len()
    }

    #[inline]
    pub(crate) fn interruptions(&self) -> u64 {
        self.interruptions.load(Acquire)
    }

    pub(crate) fn kill(&self, clients: &[Arc<Listing>]) {
        clients.iter().for_each(|it| it.is_killed.store(true, Relaxed));
        self.interrupt();
    }

    /// Ends the client's blocking command as if its time were up. Returns whether it had one.
    pub(crate) fn unblock(&self, id: u64) -> bool {
        let Some(client) = self.by_id.lock().unwrap().get(&id).cloned() else { return false };
        let waiter = client.waiter.load(Relaxed);
        if waiter != NO_WAITER {
            client.unblocked_waiter.store(waiter, Relaxed);
            self.interrupt();
        }
        waiter != NO_WAITER
    }

    fn interrupt(&self) {
        self.interruptions.fetch_add(1, Release);
        self.wakers.lock().unwrap().iter().for_each(|wake| wake());
    }

    /// One that has been killed may still be waiting for its requests, but is not shown.
    pub(crate) fn all(&self) -> Vec<Arc<Listing>> {
        self.by_id.lock().unwrap().values().filter(|it| !it.is_killed()).cloned().collect()
    }
}

impl Listing {
    #[inline]
    pub fn note_active(&self, now: WallTime) {
        self.active_at_ms.store(now.0, Relaxed);
    }

    pub fn note_waiter(&self, waiter: Option<WaiterId>) {
        self.waiter.store(waiter.map_or(NO_WAITER, |it| it.0), Relaxed);
    }

    pub fn is_killed(&self) -> bool {
        self.is_killed.load(Relaxed)
    }

    pub fn take_unblocked(&self) -> Option<WaiterId> {
        let waiter = self.unblocked_waiter.swap(NO_WAITER, Relaxed);
        (waiter != NO_WAITER).then_some(WaiterId(waiter))
    }

    pub fn is_subscriber(&self) -> bool {
        self.settings.lock().unwrap().subscriptions != [0; 3]
    }

    /// The fields that are always 0 are there because client libraries parse them.
    pub fn describe(&self, now: WallTime) -> String {
        let seconds_since = |ms: u64| now.0.saturating_sub(ms) / 1000;
        let age = seconds_since(self.accepted_at.0);
        let idle = seconds_since(self.active_at_ms.load(Relaxed));
        let flags = match (self.is_subscriber(), self.waiter.load(Relaxed)) {
            (true, _) => "P",
            (false, NO_WAITER) => "N",
            (false, _) => "b",
        };
        let Settings { name, user, database, protocol, port, subscriptions: [sub, psub, ssub] } =
            &*self.settings.lock().unwrap();
        format!(
            "id={} addr={} age={age} idle={idle} name={name} db={database} user={user} \
             resp={protocol} port={port} flags={flags} sub={sub} psub={psub} ssub={ssub} multi=-1 \
             qbuf=0 qbuf-free=0 argv-mem=0 obl=0 oll=0 omem=0 tot-mem=0\n",
            self.id, self.peer,
        )
    }
}
