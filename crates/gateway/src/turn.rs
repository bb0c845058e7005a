//! What a connection borrows from the gateway while it runs.

use std::time::Duration;

use tidemark_client_core::{Blocking, Call, Core, Mode};
use tidemark_dpr::{Now, Session, ShardId, Time};
use tidemark_proto::{TokenBuffer, View};

use super::buffer::SpareBuffers;
use super::limits::Room;
use super::port::Ports;
use super::shared::Shared;
use super::tag::{ConnectionId, Purpose, Tag};
use super::topics::Topics;

#[derive(Clone)]
pub struct GatewayConfig {
    /// How long a command may take from when it arrives.
    pub op_timeout: Duration,
    pub password: Option<String>,
    /// For errors that send a client to another port.
    pub ports: Ports,
    /// Where `CLIENT ID` counts from, so that threads and processes give different ones.
    pub first_client_id: u64,
}

pub struct Turn<'a> {
    pub now: Now,
    /// When the current command's time is up.
    pub deadline: Time,
    pub id: ConnectionId,
    pub core: &'a mut Core<Tag>,
    pub config: &'a GatewayConfig,
    /// Where the next request's commands are encoded.
    pub scratch: &'a mut Vec<u8>,
    pub spare: &'a mut SpareBuffers,
    pub tokens: &'a mut TokenBuffer,
    pub room: Room,
    pub shared: &'a Shared,
    pub topics: &'a mut Topics,
    /// How many blocking commands the gateway has started.
    pub waiters: &'a mut u64,
    /// Set while the connection's one unanswered command may wait for data.
    pub blocking: Option<Blocking>,
}

impl Turn<'_> {
    #[inline]
    pub fn tag(&self, purpose: Purpose) -> Tag {
        Tag { connection: self.id, purpose }
    }

    /// Hands the client the commands in `scratch`, to be answered by `deadline`.
    #[inline(always)]
    pub fn submit(
        &mut self,
        session: Session,
        shard: ShardId,
        operations: u32,
        mode: Mode,
        deadline: Time,
        tag: Tag,
    ) {
        let call =
            Call { shard, commands: self.scratch, operations, mode, deadline: Some(deadline) };
        match self.blocking {
            None => self.core.submit(self.now, session, call, tag),
            Some(blocking) => self.core.submit_blocking(self.now, session, call, blocking, tag),
        }
    }

    #[inline]
    pub fn view(&self) -> &View {
        self.core.view().expect("a command that needs a view waits for one")
    }
}
