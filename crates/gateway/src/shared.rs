//! State that the threads of one gateway share. No guarantee depends on it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use tidemark_dpr::WallTime;

use super::tools::clients::Clients;
use super::tools::usage::UsageCache;
use super::users::Users;

#[derive(Default)]
pub struct Shared {
    /// How many connections wait in a blocking command.
    pub(super) blocked_clients: AtomicUsize,
    /// How many threads have just begun to connect to the workers for their first subscription.
    pub(super) starting_listeners: AtomicUsize,
    pub clients: Clients,
    pub(super) commands: AtomicU64,
    pub(super) slowlog_reset_at_ms: AtomicU64,
    pub(super) users: Users,
    pub(super) process: Process,
    pub usage: UsageCache,
}

/// What `INFO` says of the gateway's process and its node.
#[derive(Default)]
pub struct Process {
    pub id: u32,
    pub started_at: WallTime,
    pub max_clients: usize,
    pub max_memory_bytes: Option<u64>,
}

impl Shared {
    pub fn new(process: Process, users: Users, usage: UsageCache) -> Shared {
        Shared { process, users, usage, ..Shared::default() }
    }
}

/// What one thread has added to a shared count.
#[derive(Default)]
pub(super) struct Share(usize);

impl Share {
    #[inline]
    pub fn set(&mut self, total: &AtomicUsize, share: usize) {
        let before = std::mem::replace(&mut self.0, share);
        if share != before {
            total.fetch_add(share.wrapping_sub(before), Relaxed);
        }
    }
}
