//! Whether a cluster client's command starts here, or is sent away.
//!
//! A client sends such a command again by itself, alone and on another connection. So that happens only
//! if it has asked for `MOVED`, or is [picking workers at random](super::random_picks), or if this gateway is
//! [out of touch](crate::thread::Gaps). It never happens under a watch, which the other connection would lack.

use std::net::SocketAddr;

use tidemark_command::slot_of;
use tidemark_dpr::probe::planted;

use super::old_lists::ListCheck;
use super::random_picks::RandomPicks;
use super::recorded_watches::RecordedWatches;
use crate::command::{Address, Refusal, Start, Wait, Watched};
use crate::conversation::Conversation;
use crate::thread::{Touch, Turn};

/// What is known of a connection to a cluster port.
#[derive(Default)]
pub struct ClusterClient {
    /// It has sent `TIDEMARK REDIRECT`.
    pub wants_redirections: bool,
    /// A command has had `CLUSTERDOWN`, so those that came behind it must not run before it is resent.
    pub is_turned_away: bool,
    /// The digest of its library's name, unless that library is steady.
    pub unsteady_library: Option<blake3::Hash>,
    pub list_check: ListCheck,
    pub random_picks: RandomPicks,
    pub watches: RecordedWatches,
    /// The address that it connected to.
    pub called: Option<SocketAddr>,
}

/// A data command that is about to start.
#[derive(Clone, Copy)]
pub struct Applicant {
    /// `None` if it is never redirected.
    pub slot: Option<u16>,
    pub has_token: bool,
}

impl Conversation {
    /// Whether a command may start here and now. Every path to a shard asks this.
    #[inline]
    pub fn admit(&self, turn: &Turn, applicant: Applicant) -> Start<()> {
        let Some(client) = self.cluster_client.as_ref().filter(|_| self.open_watch().is_none())
        else {
            return Ok(());
        };
        match turn.gaps.touch {
            _ if applicant.has_token => {}
            Touch::In if !client.is_turned_away => {}
            Touch::Unsure if !(turn.is_overdue || client.is_turned_away) => {
                Wait::ForView.when(true)?
            }
            _ => return Err(Refusal::OutOfTouch.into()),
        }
        let is_asked = client.wants_redirections || planted("redirect a client that has not asked");
        let slot = applicant.slot.filter(|_| is_asked && self.blocked.is_none());
        slot.and_then(|slot| self.redirect(turn, slot)).map_or(Ok(()), |moved| Err(moved.into()))
    }

    /// One whose shard nobody serves waits here, since its next owner may not know of the move yet.
    #[inline]
    fn redirect(&self, turn: &Turn, slot: u16) -> Option<Refusal> {
        let (layout, shard) = (&turn.view().layout, turn.shard_of(slot));
        let owner = match turn.home {
            Some(home) => turn.core.server_of(shard).filter(|&server| server != home.address)?,
            None => layout.member(layout.owner(shard))?.address,
        };
        Some(Refusal::Moved { slot, to: Address(self.port.at_worker(owner)) })
    }

    /// Whether its sharded subscriptions stay when their shard leaves this worker.
    pub fn keeps_sharded_subscriptions(&self) -> bool {
        self.cluster_client.is_none() || self.client.library().unsubscribes_itself
    }

    /// Of all that two connections of one cluster client are known to share.
    pub(super) fn client_digest(&self, library: &[u8; blake3::KEY_LEN]) -> u64 {
        let name = self.listing.name.as_deref().unwrap_or_default();
        let names = format!("{} {} {name}", self.peer.ip().to_canonical(), self.user_name());
        let digest = blake3::keyed_hash(library, names.as_bytes());
        u64::from_le_bytes(*digest.as_bytes().first_chunk().expect("a hash is longer"))
    }

    /// If they do not, a later one is sent after the shard, as in Redis.
    pub fn redirect_subscription(&self, turn: &Turn, channel: &[u8]) -> Option<Refusal> {
        let home = turn.home.filter(|_| !self.keeps_sharded_subscriptions())?;
        let (layout, slot) = (&turn.view().layout, slot_of(channel));
        let shard = turn.shard_of(slot);
        let to = Address(self.port.at_worker(layout.member(layout.owner(shard))?.address));
        home.has_lost(shard).then_some(Refusal::Moved { slot, to })
    }

    /// [`admit`](Self::admit) for `EXEC`, which is never redirected. One that is bound to be refused is told why.
    pub fn admit_transaction(&self, turn: &Turn) -> Start<()> {
        let Some(transaction) = self.transaction().filter(|it| it.check().is_ok()) else {
            return Ok(());
        };
        self.admit(turn, Applicant { slot: None, has_token: false })?;
        // A `CHAIN ONCE` keeps no order, so it may overtake.
        self.hold_behind_redirection(turn, transaction.slots().filter(|_| !transaction.has_name()))
    }

    #[inline]
    pub fn open_watch(&self) -> Option<&Watched> {
        self.watched.as_deref().or_else(|| self.transaction.as_ref()?.watched.as_deref())
    }
}
