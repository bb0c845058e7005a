//! A connection's turn: what it borrows from the gateway, and the checks that need nothing else.

use std::time::Duration;

use tidemark_client_core::{Core, Origin};
use tidemark_command::{Route, shard_of};
use tidemark_dpr::{Now, ShardId, Time};
use tidemark_proto::{Moment, ReplyLimit, View};

use super::fair_queue::Work;
use super::gaps::Gaps;
use super::home::Home;
use super::limits::{
    Claimant, Demand, FREE_REPLY_POOL_BYTES, Grant, Holdings, KEPT_DEPTH, MAX_SHARED_REPLY_BYTES,
    MIN_FREE_REPLY_BYTES, Room,
};
use super::oldest_master::Rank;
use super::shared::Shared;
use super::sources::Sources;
use super::tag::{ConnectionId, Purpose, Tag};
use super::topics::Topics;
use crate::buffer::SpareBuffers;
use crate::command::{Ports, Refusal, Start, Wait};

#[derive(Clone)]
pub struct GatewayConfig {
    /// How long a command may take from when it arrives.
    pub op_timeout: Duration,
    // This is off unless the config has `password_file`. `Config` in node/config.rs says what it
    // gains, why it is off and when to set it (journal/18-links-over-tcp.md).
    pub password: Option<String>,
    /// For errors that send a client to another port.
    pub ports: Ports,
    /// Where `CLIENT ID` counts from, so that threads and processes give different ones.
    pub first_client_id: u64,
}

/// What a connection borrows from the gateway while it runs.
pub struct Turn<'a> {
    pub now: Now,
    /// When the current command's time is up.
    pub deadline: Time,
    /// One timeout after it arrived.
    pub due: Time,
    /// Whether that command has already waited for the whole timeout.
    pub is_overdue: bool,
    /// The earliest that it may have been sent.
    pub sent_after: Moment,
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
    /// Whether a standby has taken the cluster's place.
    pub is_replaced: bool,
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
    /// Set while the connection must [queue](crate::thread::FairQueue) to start commands.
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

    /// A write with no token starts only while its client is seen to be there.
    #[inline]
    pub fn origin(&self, is_tokenless_write: bool) -> Origin {
        Origin { client: is_tokenless_write.then_some(self.id.client()), ..Origin::default() }
    }

    /// The same for the current command, which may be an order.
    pub fn origin_of_chain(&mut self, is_tokenless: bool) -> Origin {
        Origin { age: self.core.moment(self.now) - self.sent_after, ..self.origin(is_tokenless) }
    }

    #[inline]
    pub fn view(&self) -> &View {
        self.core.view().expect("a command that needs a view waits for one")
    }

    #[inline]
    pub fn shard_of(&self, slot: u16) -> ShardId {
        shard_of(slot, self.view().settings.shards)
    }

    /// The one shard that must run a command, or `None` if they all must.
    #[inline]
    pub fn shard_for(&self, route: Route) -> Option<ShardId> {
        match route {
            Route::Slot(slot) => Some(self.shard_of(slot)),
            Route::Anywhere => Some(ShardId(0)),
            Route::EveryShard => None,
        }
    }

    pub fn rank(&self) -> Rank {
        self.home.map_or(Rank::Oldest, |it| {
            it.handovers.clone().rank(self.now.time, self.view(), it.worker)
        })
    }

    /// How many commands an idle connection keeps room for. In a flood, the next to be served takes over
    /// that memory while it is still in the processor's cache.
    #[inline]
    pub fn kept_depth(&self) -> usize {
        if self.share.is_some() { 0 } else { KEPT_DEPTH }
    }

    /// For a step that starts now.
    #[inline]
    pub fn with_grace(&self, due: Time) -> Time {
        with_grace(due, self.now.time, self.config.op_timeout)
    }

    /// Has the command wait if the gateway has never had a view.
    #[inline]
    pub fn need_view(&self, too_late: impl FnOnce() -> Refusal) -> Start<()> {
        match self.core.view() {
            Some(_) => Ok(()),
            None if self.now.time < self.deadline => Wait::ForView.when(true),
            None => Err(too_late().into()),
        }
    }

    /// The same for a command without a token, which must not write if it may have been sent again.
    #[inline]
    pub fn allow_tokenless(&self, may_write: bool) -> Start<()> {
        match may_write {
            true if self.may_be_given_up => Err(Refusal::TooLate.into()),
            true if self.awaits_hang_up && self.now.time < self.deadline => {
                Wait::Briefly.when(true)
            }
            true if self.awaits_hang_up => Err(Refusal::NotRun.into()),
            _ => self.need_view(|| Refusal::NotRun),
        }
    }

    /// The limit that a request may have now, if any is worth sending it with. The first in line may
    /// take from all of the thread's room, since its replies can leave at once.
    #[inline]
    pub fn grant(&mut self, demand: Demand) -> Option<Grant> {
        let Demand { known_bytes, expected_bytes, ahead_of_turn, is_part } = demand;
        let free = self.free_grant(ahead_of_turn.is_none() && !is_part);
        if known_bytes.max(expected_bytes) <= free.limit.bytes() {
            return Some(free);
        }
        let (wanted, own_room) = match ahead_of_turn {
            Some(held_bytes) => (expected_bytes, self.room.bytes.saturating_sub(held_bytes)),
            None => (expected_bytes.min(MAX_SHARED_REPLY_BYTES), usize::MAX),
        };
        let limit = ReplyLimit::at_least(wanted.max(known_bytes));
        if limit.bytes() <= own_room && self.holdings.can_reserve(limit.bytes(), self.claimant) {
            return Some(Grant { limit, reserved_bytes: limit.bytes() });
        }
        let is_first = ahead_of_turn.is_none();
        let may_fit = known_bytes <= free.limit.bytes();
        self.lacks_room |= is_first && !may_fit;
        (is_first && may_fit).then_some(free)
    }

    #[inline]
    pub fn free_grant(&self, is_first: bool) -> Grant {
        let share = FREE_REPLY_POOL_BYTES >> (self.core.pending() | 1).ilog2();
        let most =
            if is_first { self.room.first_free_reply_bytes } else { self.room.free_reply_bytes };
        let limit = ReplyLimit::at_least(share.max(MIN_FREE_REPLY_BYTES).min(most));
        Grant { limit, reserved_bytes: 0 }
    }

    /// Counts a grant that is used, for the rest of this turn. Its connection counts it after that.
    #[inline]
    pub fn reserve(&mut self, grant: Grant) {
        self.holdings.replies += grant.reserved_bytes;
    }
}

/// A command that has waited for those ahead of it is still given a quarter of the timeout, or a
/// long pipeline would fail with no fault at all.
#[inline]
pub fn with_grace(due: Time, now: Time, op_timeout: Duration) -> Time {
    due.max(now + op_timeout / 4)
}
