//! Many connections over one native client: which runs next, and how much memory each may hold.
//!
//! A driver hands over bytes, calls [`Gateway::advance`], and then attends to each connection that
//! [`Gateway::poll_changed`] names: it writes what is [`unsent`](Gateway::unsent), reads again if
//! the connection [`wants_input`](Gateway::wants_input), and closes it if it
//! [`is_finished`](Gateway::is_finished).

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidemark_client_core::{Core, Heard, Listener};
use tidemark_dpr::{Now, Time, WorldLine};
use tidemark_proto::{Delivery, TokenBuffer};

use super::buffer::SpareBuffers;
use super::connection::Connection;
use super::conversation::Conversation;
use super::limits::Room;
use super::port::Port;
use super::shared::{Share, Shared};
use super::tag::{ConnectionId, Tag};
use super::topics::Topics;
use super::turn::{GatewayConfig, Turn};

/// The most that one gateway's connections hold between them. Past a quarter of it, pipelines are
/// kept shallow. Past all of it, the connection that holds most is dropped.
const MAX_HELD_BYTES: usize = 256 << 20;
/// What every connection may hold uncounted. The number of connections bounds the sum of these.
const ALLOWANCE_BYTES: usize = 80 << 10;
/// A reply of up to this size is counted in its connection's next turn, and not at once.
const SMALL_REPLY_BYTES: usize = 512;
/// What the shared encoding buffer keeps allocated after a large command.
const KEPT_SCRATCH_BYTES: usize = 256 << 10;
/// The longest that a thread's first subscription holds back the gateway's `PUBLISH` commands.
const MAX_PUBLISH_DELAY: Duration = Duration::from_millis(50);

struct Served {
    connection: Connection,
    /// What the gateway's totals and queues now record of it.
    held_bytes: usize,
    alarm: Option<Time>,
    is_ready: bool,
    is_changed: bool,
}

pub struct Gateway {
    config: GatewayConfig,
    connections: Vec<Option<Served>>,
    /// These three hold a connection at most once.
    ready: VecDeque<ConnectionId>,
    changed: VecDeque<ConnectionId>,
    alarms: BTreeSet<(Time, ConnectionId)>,
    held_bytes: usize,
    accepted: u64,
    /// Commands that `shared` has yet to count.
    uncounted_commands: u64,
    /// The world-line of the last view seen.
    worldline: Option<WorldLine>,
    scratch: Vec<u8>,
    spare: SpareBuffers,
    tokens: TokenBuffer,
    shared: Arc<Shared>,
    blocked: Share,
    starting: Share,
    /// Until when it asks all threads to hold `PUBLISH` back.
    starting_until: Option<Time>,
    /// How many blocking commands have started.
    waiters: u64,
    topics: Topics,
    /// How many of the clients' interruptions it has acted on.
    interruptions: u64,
}

impl Gateway {
    pub fn new(config: GatewayConfig) -> Gateway {
        Gateway {
            config,
            connections: Vec::new(),
            ready: VecDeque::new(),
            changed: VecDeque::new(),
            alarms: BTreeSet::new(),
            held_bytes: 0,
            accepted: 0,
            uncounted_commands: 0,
            worldline: None,
            scratch: Vec::new(),
            spare: SpareBuffers::default(),
            tokens: TokenBuffer::default(),
            shared: Arc::default(),
            waiters: 0,
            blocked: Share::default(),
            starting: Share::default(),
            starting_until: None,
            topics: Topics::default(),
            interruptions: 0,
        }
    }

    /// Makes it one of several threads that clients see as one server.
    #[must_use]
    pub fn sharing(self, shared: Arc<Shared>) -> Gateway {
        Gateway { shared, ..self }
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
        let listing = self.shared.clients.add(now.wall, client_id, peer);
        let mut conversation = Conversation::new(session, client_id, peer, port, ports, listing);
        conversation.update_listing();
        conversation.require_password(&self.config, now.time);
        if self.connections.len() <= id.0 {
            self.connections.resize_with(id.0 + 1, || None);
        }
        let connection = Connection::new(conversation);
        let served =
            Served { connection, held_bytes: 0, alarm: None, is_ready: false, is_changed: false };
        assert!(self.connections[id.0].replace(served).is_none(), "{id:?} is in use");
        self.wake(id);
    }

    #[inline]
    pub fn handle_input(&mut self, id: ConnectionId, bytes: &[u8]) {
        self.served(id).connection.receive(bytes);
        self.wake(id);
    }

    /// The peer will send no more. What it has sent still runs.
    pub fn handle_end(&mut self, id: ConnectionId) {
        self.served(id).connection.end_input();
        self.wake(id);
    }

    /// The connection is broken. It is finished once its requests have come back.
    pub fn handle_reset(&mut self, id: ConnectionId) {
        self.served(id).connection.abandon();
        self.wake(id);
    }

    /// The first `count` of the [`unsent`](Self::unsent) bytes are on their way.
    #[inline]
    pub fn handle_sent(&mut self, id: ConnectionId, count: usize) {
        if self.served(id).connection.sent(count) {
            self.wake(id);
        }
        self.recount(id);
    }

    /// Takes the client's completions, and gives a turn to each connection that can use one.
    pub fn advance(&mut self, now: Now, core: &mut Core<Tag>) {
        self.follow_worldline(core);
        if self.interruptions != self.shared.clients.interruptions() {
            self.take_interruptions(core);
        }
        while let Some(&(_, id)) = self.alarms.first().filter(|&&(at, _)| at <= now.time) {
            self.alarms.pop_first();
            self.served(id).alarm = None;
            self.wake(id);
        }
        self.take_completions(now, core);
        self.take_messages(core.listener());
        for _ in 0..self.ready.len() {
            let id = self.ready.pop_front().expect("counted");
            self.give_turn(now, core, id);
        }
        // Only now, so that nothing is taken for a client that is known to have left.
        core.resume_woken(now);
        // Some requests are refused as they are submitted.
        self.take_completions(now, core);
        self.blocked.set(&self.shared.blocked_clients, core.blocked());
        self.topics.announce_ended(core.listener());
        core.tick_listener(now.time);
        self.take_messages(core.listener());
        let until = core.listener().starting_since().map(|since| since + MAX_PUBLISH_DELAY);
        self.starting_until = until.filter(|&until| now.time < until);
        self.starting.set(&self.shared.starting_listeners, self.starting_until.iter().count());
        if self.uncounted_commands > 0 {
            self.shared.commands.fetch_add(std::mem::take(&mut self.uncounted_commands), Relaxed);
        }
        self.scratch.clear();
        self.scratch.shrink_to(KEPT_SCRATCH_BYTES);
        self.tokens.shrink();
    }

    /// When to call [`advance`](Self::advance) again, if nothing happens sooner.
    pub fn next_deadline(&self) -> Option<Time> {
        if !self.ready.is_empty() || self.topics.has_ended() {
            return Some(Time(0));
        }
        self.alarms.first().map(|&(at, _)| at).into_iter().chain(self.starting_until).min()
    }

    /// The next connection that may have new output, room for more input, or be finished.
    #[inline]
    pub fn poll_changed(&mut self) -> Option<ConnectionId> {
        let id = self.changed.pop_front()?;
        self.served(id).is_changed = false;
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
    pub fn is_unauthenticated(&self, id: ConnectionId) -> bool {
        self.connection(id).is_unauthenticated()
    }

    /// Forgets a finished connection.
    pub fn remove(&mut self, id: ConnectionId) {
        let served = self.connections[id.0].take().filter(|served| served.connection.is_finished());
        let served = served.expect("only a finished connection is removed");
        self.shared.clients.remove(served.connection.listing());
        self.held_bytes -= served.held_bytes;
        self.topics.remove_all(id);
        if let Some(at) = served.alarm {
            self.alarms.remove(&(at, id));
        }
        if served.is_ready {
            self.ready.retain(|&other| other != id);
        }
        if served.is_changed {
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
        for index in 0..self.connections.len() {
            if let Some(served) = &mut self.connections[index] {
                served.connection.catch_up(frontier);
                self.wake(ConnectionId(index));
            }
        }
    }

    /// Does what `CLIENT KILL` and `CLIENT UNBLOCK` have asked of this thread's connections.
    #[cold]
    fn take_interruptions(&mut self, core: &mut Core<Tag>) {
        self.interruptions = self.shared.clients.interruptions();
        for index in 0..self.connections.len() {
            let Some(served) = &self.connections[index] else { continue };
            let listing = served.connection.listing();
            listing.take_unblocked().into_iter().for_each(|waiter| core.time_out(waiter));
            if listing.is_killed() {
                self.handle_reset(ConnectionId(index));
            }
        }
    }

    #[inline]
    fn take_messages(&mut self, listener: &mut Listener) {
        while let Some(id) = self.topics.poll_confirmed(listener) {
            if self.connections[id.0].is_some() {
                self.wake(id);
            }
        }
        while let Some(heard) = listener.poll_heard() {
            match heard {
                Heard::Message(delivery) => self.deliver(&delivery),
                Heard::Gap => self.disconnect_subscribers(),
            }
        }
    }

    fn deliver(&mut self, delivery: &Delivery) {
        for (topic, newest) in &delivery.topics {
            for id in self.topics.subscribers(topic, *newest) {
                if !self.served(id).connection.deliver(topic, delivery) {
                    let peer = self.connection(id).peer();
                    tracing::warn!(%peer, "dropped a subscriber that does not read its messages");
                    self.served(id).connection.abandon();
                }
                self.wake(id);
                self.recount(id);
            }
        }
    }

    #[cold]
    fn disconnect_subscribers(&mut self) {
        for id in self.topics.all_subscribers() {
            let peer = self.connection(id).peer();
            tracing::info!(%peer, "disconnected a subscriber that may have missed a message");
            self.served(id).connection.hang_up();
            self.wake(id);
        }
    }

    fn take_completions(&mut self, now: Now, core: &mut Core<Tag>) {
        while let Some(completion) = core.poll_completion() {
            let Tag { connection: id, purpose } = completion.tag;
            let is_large =
                completion.result.as_ref().is_ok_and(|it| it.replies.len() > SMALL_REPLY_BYTES);
            let (served, mut turn) = self.lend(now, core, id);
            served.connection.complete(&mut turn, purpose, completion.session, completion.result);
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
    ) -> (&'a mut Served, Turn<'a>) {
        let Gateway {
            config, connections, scratch, spare, tokens, shared, waiters, topics, ..
        } = self;
        let served =
            connections[id.0].as_mut().expect("a connection outlives its requests and its turns");
        let (deadline, blocking) = (now.time + config.op_timeout, served.connection.blocking());
        let room = if self.held_bytes < MAX_HELD_BYTES / 4 { Room::USUAL } else { Room::SCARCE };
        (
            served,
            Turn {
                now,
                deadline,
                id,
                core,
                config,
                scratch,
                spare,
                tokens,
                room,
                shared,
                topics,
                waiters,
                blocking,
            },
        )
    }

    fn give_turn(&mut self, now: Now, core: &mut Core<Tag>, id: ConnectionId) {
        let (served, mut turn) = self.lend(now, core, id);
        served.is_ready = served.connection.run(&mut turn);
        let served = self.connections[id.0].as_mut().expect("it has just run");
        if served.is_ready {
            self.ready.push_back(id);
        }
        if served.connection.uncounted_commands > 0 {
            self.uncounted_commands += std::mem::take(&mut served.connection.uncounted_commands);
            served.connection.listing().note_active(now.wall);
        }
        if !std::mem::replace(&mut served.is_changed, true) {
            self.changed.push_back(id);
        }
        let alarm = served.connection.alarm();
        if alarm != served.alarm {
            if let Some(at) = std::mem::replace(&mut served.alarm, alarm) {
                self.alarms.remove(&(at, id));
            }
            self.alarms.extend(alarm.map(|at| (at, id)));
        }
        self.recount(id);
    }

    #[inline]
    fn wake(&mut self, id: ConnectionId) {
        if !std::mem::replace(&mut self.served(id).is_ready, true) {
            self.ready.push_back(id);
        }
    }

    #[inline]
    fn recount(&mut self, id: ConnectionId) {
        let served = self.served(id);
        let held_bytes = served.connection.held_bytes().saturating_sub(ALLOWANCE_BYTES);
        let before = std::mem::replace(&mut served.held_bytes, held_bytes);
        self.held_bytes = self.held_bytes - before + held_bytes;
        if self.held_bytes > MAX_HELD_BYTES {
            self.drop_greediest();
        }
    }

    #[cold]
    fn drop_greediest(&mut self) {
        let held = self.connections.iter().zip(0..);
        let held = held.filter_map(|(served, index)| Some((served.as_ref()?.held_bytes, index)));
        let (held_bytes, index) = held.max().expect("someone holds it");
        let id = ConnectionId(index);
        let peer = self.connection(id).peer();
        tracing::warn!(%peer, held_bytes, "gateway buffers are full; dropped the largest client");
        self.handle_reset(id);
        self.recount(id);
    }

    #[inline]
    fn served(&mut self, id: ConnectionId) -> &mut Served {
        self.connections[id.0]
            .as_mut()
            .expect("the driver names only connections that it has accepted")
    }

    #[inline]
    fn connection(&self, id: ConnectionId) -> &Connection {
        let served = self.connections[id.0].as_ref();
        &served.expect("the driver names only connections that it has accepted").connection
    }
}
