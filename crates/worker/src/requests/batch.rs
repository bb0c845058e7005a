//! A batch of checked requests.
//!
//! Nearly every request misses the cache twice, on a table slot and on the entry behind it. So
//! requests from all links are gathered into small batches, and each batch is walked three times:
//! to prefetch the slots, to prefetch the entries, and to execute.

use smallvec::SmallVec;
use tidemark_dpr::{SessionId, ShardId};

use crate::context::Context;
use crate::run::Pending;
use crate::shard::Shards;

/// About as many cache misses as a core can have outstanding.
pub(super) const MAX_BATCH: usize = 24;

/// Places in a batch.
type Places = SmallVec<[u8; MAX_BATCH]>;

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

    /// Takes the requests, each once it has been prefetched.
    ///
    /// A sorted set takes several more stages of prefetching than a plain key, each waiting for the
    /// last. So the plain requests run in between, and the waits cost nothing. Every request is a
    /// different session's, so their order is free.
    #[inline]
    pub fn drain(&mut self, cx: &mut Context, mut answer: impl FnMut(&mut Context, &Pending<'a>)) {
        let batch = &mut self.requests;
        let writes = batch.iter().filter(|it| it.request.token.is_some() && it.run.is_write);
        touch_receipts(
            &cx.shards,
            writes.filter_map(|it| Some((it.request.shard, it.request.token?.session))),
        );
        let (mut ready, mut fetching) = (Places::new(), Places::new());
        for (place, pending) in batch.iter_mut().enumerate() {
            let places = if prefetch(&cx.shards, pending) { &mut fetching } else { &mut ready };
            places.push(place as u8);
        }
        let mut answered = 0;
        while answered < batch.len() {
            if let Some(&place) = ready.get(answered) {
                answer(cx, &batch[usize::from(place)]);
                answered += 1;
            }
            fetching.retain(|place| {
                let has_more = prefetch(&cx.shards, &mut batch[usize::from(*place)]);
                ready.extend((!has_more).then_some(*place));
                has_more
            });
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

/// Starts the next stage, and says whether there is another.
#[inline]
fn prefetch(shards: &Shards, pending: &mut Pending) -> bool {
    let shard = shards.get(pending.request.shard);
    pending.prefetches = pending.prefetches.saturating_add(1);
    shard.is_some_and(|shard| shard.store.prefetch(&mut pending.hint))
}
