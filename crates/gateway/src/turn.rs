//! A connection's turn: what it borrows from the gateway, how far each of its commands gets, and the
//! tag that brings a request's result back to it.

use tidemark_client_core::Core;
use tidemark_dpr::{Now, Time};
use tidemark_proto::{View, WaiterId};

use super::cluster::Home;
use super::data::Run;
use super::fair_queue::Work;
use super::gaps::Gaps;
use super::limits::{Claimant, Holdings, Room};
use super::outbox::{PlaceId, SpareBuffers};
use super::plain::BatchId;
use super::refusal::Refusal;
use super::scripts::Sources;
use super::shared::Shared;
use super::topics::Topics;
use super::{ConnectionId, GatewayConfig};

/// What a connection borrows from the gateway while it runs.
pub struct Turn<'a> {
    pub now: Now,
    /// When the current command's time is up.
    pub deadline: Time,
    /// Whether that command has already waited for the whole timeout.
    pub is_overdue: bool,
    /// Whether its client may have stopped waiting for it, and sent it again elsewhere.
    pub may_be_given_up: bool,
    /// Whether word of that may be on its way, so that no write without a token starts yet.
    pub awaits_hang_up: bool,
    pub id: ConnectionId,
    pub core: &'a mut Core<Tag>,
    pub config: &'a GatewayConfig,
    pub shared: &'a Shared,
    /// Set if a worker hosts the gateway.
    pub home: Option<&'a Home>,
    /// That worker has been drained, so its connections are to end.
    pub is_drained: bool,
    /// The [group](tidemark_command::Watcher::group) of the connections that are open now, once it is drawn.
    pub watch_group: &'a mut Option<u64>,
    pub gaps: &'a Gaps,
    pub topics: &'a mut Topics,
    /// Where the next request's commands are encoded.
    pub scratch: &'a mut Vec<u8>,
    pub spare: &'a mut SpareBuffers,
    pub sources: &'a mut Sources,
    /// Those of the whole thread.
    pub holdings: Holdings,
    pub room: Room,
    /// Set while the connection must [queue](crate::fair_queue) to start commands.
    pub share: Option<Work>,
    /// The connection, as its earlier turns have shown it.
    pub claimant: Claimant,
    /// Set if the connection's next step waits for other connections to free memory.
    pub lacks_room: bool,
    /// How many commands it has started, with more for each that may have taken long.
    pub work: usize,
}

impl Turn<'_> {
    #[inline]
    pub fn tag(&self, purpose: Purpose) -> Tag {
        Tag { connection: self.id, purpose }
    }

    /// The time, if the current command is overdue.
    #[inline]
    pub fn overdue_at(&self) -> Option<Time> {
        self.is_overdue.then_some(self.now.time)
    }

    #[inline]
    pub fn view(&self) -> &View {
        self.core.view().expect("a command that needs a view waits for one")
    }

    /// What becomes of a command that needs a view, if the gateway has never had one.
    #[inline]
    pub fn without_view(&self, too_late: Refusal) -> Option<Result<Step, Refusal>> {
        let outcome =
            || if self.now.time < self.deadline { Ok(Step::NeedsView) } else { Err(too_late) };
        self.core.view().is_none().then(outcome)
    }

    /// The same for a command without a token, which must not write if it may have been sent again.
    #[inline]
    pub fn hold(&self, may_write: bool, too_late: Refusal) -> Option<Result<Step, Refusal>> {
        match may_write {
            true if self.may_be_given_up => Some(Err(Refusal::TooLate)),
            true if self.awaits_hang_up && self.now.time < self.deadline => Some(Ok(Step::Soon)),
            true if self.awaits_hang_up => Some(Err(too_late)),
            _ => self.without_view(too_late),
        }
    }
}

/// How far a command got.
pub enum Step {
    /// It is answered or pending.
    Taken,
    /// It begins a run, which the commands behind it may join.
    Run(Run),
    /// Nothing was done. Offer it again when there is a view, or a newer one, or its time is up.
    NeedsView,
    /// It waits for another thread. Offer it again in a few milliseconds.
    Soon,
    /// Nothing was done. Offer it again when an earlier command has been answered.
    Later,
}

/// What the gateway's client hands back with each result.
#[derive(Clone, Copy, Debug)]
pub struct Tag {
    pub(super) connection: ConnectionId,
    pub(super) purpose: Purpose,
}

#[derive(Clone, Copy, Debug)]
pub enum Purpose {
    /// A session's command.
    Place(PlaceId),
    /// Plain commands.
    Batch(BatchId),
    /// A commit that a plain command waits for.
    Watch,
    /// A blocking command's request without a token, or the one that puts back what it took.
    Look(WaiterId),
    /// The commit of one of those.
    LookCommit,
}
