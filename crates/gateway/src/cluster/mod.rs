//! Redis Cluster's protocol: each worker hosts a gateway, which serves the slots of its own shards.
//!
//! A node's gateway process has two such ports as well. They are only *seeds*, and own no slot.
//!
//! A command is redirected only before it starts, so `MOVED` always means that this attempt did not
//! run. One that has started follows its shard, through the gateway's client, as on any other port.
//! So does one whose shard nobody serves just now: it waits here, and the client is not sent to a
//! worker that may not know of the move yet.
//!
//! Replies leave in order, so a client resends what was redirected only after all before it has run.
//! That leaves one danger to a pipeline's order. Its first command may be redirected, and the shard
//! may then arrive here before its second. So a connection that has been redirected for a shard gets
//! `ASK` for it, with this same address, until its `ASKING` shows that it has read those replies.
//! A client that resends all its redirected commands at once can still reorder them, as with Redis.
//! A token has one command at a time, and needs none of that.

mod direct;
mod hosting;
mod topology;

use std::net::SocketAddr;
use std::time::Duration;

pub use direct::{Call, Round};
use hashbrown::HashMap;
pub use hosting::{Home, Host};
use tidemark_command::{Command, Database, Keys, Route, shard_of};
use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ShardId, Time};

use super::conversation::{Conversation, Turn};
use super::refusal::Refusal;

/// A connection that has had all its replies forgets older redirections than this. No client takes so
/// long between two pieces of one pipeline.
const REDIRECTION_LIFE: Duration = Duration::from_secs(10);

/// What a connection to a cluster port has been told of other workers.
#[derive(Default)]
pub struct Redirections {
    /// When each shard last got `MOVED`, and whether it has had `ASK` since.
    moved_at: HashMap<ShardId, (Time, bool)>,
    /// The latest input came after all earlier commands had been answered.
    is_between_pipelines: bool,
}

impl Redirections {
    #[inline]
    pub fn note_input(&mut self, was_all_answered: bool) {
        self.is_between_pipelines = was_all_answered;
    }

    pub fn note_asking(&mut self) {
        self.moved_at.retain(|_, &mut (_, was_asked)| !was_asked);
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.moved_at.allocation_size()
    }

    #[inline]
    fn has_named(&self, shard: ShardId) -> bool {
        self.moved_at.contains_key(&shard)
    }

    #[cold]
    fn may_precede(&mut self, shard: ShardId, now: Time) -> bool {
        if std::mem::take(&mut self.is_between_pipelines) {
            self.moved_at.retain(|_, &mut (at, _)| now < at + REDIRECTION_LIFE);
        }
        let moved = self.moved_at.get_mut(&shard).map(|(_, was_asked)| *was_asked = true);
        moved.is_some() && !planted("serve a slot behind its redirection")
    }
}

/// The slot by which a cluster client routes a command. One that has none may be sent anywhere.
#[inline]
pub fn slot_for_clients(command: Command, database: Database, route: Route) -> Option<u16> {
    let spec = command.spec();
    let is_broadcast = spec.keys == Keys::Channel && spec.name == "publish";
    match route {
        Route::Slot(slot) if database.is_sharded() && !is_broadcast => Some(slot),
        _ => None,
    }
}

impl Conversation {
    /// Redirects a token's command, unless it may start here.
    #[inline]
    pub fn admit_token_slot(&self, turn: &Turn, slot: Option<u16>) -> Result<(), Refusal> {
        let Some(slot) = slot.filter(|_| self.redirections.is_some()) else { return Ok(()) };
        let shard = shard_of(slot, turn.view().settings.shards);
        let (server, layout) = (turn.core.server_of(shard), &turn.view().layout);
        let other = match turn.home {
            Some(home) => server.filter(|&server| server != home.address),
            None => layout.member(layout.owner(shard)).map(|member| member.address),
        };
        other.map_or(Ok(()), |worker| Err(Refusal::Moved(slot, self.named(worker))))
    }

    /// The same for a command without a token.
    #[inline]
    pub fn admit_slot(&mut self, turn: &Turn, slot: Option<u16>) -> Result<(), Refusal> {
        let outcome = self.admit_token_slot(turn, slot);
        match (slot, &mut self.redirections) {
            (Some(slot), Some(told)) if outcome.is_err() || !told.moved_at.is_empty() => {
                let shard = shard_of(slot, turn.view().settings.shards);
                if outcome.is_err() {
                    told.moved_at.insert(shard, (turn.now.time, false));
                } else if told.may_precede(shard, turn.now.time) {
                    reached("gateway: a shard arrives behind its redirection");
                    let home = turn.home.ok_or(Refusal::NotRun)?;
                    return Err(Refusal::Ask(slot, self.named(home.address)));
                }
                outcome
            }
            _ => outcome,
        }
    }

    fn named(&self, worker: SocketAddr) -> Address {
        Address(self.port.at_worker(worker))
    }
}

/// As Redis writes one, with no brackets round an IPv6 address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address(SocketAddr);

impl std::fmt::Display for Address {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}:{}", self.0.ip(), self.0.port())
    }
}
