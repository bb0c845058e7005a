//! Many connections over one native client: whose turn it is, and who may hold how much.
//!
//! A driver hands over bytes, calls [`Gateway::advance`], and then attends to each connection that
//! [`Gateway::poll_changed`] names: it writes what is [`unsent`](Gateway::unsent), reads again if
//! the connection [`wants_input`](Gateway::wants_input), and closes it if it
//! [`is_finished`](Gateway::is_finished).

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_client::Core;
use tidemark_dpr::{Now, Time, WorldLine};

use super::connection::Connection;
use super::conversation::{Conversation, Tag, Turn};
use super::limits::Room;
use super::outbox::SpareBuffers;
use super::port::{Port, Ports};

/// The most that one gateway's connections hold between them. Past a quarter of it, pipelines
/// are kept shallow. Past all of it, the greediest connection is dropped.
const MAX_HELD_BYTES: usize = 256 << 20;
/// What every connection may hold uncounted. The number of connections bounds the sum of these.
const ALLOWANCE_BYTES: usize = 80 << 10;
/// A reply of up to this size is counted in its connection's next turn, and not at once.
const SMALL_REPLY_BYTES: usize = 512;
/// What the shared encoding buffer keeps allocated after a large command.
const KEPT_SCRATCH_BYTES: usize = 256 << 10;

/// Chosen by the driver. It indexes a table, so keep it small, and reuse it once it is removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub usize);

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

struct Slot {
    connection: Connection,
    /// What the gateway's totals and queues now record of it.
    held_bytes: usize,
    alarm: Option<Time>,
    is_ready: bool,
    is_changed: bool,
}

pub struct Gateway {
    config: GatewayConfig,
    slots: Vec<Option<Slot>>,
    /// These three hold a connection at most once.
    ready: VecDeque<ConnectionId>,
    changed: VecDeque<ConnectionId>,
    alarms: BTreeSet<(Time, ConnectionId)>,
    held_bytes: usize,
    accepted: u64,
    completions: u64,
    /// The world-line of the last view seen.
    worldline: Option<WorldLine>,
    scratch: Vec<u8>,
    spare: SpareBuffers,
}

impl Gateway {
    pub fn new(config: GatewayConfig) -> Gateway {
        Gateway {
            config,
            slots: Vec::new(),
            ready: VecDeque::new(),
            changed: VecDeque::new(),
            alarms: BTreeSet::new(),
            held_bytes: 0,
            accepted: 0,
            completions: 0,
            worldline: None,
            scratch: Vec::new(),
            spare: SpareBuffers::default(),
        }
    }

    pub fn handle_accept(
        &mut self,
        now: Now,
        core: &mut Core<Tag>,
        id: ConnectionId,
        peer: SocketAddr,
        port: Port,
    ) {
        let client_id = self.config.first_client_id + self.accepted;
        self.accepted += 1;
        let (session, ports) = (core.new_session(), self.config.ports);
        let mut conversation = Conversation::new(session, client_id, peer, port, ports);
        conversation.require_password(&self.config, now.time);
        if self.slots.len() <= id.0 {
            self.slots.resize_with(id.0 + 1, || None);
        }
        let connection = Connection::new(conversation);
        let slot =
            Slot { connection, held_bytes: 0, alarm: None, is_ready: false, is_changed: false };
        assert!(self.slots[id.0].replace(slot).is_none(), "{id:?} is in use");
        self.wake(id);
    }

    #[inline]
    pub fn handle_input(&mut self, id: ConnectionId, bytes: &[u8]) {
        self.slot(id).connection.receive(bytes);
        self.wake(id);
    }

    /// The peer will send no more. What it has sent still runs.
    pub fn handle_end(&mut self, id: ConnectionId) {
        self.slot(id).connection.end_input();
        self.wake(id);
    }

    /// The connection is broken. It is finished once its requests have come back.
    pub fn handle_reset(&mut self, id: ConnectionId) {
        self.slot(id).connection.abandon();
        self.wake(id);
    }

    /// The first `count` of the [`unsent`](Self::unsent) bytes are on their way.
    #[inline]
    pub fn handle_sent(&mut self, id: ConnectionId, count: usize) {
        if self.slot(id).connection.sent(count) {
            self.wake(id);
        }
        self.recount(id);
    }

    /// Takes the client's completions, and gives a turn to each connection that can use one.
    pub fn advance(&mut self, now: Now, core: &mut Core<Tag>) {
        self.follow_worldline(core);
        while let Some(&(_, id)) = self.alarms.first().filter(|&&(at, _)| at <= now.time) {
            self.alarms.pop_first();
            self.slot(id).alarm = None;
            self.wake(id);
        }
        self.take_completions(now, core);
        for _ in 0..self.ready.len() {
            let id = self.ready.pop_front().expect("counted");
            self.give_turn(now, core, id);
        }
        // Some requests are refused as they are submitted.
        self.take_completions(now, core);
        self.scratch.clear();
        self.scratch.shrink_to(KEPT_SCRATCH_BYTES);
    }

    /// When to call [`advance`](Self::advance) again, if nothing happens sooner.
    pub fn next_deadline(&self) -> Option<Time> {
        if self.ready.is_empty() { self.alarms.first().map(|&(at, _)| at) } else { Some(Time(0)) }
    }

    /// How many requests have come back so far.
    #[inline]
    pub fn completions(&self) -> u64 {
        self.completions
    }

    /// The next connection that may have new output, room for more input, or be finished.
    #[inline]
    pub fn poll_changed(&mut self) -> Option<ConnectionId> {
        let id = self.changed.pop_front()?;
        self.slot(id).is_changed = false;
        Some(id)
    }

    #[inline]
    pub fn unsent(&self, id: ConnectionId) -> &[u8] {
        self.connection(id).unsent()
    }

    /// False while the connection is too far ahead of its commands or behind with its replies.
    #[inline]
    pub fn wants_input(&self, id: ConnectionId) -> bool {
        self.connection(id).wants_input()
    }

    /// Whether it has nothing more to run or to send, so that it should be closed and removed.
    #[inline]
    pub fn is_finished(&self, id: ConnectionId) -> bool {
        self.connection(id).is_finished()
    }

    /// Whether it has yet to give the password.
    pub fn is_stranger(&self, id: ConnectionId) -> bool {
        self.connection(id).is_stranger()
    }

    /// Forgets a finished connection.
    pub fn remove(&mut self, id: ConnectionId) {
        let slot = self.slots[id.0].take().filter(|slot| slot.connection.is_finished());
        let slot = slot.expect("only a finished connection is removed");
        self.held_bytes -= slot.held_bytes;
        if let Some(at) = slot.alarm {
            self.alarms.remove(&(at, id));
        }
        if slot.is_ready {
            self.ready.retain(|&other| other != id);
        }
        if slot.is_changed {
            self.changed.retain(|&other| other != id);
        }
    }

    /// The first view frees the commands that waited for it. After a rollback, idle connections'
    /// sessions catch up at once, since the cut that judges them is not kept for ever.
    fn follow_worldline(&mut self, core: &Core<Tag>) {
        let Some(frontier) = core.view().map(|view| &view.frontier) else { return };
        if self.worldline.replace(frontier.worldline) == Some(frontier.worldline) {
            return;
        }
        for index in 0..self.slots.len() {
            if let Some(slot) = &mut self.slots[index] {
                slot.connection.catch_up(frontier);
                self.wake(ConnectionId(index));
            }
        }
    }

    fn take_completions(&mut self, now: Now, core: &mut Core<Tag>) {
        while let Some(completion) = core.poll_completion() {
            let Tag { connection: id, purpose } = completion.tag;
            let is_large =
                completion.result.as_ref().is_ok_and(|it| it.replies.len() > SMALL_REPLY_BYTES);
            let (slot, mut turn) = self.lend(now, core, id);
            slot.connection.complete(&mut turn, purpose, completion.session, completion.result);
            self.completions += 1;
            self.wake(id);
            if is_large {
                self.recount(id);
            }
        }
    }

    #[inline]
    fn lend<'a>(
        &'a mut self,
        now: Now,
        core: &'a mut Core<Tag>,
        id: ConnectionId,
    ) -> (&'a mut Slot, Turn<'a>) {
        let Gateway { config, slots, scratch, spare, .. } = self;
        let slot = slots[id.0].as_mut().expect("a connection outlives its requests and its turns");
        let deadline = now.time + config.op_timeout;
        let room = if self.held_bytes < MAX_HELD_BYTES / 4 { Room::USUAL } else { Room::SCARCE };
        (slot, Turn { now, deadline, id, core, config, scratch, spare, room })
    }

    fn give_turn(&mut self, now: Now, core: &mut Core<Tag>, id: ConnectionId) {
        let (slot, mut turn) = self.lend(now, core, id);
        slot.is_ready = slot.connection.run(&mut turn);
        let slot = self.slots[id.0].as_mut().expect("it has just run");
        if slot.is_ready {
            self.ready.push_back(id);
        }
        if !std::mem::replace(&mut slot.is_changed, true) {
            self.changed.push_back(id);
        }
        let alarm = slot.connection.alarm();
        if alarm != slot.alarm {
            if let Some(at) = std::mem::replace(&mut slot.alarm, alarm) {
                self.alarms.remove(&(at, id));
            }
            self.alarms.extend(alarm.map(|at| (at, id)));
        }
        self.recount(id);
    }

    #[inline]
    fn wake(&mut self, id: ConnectionId) {
        if !std::mem::replace(&mut self.slot(id).is_ready, true) {
            self.ready.push_back(id);
        }
    }

    #[inline]
    fn recount(&mut self, id: ConnectionId) {
        let slot = self.slot(id);
        let held_bytes = slot.connection.held_bytes().saturating_sub(ALLOWANCE_BYTES);
        let before = std::mem::replace(&mut slot.held_bytes, held_bytes);
        self.held_bytes = self.held_bytes - before + held_bytes;
        if self.held_bytes > MAX_HELD_BYTES {
            self.drop_greediest();
        }
    }

    #[cold]
    fn drop_greediest(&mut self) {
        let held = self.slots.iter().zip(0..);
        let held = held.filter_map(|(slot, index)| Some((slot.as_ref()?.held_bytes, index)));
        let (held_bytes, index) = held.max().expect("someone holds it");
        let id = ConnectionId(index);
        let peer = self.connection(id).peer();
        tracing::warn!(%peer, held_bytes, "gateway buffers are full; dropped the largest client");
        self.handle_reset(id);
        self.recount(id);
    }

    #[inline]
    fn slot(&mut self, id: ConnectionId) -> &mut Slot {
        self.slots[id.0].as_mut().expect("the driver names only connections that it has accepted")
    }

    #[inline]
    fn connection(&self, id: ConnectionId) -> &Connection {
        let slot = self.slots[id.0].as_ref();
        &slot.expect("the driver names only connections that it has accepted").connection
    }
}
