//! Which token sessions may have been told that a write to this shard is lost.
//!
//! A lost write's receipt is undone with it, so another attempt at that write would look new. Its
//! token has lost nothing, and no gateway refuses it. But that token is from before the rollback, so
//! a shard need only know whose writes each rollback took. None of this is logged: a shard that has
//! been loaded knows nothing of earlier rollbacks, and suspects every token from before them.

use std::collections::BTreeMap;

use super::{ReceiptsUndo, spread};
use crate::probe::{planted, reached};
use crate::{SessionId, WorldLine};

/// About half a mebibyte.
const MAX_SESSIONS: usize = 16_384;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Losses {
    /// Every loss in this world-line or a later one is in `undone`.
    since: WorldLine,
    /// By a session's hash, the latest world-line that began by undoing a change to its receipt.
    undone: BTreeMap<u64, WorldLine>,
    /// No token from this world-line on is suspected.
    latest: WorldLine,
}

impl Losses {
    /// For an epoch that begins to serve in `worldline`.
    pub fn since(worldline: WorldLine) -> Losses {
        Losses { since: worldline, undone: BTreeMap::new(), latest: worldline }
    }

    /// Takes note of a version that is undone as `worldline` begins.
    pub fn note(&mut self, undo: &ReceiptsUndo, worldline: WorldLine) {
        self.latest = worldline;
        for session in undo.0.sessions() {
            if self.since == worldline {
                return;
            }
            self.undone.insert(spread(session.0), worldline);
            if self.undone.len() > MAX_SESSIONS {
                reached("receipts: too many sessions have lost writes to remember each");
                *self = Losses::since(worldline);
            }
        }
    }

    /// Whether a write with a token that was `made_in` that world-line may have been lost before.
    #[inline]
    pub fn may_include(&self, session: SessionId, made_in: WorldLine) -> bool {
        let is_undone = || self.undone.get(&spread(session.0)).is_some_and(|&at| made_in < at);
        made_in < self.latest
            && ((made_in < self.since && !planted("trust a token from before a load"))
                || (is_undone() && !planted("trust a token from before an undo")))
    }
}
