//! Redis Cluster's protocol: each worker hosts a gateway, which serves the slots of its own shards.
//!
//! A node's gateway process has two such ports as well. They are only *seeds*, and own no slot.
//!
//! A command is redirected only before it starts, so `MOVED` always means that this attempt did not
//! run. One that has started follows its shard, through the gateway's client, as on any other port.
//! So does one whose shard nobody serves just now: it waits here, and the client is not sent to a
//! worker that may not know of the move yet.
//! `redirections` keeps a pipeline in order meanwhile.

mod direct;
mod hosting;
mod redirections;
mod topology;

use std::net::SocketAddr;

pub use direct::{Call, Round};
pub use hosting::{Home, Host};
pub use redirections::Redirections;
use tidemark_command::{Command, Database, Keys, Route, shard_of};
use tidemark_dpr::ShardId;

use super::conversation::Conversation;
use super::refusal::Refusal;
use super::turn::Turn;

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
        self.redirect(slot, other_server(turn, shard_of(slot, turn.view().settings.shards)))
    }

    /// The same for a command without a token.
    #[inline]
    pub fn admit_slot(&mut self, turn: &Turn, slot: Option<u16>) -> Result<(), Refusal> {
        let (Some(slot), Some(told)) = (slot, &self.redirections) else { return Ok(()) };
        let shard = shard_of(slot, turn.view().settings.shards);
        let server = other_server(turn, shard);
        if server.is_none() && !told.has_named(shard) {
            return Ok(());
        }
        let due = self.next_reply_due(turn);
        let worker = self.redirections.as_mut().and_then(|it| it.choose(turn, shard, server, due));
        self.redirect(slot, worker)
    }

    #[inline]
    fn redirect(&self, slot: u16, worker: Option<SocketAddr>) -> Result<(), Refusal> {
        worker.map_or(Ok(()), |it| Err(Refusal::Moved(slot, Address(self.port.at_worker(it)))))
    }
}

/// The worker to which a shard's commands belong, unless they may start here.
#[inline]
fn other_server(turn: &Turn, shard: ShardId) -> Option<SocketAddr> {
    let layout = &turn.view().layout;
    match turn.home {
        Some(home) => turn.core.server_of(shard).filter(|&server| server != home.address),
        None => layout.member(layout.owner(shard)).map(|member| member.address),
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
