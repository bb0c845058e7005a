//! A batch of checked requests.
//!
//! Nearly every request misses the cache twice, on a table slot and on the entry behind it. So
//! requests from all links are gathered into batches, and a whole batch is prefetched before any of
//! it runs. Then those of one command run together, which lets the processor predict their
//! branches. Every request is a different session's, so they may run in any order.

use std::mem::take;

use arrayvec::ArrayVec;
use tidemark_store::{Hint, MAX_BATCH, Store, set_bits};

use crate::run::Pending;
use crate::shard::Shards;

pub(crate) struct Batch<'a> {
    requests: ArrayVec<Pending<'a>, MAX_BATCH>,
    /// One for each request.
    hints: ArrayVec<Hint<'a>, MAX_BATCH>,
    /// A bit for each request, under its first command's group.
    groups: [u64; u64::BITS as usize],
    /// A bit for each group that has any.
    used_groups: u64,
    /// A bit for each write whose receipt is a slot's, and for each whose receipt is a token's.
    slot_writes: u64,
    token_writes: u64,
}

impl<'a> Batch<'a> {
    #[inline(always)]
    pub fn new() -> Self {
        Batch {
            requests: ArrayVec::new(),
            hints: ArrayVec::new(),
            groups: [0; _],
            used_groups: 0,
            slot_writes: 0,
            token_writes: 0,
        }
    }

    #[inline(always)]
    pub fn push(&mut self, pending: Pending<'a>, store: &Store) {
        let (index, request, run) = (self.requests.len(), pending.frame.decode(), &pending.run);
        let group = usize::from(run.first.number()) % self.groups.len();
        self.groups[group] |= 1 << index;
        self.used_groups |= 1 << group;
        self.slot_writes |= u64::from(run.is_write & request.token.is_none()) << index;
        self.token_writes |= u64::from(run.is_write & request.token.is_some()) << index;
        self.hints.push(store.hint(run.first));
        self.requests.push(pending);
    }

    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.requests.is_full()
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.requests.len()
    }

    /// Takes the requests, with those of one command together.
    #[inline(always)]
    pub fn drain(&mut self, mut answer: impl FnMut(&Pending<'a>, &Hint<'a>)) {
        for group in set_bits(take(&mut self.used_groups)) {
            for index in set_bits(take(&mut self.groups[group])) {
                answer(&self.requests[index], &self.hints[index]);
            }
        }
        self.requests.clear();
        self.hints.clear();
    }

    /// The same, in the order in which they came.
    #[inline(always)]
    pub fn drain_in_order(&mut self, mut answer: impl FnMut(&Pending<'a>, &Hint<'a>)) {
        set_bits(take(&mut self.used_groups)).for_each(|group| self.groups[group] = 0);
        for (request, hint) in self.requests.iter().zip(&self.hints) {
            answer(request, hint);
        }
        self.requests.clear();
        self.hints.clear();
    }

    #[inline(always)]
    pub fn prefetch(&mut self, loaded: &Shards) {
        let requests = &self.requests;
        let shard_of = |it: &Pending| {
            loaded.get(it.frame.decode().shard).expect("a batch is run before a shard can leave")
        };
        let shards: ArrayVec<_, MAX_BATCH> = requests.iter().map(shard_of).collect();
        for index in set_bits(take(&mut self.slot_writes)) {
            let Pending { client, frame, .. } = &requests[index];
            shards[index].receipts.prefetch(*client, frame.decode().slot);
        }
        let claim_of = |index: usize| {
            let request = requests[index].frame.decode();
            Some((&shards[index].receipts, request.token?.session, Some(request.stamp)))
        };
        let mut claims = ArrayVec::<_, MAX_BATCH>::new();
        claims.extend(set_bits(take(&mut self.token_writes)).filter_map(claim_of));
        // The receipts' indexes arrive while the store waits for its own.
        claims.iter().for_each(|&(receipts, id, stamp)| receipts.prefetch_places(id, stamp));
        Store::prefetch(shards.iter().map(|shard| &shard.store), &mut self.hints);
        claims.iter().for_each(|&(receipts, id, stamp)| receipts.prefetch_entries(id, stamp));
    }
}
