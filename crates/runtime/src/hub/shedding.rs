//! Which connections a hub closes when callers flood it, or clients hold too much of its memory.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::{Duration, Instant};

use slab::Slab;

use crate::connection::Connection;

/// The most that native clients' large requests and unread replies may take between them.
const MAX_HEAVY_BYTES: usize = 512 << 20;
/// How long one of them may take, before it is the first to go when room is short.
const HEAVY_TIMEOUT: Duration = Duration::from_secs(2);

/// Picks a quarter of the callers that have not logged in, once there are `max_callers` of them, so
/// that the kernel's queue never fills and keeps a real caller waiting. A flood's callers tend to
/// share an address, and either all send something or none do. So the oldest of the commonest kind
/// come first. `handshakes` must be oldest first.
pub(super) fn callers_to_close(
    connections: &Slab<Connection>,
    handshakes: impl Iterator<Item = usize>,
    max_callers: usize,
) -> Vec<usize> {
    let kind = |key: usize| (connections[key].address.ip(), connections[key].has_been_read());
    let mut callers: Vec<_> = handshakes.filter(|&key| connections[key].link.is_none()).collect();
    if callers.len() < max_callers {
        return Vec::new();
    }
    let mut alike = HashMap::<_, usize>::new();
    callers.iter().for_each(|&key| *alike.entry(kind(key)).or_default() += 1);
    callers.sort_by_cached_key(|&key| Reverse(alike[&kind(key)]));
    callers.truncate(callers.len().div_ceil(4));
    callers
}

/// Picks heavy clients until the rest fit. They will send their requests again. One that has had its
/// time goes first, and otherwise the newest, so that the oldest gets to finish.
pub(super) fn heavy_clients_to_close(connections: &Slab<Connection>) -> Vec<usize> {
    let heavy = connections.iter().filter_map(|(key, it)| Some((it.weight()?, key)));
    let mut heavy: Vec<_> = heavy.collect();
    let mut total: usize = heavy.iter().map(|&((_, bytes), _)| bytes).sum();
    let (now, mut picked) = (Instant::now(), Vec::new());
    heavy.sort_by_key(|&((since, _), _)| (now - since > HEAVY_TIMEOUT, since));
    while let Some(((_, bytes), key)) = heavy.pop().filter(|_| total > MAX_HEAVY_BYTES) {
        total -= bytes;
        picked.push(key);
    }
    picked
}
