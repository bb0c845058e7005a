//! A batch of checked requests.
//!
//! Nearly every request misses the cache twice, on a table slot and on the entry behind it. So
//! requests from all links are gathered into small batches, and each batch is walked three times:
//! to prefetch the slots, to prefetch the entries, and to execute.

use smallvec::SmallVec;
use tidemark_dpr::{SessionId, ShardId};
use tidemark_store::Store;

use crate::context::Context;
use crate::run::Pending;
use crate::shard::Shards;

/// About as many cache misses as a core can have outstanding.
pub(super) const MAX_BATCH: usize = 24;

pub(crate) struct Batch<'a> {
    requests: SmallVec<[Pending<'a>; MAX_BATCH]>,
}

impl<'a> Batch<'a> {
    #[inline]
    pub fn new() -> Self {
        Batch { requests: SmallVec::new() }
    }

    #[inline]
    pub fn push(&mut self, pending: Pending<'a>) {
        self.requests.push(pending);
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.requests.len() == MAX_BATCH
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.requests.len()
    }

    /// Takes the requests, once all have been prefetched.
    #[inline]
    pub fn drain(&mut self, cx: &mut Context, mut answer: impl FnMut(&mut Context, &Pending<'a>)) {
        let batch = &mut self.requests;
        let writes = batch.iter().filter(|it| it.request.token.is_some() && it.run.is_write);
        touch_receipts(
            &cx.shards,
            writes.filter_map(|it| Some((it.request.shard, it.request.token?.session))),
        );
        let mut hints: SmallVec<[_; MAX_BATCH]> =
            batch.iter().map(|pending| pending.hint).collect();
        let shard_of = |pending: &Pending| {
            cx.shards.get(pending.request.shard).expect("a batch is run before a shard can leave")
        };
        Store::prefetch(batch.iter().map(|pending| &shard_of(pending).store), &mut hints);
        for (pending, hint) in batch.iter_mut().zip(&hints) {
            pending.hint = *hint;
            answer(cx, pending);
        }
        batch.clear();
    }
}

/// Token sessions' receipts number in the millions, so nearly every one misses the cache.
#[inline]
pub(super) fn touch_receipts(
    shards: &Shards,
    sessions: impl Iterator<Item = (ShardId, SessionId)>,
) {
    let found = sessions.filter_map(|(shard, id)| Some((&shards.get(shard)?.receipts, id)));
    let found: SmallVec<[_; MAX_BATCH]> = found.collect();
    found.iter().for_each(|&(receipts, session)| receipts.touch(session));
    found.iter().for_each(|&(receipts, session)| receipts.touch_tombstones(session));
}
