//! Keeps a transaction from running without the watch that its client has left at another worker.
//!
//! Some libraries route `WATCH` and `MULTI` each by the slots that they know at the time. If the shard
//! has moved, and they list the slots between the two, the new owner sees a transaction with no watch.
//!
//! So a watch at a worker that has lost its shard is a *stray*, and is posted at the new owner. An
//! unwatched transaction there, on that slot, from what may be the same client, waits for it. If the
//! watch ends, the transaction was someone else's, and runs. If not, it is refused.

use std::time::Duration;

use tidemark_client_core::Core;
use tidemark_command::shard_of;
use tidemark_dpr::{ShardId, Time};
use tidemark_proto::{Posting, PostingId, Watcher};

use crate::conversation::Conversation;
use crate::refusal::Refusal;
use crate::turn::{Step, Tag, Turn};

/// These keep to one connection from `WATCH` to `EXEC`. So does a client that names no library.
const STEADY_LIBRARIES: [&[u8]; 3] = [b"redis-py", b"go-redis", b"jedis"];
/// A shard's former owner has posted its strays by this long after the new one began to serve.
const TIME_TO_POST: Duration = Duration::from_millis(100);
/// How long a transaction waits for another client's watch to end.
const MAX_WAIT: Duration = Duration::from_secs(1);

/// One connection's part.
#[derive(Default)]
pub struct StrayWatches {
    /// The digest of its library's name, unless that is steady.
    library: Option<blake3::Hash>,
    posted: Option<(ShardId, PostingId)>,
    /// Those that its transaction waits for, and since when.
    awaited: Option<(Vec<PostingId>, Time)>,
}

impl StrayWatches {
    pub fn note_library(&mut self, name: &[u8]) {
        self.library =
            (!STEADY_LIBRARIES.iter().any(|it| name.starts_with(it))).then(|| blake3::hash(name));
    }

    /// The connection has closed, which its client may not take for the end of its watch.
    pub fn abandon(&self, core: &mut Core<Tag>) {
        self.posted.into_iter().for_each(|(shard, id)| _ = core.abandon_posting(shard, id));
    }
}

impl Conversation {
    fn as_watcher(&self, slot: u16) -> Option<Watcher> {
        let library = self.cluster_client.as_ref()?.watches.library?;
        let names = [self.user_name(), self.client_name.as_deref().unwrap_or_default()].join(" ");
        let digest = blake3::keyed_hash(library.as_bytes(), names.as_bytes());
        let digest =
            u64::from_le_bytes(*digest.as_bytes().first_chunk().expect("a hash is longer"));
        Some(Watcher { slot, host: self.peer.ip(), digest })
    }

    /// Call it at the end of each turn.
    #[inline]
    pub fn post_stray_watch(&mut self, turn: &mut Turn) {
        let (Some(client), Some(home)) = (&self.cluster_client, turn.home) else { return };
        let posted = client.watches.posted;
        let slot = self.open_watch().map(|watched| watched.first_slot());
        let stray = slot.map(|slot| (slot, shard_of(slot, turn.view().settings.shards)));
        let stray = stray.filter(|&(_, shard)| home.has_lost(shard));
        if self.is_over || stray.map(|it| it.1) == posted.map(|it| it.0) {
            return;
        }
        self.end_stray_watch(turn);
        let posted = stray.and_then(|(slot, shard)| {
            Some((shard, turn.core.post(shard, Posting::StrayWatch(self.as_watcher(slot)?))))
        });
        self.cluster_client.iter_mut().for_each(|client| client.watches.posted = posted);
    }

    pub(super) fn end_stray_watch(&mut self, turn: &mut Turn) {
        if let Some((shard, id)) =
            self.cluster_client.as_mut().and_then(|it| it.watches.posted.take())
        {
            turn.core.retract(shard, id);
        }
    }

    /// What becomes of an `EXEC` that may not run yet, or at all.
    pub(super) fn await_stray_watches(&mut self, turn: &mut Turn) -> Option<Result<Step, Refusal>> {
        let transaction =
            self.transaction.as_ref().filter(|it| it.watched.is_none() && !it.is_chain())?;
        let (home, now) = (turn.home?, turn.now.time);
        let watcher = self.as_watcher(transaction.first_slot()?)?;
        let shard = shard_of(watcher.slot, turn.view().settings.shards);
        let is_new_here = turn.view().layout.owner(shard) == home.worker
            && home.has_served_for(shard) < TIME_TO_POST;
        if is_new_here && !turn.is_overdue {
            return Some(Ok(Step::Soon));
        }
        let open = turn.postings.stray_watches(now, watcher);
        let watches = &mut self.cluster_client.as_mut()?.watches;
        let (mut awaited, since) = watches.awaited.take().unwrap_or_else(|| (open.clone(), now));
        awaited.retain(|id| open.binary_search(id).is_ok());
        let &first = awaited.first()?;
        if now < since + MAX_WAIT && !turn.is_overdue {
            watches.awaited = Some((awaited, since));
            return Some(Ok(Step::Soon));
        }
        turn.postings.retract(first);
        Some(Err(Refusal::WatchedElsewhere))
    }
}
