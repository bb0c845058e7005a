//! The subscriptions to one topic. Most topics have one, which takes a single small block.

use std::collections::BTreeMap;

use tidemark_command::SubscriptionId;

use super::ListenerId;
use crate::messages::Moment;

/// One listener's part.
pub struct Subscribed {
    pub listener: ListenerId,
    oldest: (SubscriptionId, Moment),
    newer: BTreeMap<SubscriptionId, Moment>,
}

impl Subscribed {
    pub fn count(&self) -> usize {
        1 + self.newer.len()
    }

    /// The newest that had begun by this moment.
    pub fn newest_at(&self, moment: Moment) -> Option<SubscriptionId> {
        let newer = self.newer.iter().rev().map(|(&id, &since)| (id, since));
        newer.chain([self.oldest]).find(|&(_, since)| since <= moment).map(|(id, _)| id)
    }

    fn memory_bytes(&self) -> usize {
        /// A tree's first node, and each entry's share of the others.
        const NODE_BYTES: usize = 192;
        const ENTRY_BYTES: usize = 40;
        let count = self.newer.len();
        2 * size_of::<Self>() + count.min(1) * NODE_BYTES + count * ENTRY_BYTES
    }
}

/// In the order of their listeners.
#[derive(Default)]
pub struct Listeners(Vec<Subscribed>);

impl Listeners {
    pub fn iter(&self) -> std::slice::Iter<'_, Subscribed> {
        self.0.iter()
    }

    pub fn bytes_of(&self, listener: ListenerId) -> usize {
        self.place(listener).map_or(0, |at| self.0[at].memory_bytes())
    }

    pub fn ids_of(&self, listener: ListenerId) -> Vec<SubscriptionId> {
        let own = self.place(listener).into_iter().map(|at| &self.0[at]);
        own.flat_map(|it| it.newer.keys().copied().chain([it.oldest.0])).collect()
    }

    /// A listener's ids only rise.
    pub fn add(&mut self, listener: ListenerId, id: SubscriptionId, since: Moment) {
        match self.place(listener) {
            Ok(at) => _ = self.0[at].newer.insert(id, since),
            Err(at) => {
                self.0.reserve_exact(usize::from(self.0.is_empty()));
                self.0.insert(
                    at,
                    Subscribed { listener, oldest: (id, since), newer: BTreeMap::new() },
                );
            }
        }
    }

    pub fn remove(&mut self, listener: ListenerId, id: SubscriptionId) {
        let Ok(at) = self.place(listener) else { return };
        let own = &mut self.0[at];
        if own.oldest.0 != id {
            own.newer.remove(&id);
        } else if let Some(next) = own.newer.pop_first() {
            own.oldest = next;
        } else {
            return drop(self.0.remove(at));
        }
        if own.newer.is_empty() {
            // This frees its last node.
            own.newer.clear();
        }
    }

    fn place(&self, listener: ListenerId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&listener, |it| it.listener)
    }
}
