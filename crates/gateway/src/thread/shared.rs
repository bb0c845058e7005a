//! What the threads of one process share.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock};

use tidemark_dpr::Time;

use super::client_lines::ClientLines;
use super::monitors::Monitors;
use super::spikes::Histories;
use crate::users::Users;

#[derive(Default)]
pub struct Shared {
    pub users: Users,
    pub process: Process,
    pub(crate) clients: ClientLines,
    pub(crate) monitors: Arc<Monitors>,
    pub(crate) spikes: Histories,
    /// How many connections wait in a blocking command.
    pub(crate) blocked_clients: AtomicUsize,
    /// How many threads have just begun to connect to the workers for their first subscription.
    pub(crate) starting_listeners: AtomicUsize,
}

/// What one thread has added to a shared count.
#[derive(Default)]
pub struct Share(usize);

impl Share {
    #[inline]
    pub fn set(&mut self, total: &AtomicUsize, share: usize) {
        let before = std::mem::replace(&mut self.0, share);
        if share != before {
            total.fetch_add(share.wrapping_sub(before), Relaxed);
        }
    }
}

/// What all the threads of a process have done.
#[derive(Default)]
pub struct Process {
    /// Its id, and when it started.
    pub(crate) start: OnceLock<(u32, Time)>,
    pub(crate) connections: AtomicU64,
    commands: Mutex<Vec<Arc<ThreadCount>>>,
}

/// It has a cache line to itself, and one writer.
#[derive(Default)]
#[repr(align(128))]
struct ThreadCount(AtomicU64);

impl Process {
    pub fn note_start(&self, id: u32, now: Time) {
        self.start.get_or_init(|| (id, now));
    }

    pub(crate) fn count_connection(&self) {
        self.connections.fetch_add(1, Relaxed);
    }

    pub(crate) fn add_thread(&self) -> CommandCount {
        let count = CommandCount::default();
        self.commands.lock().expect("nothing panics under it").push(count.published.clone());
        count
    }

    pub(crate) fn commands(&self) -> u64 {
        let threads = self.commands.lock().expect("nothing panics under it");
        threads.iter().map(|count| count.0.load(Relaxed)).sum()
    }
}

/// One thread's part of [`Process`]'s count.
#[derive(Default)]
pub struct CommandCount {
    count: u64,
    published: Arc<ThreadCount>,
}

impl CommandCount {
    #[inline]
    pub fn add(&mut self, commands: u64) {
        self.count += commands;
    }

    /// Call it once in each turn of the event loop.
    #[inline]
    pub fn publish(&self) {
        self.published.0.store(self.count, Relaxed);
    }
}
