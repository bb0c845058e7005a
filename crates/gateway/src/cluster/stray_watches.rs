//! Keeps a transaction from running without the watch that its client has left at another worker.
//!
//! Some libraries route `WATCH` and `MULTI` each by itself. The two part if the client lists the slots in
//! between, or its worker goes, or it cannot reach the listed owner and picks workers at random.
//!
//! So each watch of such a library is [posted](Core::post_watch). A transaction that has no watch waits for
//! the *strays*: those on its slot, at other workers, from what may be the same client. If they end, the
//! transaction was someone else's, and runs. If not, it is refused.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidemark_client_core::Core;
use tidemark_command::{shard_of, slot_of};
use tidemark_dpr::Time;
use tidemark_proto::{PostingId, Watcher};

use crate::conversation::Conversation;
use crate::gaps::Touch;
use crate::plain::EntryId;
use crate::refusal::Refusal;
use crate::turn::{Step, Tag, Turn};

/// How long a transaction waits for another client's watch to end.
const MAX_WAIT: Duration = Duration::from_secs(1);

/// One connection's part.
#[derive(Default)]
pub struct StrayWatches {
    /// Its open watches, by slot, and when the last was made.
    open: BTreeMap<u16, PostingId>,
    watched_at: Time,
    /// Those that end once the commands before a position are answered. Until then the client may
    /// send their transaction again, elsewhere.
    ending: VecDeque<(EntryId, PostingId)>,
    /// If the connection closed now, its client might be leaving this worker, and not its watches.
    pub outlast_connection: bool,
    check: Option<Check>,
}

/// A transaction's search for strays.
struct Check {
    opened_at: Time,
    /// What is found must be at least this recent.
    as_of: Time,
    /// Those that it waits for, and since when.
    awaited: Option<(Vec<PostingId>, Time)>,
}

impl StrayWatches {
    pub fn close(&self, core: &mut Core<Tag>) {
        for &id in self.open.values().chain(self.ending.iter().map(|(_, id)| id)) {
            if self.outlast_connection { core.abandon_watch(id) } else { core.retract_watch(id) }
        }
    }
}

impl Conversation {
    fn as_watcher(&self, turn: &Turn, slot: u16) -> Option<Watcher> {
        let library = turn.home.and(self.cluster_client.as_ref())?.library.unsteady?;
        let names = [self.user_name(), self.client_name.as_deref().unwrap_or_default()].join(" ");
        let digest = blake3::keyed_hash(library.as_bytes(), names.as_bytes());
        let digest =
            u64::from_le_bytes(*digest.as_bytes().first_chunk().expect("a hash is longer"));
        let shard = shard_of(slot, turn.core.view()?.settings.shards);
        Some(Watcher { shard, slot, host: self.peer.ip(), digest })
    }

    /// Call it as a `WATCH` starts, before the connection notes its keys.
    pub fn post_watches(&mut self, turn: &mut Turn, keys: &[&[u8]]) {
        self.end_posted_watches(turn);
        for slot in keys.iter().map(|key| slot_of(key)) {
            let watcher = self.as_watcher(turn, slot);
            let Some((watcher, client)) = watcher.zip(self.cluster_client.as_mut()) else { return };
            client.watches.watched_at = turn.now.time;
            if !client.watches.open.get(&slot).is_some_and(|&id| turn.core.has_watch(id)) {
                client.watches.open.insert(slot, turn.core.post_watch(watcher));
            }
        }
    }

    /// Call it at the end of each turn.
    #[inline]
    pub fn review_posted_watches(&mut self, turn: &mut Turn, is_abandoned: bool) {
        let (Some(client), Some(home)) = (&mut self.cluster_client, turn.home) else { return };
        let watches = &mut client.watches;
        if watches.open.is_empty() && watches.ending.is_empty() {
            return;
        }
        let shards = turn.view().settings.shards;
        watches.outlast_connection |= self.is_over
            && (turn.gaps.touch != Touch::In
                || turn.gaps.suspects(watches.watched_at, turn.now.time)
                || watches.open.keys().any(|&slot| home.has_lost(shard_of(slot, shards))));
        if !is_abandoned {
            self.end_posted_watches(turn);
        }
    }

    fn end_posted_watches(&mut self, turn: &mut Turn) {
        let is_watching = self.open_watch().is_some();
        let Some(client) = &mut self.cluster_client else { return };
        let StrayWatches { open, ending, .. } = &mut client.watches;
        if !is_watching {
            ending.extend(std::mem::take(open).into_values().map(|id| (self.plain.end(), id)));
        }
        while let Some(&(_, id)) = ending.front().filter(|it| self.plain.has_answered_before(it.0))
        {
            ending.pop_front();
            turn.core.retract_watch(id);
            // A transaction may look here before the worker has read the retraction.
            turn.postings.retract(id);
        }
    }

    /// What becomes of an `EXEC` that may not run yet, or at all.
    pub(super) fn await_stray_watches(&mut self, turn: &mut Turn) -> Option<Result<Step, Refusal>> {
        let transaction = self.transaction.as_ref().filter(|it| !it.is_chain())?;
        let (has_write, opened_at, now) =
            (transaction.has_write, transaction.opened_at, turn.now.time);
        let watcher = self.as_watcher(turn, transaction.first_slot()?)?;
        let watches = &mut self.cluster_client.as_mut()?.watches;
        // A watch that is no longer posted was meant for a transaction that went elsewhere.
        if transaction.watched.is_some() && watches.open.values().any(|&id| turn.core.has_watch(id))
        {
            return None;
        }
        let timeout_ns = turn.config.op_timeout.as_nanos() as u64;
        let arrived_by = now.min(Time(turn.deadline.0.saturating_sub(timeout_ns)));
        let check = watches.check.take().filter(|it| it.opened_at == opened_at);
        let check = check.unwrap_or(Check { opened_at, as_of: arrived_by, awaited: None });
        let Some(strays) = find_strays(turn, watcher, check.as_of) else {
            if turn.is_overdue {
                return Some(Err(self.of_attempt(Refusal::NotRun, has_write)));
            }
            watches.check = Some(check);
            return Some(Ok(Step::Soon));
        };
        let (mut awaited, since) = check.awaited.unwrap_or_else(|| (strays.clone(), now));
        awaited.retain(|id| strays.binary_search(id).is_ok());
        let &first = awaited.first()?;
        if now < since + MAX_WAIT && !turn.is_overdue {
            let as_of = now + Duration::from_micros(1);
            watches.check = Some(Check { opened_at, as_of, awaited: Some((awaited, since)) });
            return Some(Ok(Step::Soon));
        }
        turn.core.end_watch(first);
        Some(Err(Refusal::WatchedElsewhere))
    }
}

/// In order, once they are known. A client has one connection to a worker, so a watch that is open
/// at this one is another client's.
fn find_strays(turn: &mut Turn, of: Watcher, as_of: Time) -> Option<Vec<PostingId>> {
    let is_owner = turn.core.server_of(of.shard) == turn.home.map(|home| home.address);
    let mut found = match is_owner && turn.core.has_owner_all_watches(of) {
        true => turn.postings.watches(turn.now.time, of),
        false => turn.core.poll_watches(turn.now.time, of, as_of, turn.id.0)?,
    };
    found.retain(|&id| !turn.core.has_watch(id));
    Some(found)
}
