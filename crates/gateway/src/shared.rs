//! What the threads of one process share.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::client_lines::ClientLines;
use super::info::Process;
use super::users::Users;

#[derive(Default)]
pub struct Shared {
    pub users: Users,
    pub process: Process,
    pub(super) clients: ClientLines,
    /// How many connections wait in a blocking command.
    pub(super) blocked_clients: AtomicUsize,
    /// How many threads have just begun to connect to the workers for their first subscription.
    pub(super) starting_listeners: AtomicUsize,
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
