//! Whether a cluster client's command starts here, or is sent away.
//!
//! A client sends such a command again by itself, alone and on another connection. So that happens only
//! if it has asked for `MOVED`, or is picking workers at random, or if this gateway is
//! [out of touch](crate::gaps). It never happens under a watch, which the other connection would lack.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use tidemark_command::{Command, Database, Keys, Route, shard_of, slot_of};
use tidemark_dpr::probe::planted;
use tidemark_dpr::{Epoch, ShardId};

use super::stray_watches::StrayWatches;
use super::{Address, Library};
use crate::conversation::Conversation;
use crate::gaps::Touch;
use crate::refusal::Refusal;
use crate::turn::{Step, Turn};
use crate::watch::Watched;

/// What is known of a connection to a cluster port.
#[derive(Default)]
pub struct ClusterClient {
    /// It has sent `TIDEMARK REDIRECT`.
    pub wants_redirections: bool,
    /// A command has had `CLUSTERDOWN`, so those that came behind it must not run before it is resent.
    pub is_turned_away: bool,
    /// Since its last wait. That write may have run on another connection, for which no wait here speaks.
    pub has_write_elsewhere: bool,
    pub library: Library,
    /// The size of the latest piece of input, if nothing was waiting before it.
    pub sole_piece_bytes: Option<usize>,
    /// The shards whose owners it has been told without asking, and in which epoch.
    told: BTreeMap<ShardId, Epoch>,
    pub watches: StrayWatches,
    /// The address that it connected to.
    pub called: Option<SocketAddr>,
}

/// A data command that is about to start.
#[derive(Clone, Copy)]
pub struct Applicant {
    /// `None` if it is never redirected.
    pub slot: Option<u16>,
    pub is_write: bool,
    pub has_token: bool,
}

/// The slot by which a command may be redirected.
#[inline]
pub fn slot_for_clients(command: Command, database: Database, route: Route) -> Option<u16> {
    let spec = command.spec();
    let stays = (spec.keys == Keys::Channel && spec.name == "publish") || spec.name == "watch";
    match route {
        Route::Slot(slot) if database.is_sharded() && !stays => Some(slot),
        _ => None,
    }
}

/// The size of a command as its library sent it. A `WATCH` has since had an id put behind each key.
fn wire_bytes(command: Command, args: &[&[u8]]) -> usize {
    let step = if command.spec().name == "watch" { 2 } else { 1 };
    let sent = args[..1].iter().chain(args[1..].iter().step_by(step));
    let head = |count: usize| count.max(1).ilog10() as usize + "*0\r\n".len();
    head(sent.clone().count()) + sent.map(|arg| head(arg.len()) + arg.len() + 2).sum::<usize>()
}

impl Conversation {
    /// What becomes of a command that may not start here and now. Every path to a shard asks this.
    #[inline]
    pub fn admit(&self, turn: &Turn, applicant: Applicant) -> Option<Result<Step, Refusal>> {
        let client = self.cluster_client.as_ref().filter(|_| self.open_watch().is_none())?;
        match turn.gaps.touch {
            _ if applicant.has_token => {}
            Touch::In if !client.is_turned_away => {}
            Touch::Unsure if !(turn.is_overdue || client.is_turned_away) => {
                return Some(Ok(Step::NeedsView));
            }
            _ => return Some(Err(Refusal::OutOfTouch { is_write: applicant.is_write })),
        }
        let is_asked = client.wants_redirections || planted("redirect a client that has not asked");
        let slot = applicant.slot.filter(|_| is_asked && self.blocked.is_none())?;
        let (layout, shard) = (&turn.view().layout, shard_of(slot, turn.view().settings.shards));
        // One whose shard nobody serves waits here, since its next owner may not know of the move yet.
        let owner = match turn.home {
            Some(home) => turn.core.server_of(shard).filter(|&server| server != home.address)?,
            None => layout.member(layout.owner(shard))?.address,
        };
        let to = Address(self.port.at_worker(owner));
        Some(Err(Refusal::Moved { slot, to, is_write: applicant.is_write }))
    }

    /// Some libraries pick a worker at random for each command whose listed owner they cannot reach,
    /// which keeps no order, and go on so until they get `MOVED`. So a connection gets that once for a shard
    /// that its client cannot have seen listed here. It is given to a command that came alone.
    #[inline]
    pub fn correct_route(
        &mut self,
        turn: &Turn,
        command: Command,
        route: Route,
        args: &[&[u8]],
    ) -> Option<Refusal> {
        let client = self.cluster_client.as_mut().filter(|it| it.library.unsteady.is_some())?;
        let (Route::Slot(slot), home) = (route, turn.home?) else { return None };
        let shard = shard_of(slot, turn.view().settings.shards);
        let owner = turn.core.server_of(shard).filter(|&server| server != home.address)?;
        let epoch = turn.view().layout.shards[shard.index()].epoch;
        let is_due = home.has_moved_between_others(shard, client.library.named_at)
            && self.watched.is_none()
            && command.spec().name != "publish"
            && client.sole_piece_bytes == Some(wire_bytes(command, args))
            && client.told.insert(shard, epoch) != Some(epoch);
        let to = Address(self.port.at_worker(owner));
        is_due.then(|| Refusal::Moved { slot, to, is_write: command.is_write() })
    }

    /// Whether its sharded subscriptions stay when their shard leaves this worker.
    pub fn keeps_sharded_subscriptions(&self) -> bool {
        self.cluster_client.as_ref().is_none_or(|client| client.library.unsubscribes_itself)
    }

    /// If they do not, a later one is sent after the shard, as in Redis.
    pub fn redirect_subscription(&self, turn: &Turn, channel: &[u8]) -> Option<Refusal> {
        let home = turn.home.filter(|_| !self.keeps_sharded_subscriptions())?;
        let (layout, slot) = (&turn.view().layout, slot_of(channel));
        let shard = shard_of(slot, turn.view().settings.shards);
        let to = Address(self.port.at_worker(layout.member(layout.owner(shard))?.address));
        home.has_lost(shard).then_some(Refusal::Moved { slot, to, is_write: false })
    }

    /// [`admit`](Self::admit) for `EXEC`, which is never redirected. One that is bound to be refused is told why.
    pub fn admit_transaction(&mut self, turn: &mut Turn) -> Option<Result<Step, Refusal>> {
        let is_write = self.transaction.as_ref().filter(|it| it.check().is_ok())?.has_write;
        let outcome = self.admit(turn, Applicant { slot: None, is_write, has_token: false });
        outcome.or_else(|| self.await_stray_watches(turn))
    }

    #[inline]
    pub(super) fn open_watch(&self) -> Option<&Watched> {
        self.watched.as_deref().or_else(|| self.transaction.as_ref()?.watched.as_deref())
    }

    #[cold]
    pub fn note_sent_away(&mut self, refusal: &Refusal) {
        if let Some(client) = &mut self.cluster_client
            && let Refusal::Moved { is_write, .. } | Refusal::OutOfTouch { is_write } = refusal
        {
            client.has_write_elsewhere |= is_write;
            client.is_turned_away |= matches!(refusal, Refusal::OutOfTouch { .. });
        }
    }
}
