//! What one connection has said so far, and what becomes of the next thing that it says.
//!
//! Its state is private to this module. This file has what a connection asks of it in each turn, and
//! `dispatch` hands each command to one of the handlers:
//!
//! | Commands | Handler | How they run |
//! | --- | --- | --- |
//! | Data, on the session port | `runs`, `withheld`, `sweeps` | One request at a time, in the connection's own session |
//! | Data, on the other ports | `plain` | At the same time on different shards |
//! | `SESSION` | `tokens`, `inquiries`, `wait` | At the same time, one for each session |
//! | Those that wait for data | `blocking` | Alone |
//! | `MULTI`, `WATCH`, `CHAIN`, scripts | `transactions`, `watch`, `chain`, `scripts` | As one data command, but see `chain` for `CHAIN ONCE` |
//! | The rest | `local`, `access`, `clients`, `kill`, `info`, `latency`, `monitor`, `settings`, `pubsub`, `cluster` | Here |
//!
//! One kind never overtakes another, but for that. A handler writes a reply, or gives the command an entry in the
//! [`Queue`], or says why it is [`NotStarted`]. At a worker's own port, `direct` runs the simplest at once.

mod access;
mod blocking;
mod calls;
mod chain;
mod client_filter;
mod clients;
mod cluster;
mod deadlines;
mod direct;
mod dismissal;
mod dispatch;
mod ending;
mod info;
mod inquiries;
mod kill;
mod latency;
mod local;
mod monitor;
mod pending;
mod plain;
mod pubsub;
mod runs;
mod scripts;
mod settings;
mod sweeps;
mod tokens;
mod transactions;
mod wait;
mod watch;
mod withheld;

use std::fmt::Display;
use std::net::SocketAddr;

use tidemark_client_core::Core;
use tidemark_command::Database;
use tidemark_command::reply::{Malformed, Reader};
use tidemark_dpr::{Frontier, Session, Time};
use tidemark_proto::TokenKey;

use self::access::Identity;
use self::blocking::Blocked;
use self::blocking::put_back::Leftovers;
use self::calls::Calls;
use self::clients::Listing;
use self::cluster::admission::ClusterClient;
pub use self::direct::{DirectCall, Round};
use self::dismissal::Handshake;
pub use self::dispatch::Step;
use self::monitor::{Monitor, QueuedLines};
use self::pubsub::Subscriber;
pub use self::runs::Run;
use self::runs::SentRun;
use self::tokens::Confirming;
use crate::client::{Client, Stopping};
use crate::command::{Halt, Port, Ports, RefusedSetups, Transaction, Watched};
use crate::queue::Queue;
use crate::resp::{Protocol, Writer};
use crate::thread::{GatewayConfig, Holdings, Host, Load, State, Tag, Turn};

/// A connection only moves down this list.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Life {
    #[default]
    Open,
    /// It has been sent a spare error, and gets invalid RESP when it next sends anything.
    Warned,
    /// It has been sent invalid RESP. Its input is discarded until its client hangs up.
    Dismissed,
    /// No further command will run.
    Over,
    /// Nothing more may be sent either, so the connection must be abandoned.
    Broken,
}

pub struct Conversation {
    pub client: Client,
    life: Life,
    queue: Queue,
    calls: Calls,

    port: Port,
    ports: Ports,
    peer: SocketAddr,
    /// Set on the ports for cluster clients.
    cluster_client: Option<ClusterClient>,
    protocol: Protocol,
    database: Database,
    identity: Identity,
    handshake: Handshake,
    listing: Listing,

    /// The connection's own session, unless the native client has it.
    session: Option<Session>,
    /// Set once one of that session's data commands has failed, until `SESSION RESET`.
    halt: Option<Halt>,
    /// How many commands the next run may hold.
    run_limit: u32,
    /// The rest of a run whose commands are being sent singly. They start as any others do.
    unsent_run: Option<Box<SentRun>>,
    /// A chain that held up the commands behind it has just been answered.
    has_finished_chain: bool,
    confirming: Option<Confirming>,

    transaction: Option<Box<Transaction>>,
    /// Until the next `MULTI`, which takes them.
    watched: Option<Box<Watched>>,
    refused_setups: RefusedSetups,
    /// No later `EXEC` can then belong to a `MULTI` that went on another connection.
    has_sent_multi_or_exec: bool,
    /// Its last command is the `EXEC` of a watched transaction, on the session port.
    is_at_watched_exec: bool,

    /// Set while its one unanswered command may wait for data.
    blocked: Option<Box<Blocked>>,
    leftovers: Leftovers,
    /// Set while it has subscriptions, or is about to be told that it has none.
    subscriber: Option<Box<Subscriber>>,
    monitor: Option<Box<Monitor>>,
    queued_lines: Option<Box<QueuedLines>>,
    /// Set from when the gateway begins to stop until this connection is over.
    stopping: Option<Box<Stopping>>,
    /// In a stop: when its plain commands must have ended, even once it takes no more.
    stop_cutoff: Option<Time>,
}

impl Conversation {
    pub fn new(
        now: Time,
        config: &GatewayConfig,
        session: Session,
        client_id: u64,
        peer: SocketAddr,
        port: Port,
    ) -> Self {
        let mut identity = Identity::default();
        identity.require_password(config, now);
        Conversation {
            client: Client::default(),
            life: Life::Open,
            queue: Queue::new(port == Port::Durable),
            calls: Calls::default(),
            port,
            ports: config.ports,
            peer,
            cluster_client: None,
            protocol: Protocol::Resp2,
            database: Database::SHARDED,
            identity,
            handshake: Handshake::default(),
            listing: Listing::new(client_id, now),
            session: Some(session),
            halt: None,
            run_limit: 1,
            unsent_run: None,
            has_finished_chain: false,
            confirming: None,
            transaction: None,
            watched: None,
            refused_setups: RefusedSetups::default(),
            has_sent_multi_or_exec: false,
            is_at_watched_exec: false,
            blocked: None,
            leftovers: Leftovers::default(),
            subscriber: None,
            monitor: None,
            queued_lines: None,
            stopping: None,
            stop_cutoff: None,
        }
    }

    pub fn speak_cluster(&mut self, address: SocketAddr) {
        self.cluster_client.get_or_insert_default().called = Some(address);
    }

    #[inline]
    pub fn port(&self) -> Port {
        self.port
    }

    pub fn client_id(&self) -> u64 {
        self.listing.id
    }

    pub fn peer(&self) -> SocketAddr {
        self.peer
    }

    #[inline]
    pub fn queue(&self) -> &Queue {
        &self.queue
    }

    #[inline]
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    #[inline]
    pub fn transaction(&self) -> Option<&Transaction> {
        self.transaction.as_deref()
    }

    #[inline]
    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }

    #[inline]
    pub fn is_blocked(&self) -> bool {
        self.blocked.is_some()
    }

    /// Whether its silence is the client's own choice.
    #[inline]
    pub fn waits_for_data(&self) -> bool {
        self.blocked.as_ref().is_some_and(|blocked| blocked.has_waited())
    }

    /// Whether its own session has a request in flight.
    #[inline]
    pub fn is_session_busy(&self) -> bool {
        self.session.is_none()
    }

    #[inline]
    pub fn takes_input(&self) -> bool {
        self.life == Life::Open
    }

    #[inline]
    pub fn takes_commands(&self, turn: &Turn) -> bool {
        self.calls.has_room()
            && self.queue.has_room(turn.room, self.calls.held_bytes())
            && !(self.is_blocked() || self.is_session_busy() || self.is_over())
            && !self.must_await_commit(turn)
    }

    /// How many completions the client still owes it, apart from those of fetches.
    #[inline]
    pub fn requests(&self) -> usize {
        self.calls.running() + self.queue.plain_requests()
    }

    #[inline]
    pub fn load(&self, core: &Core<Tag>) -> Load {
        let commands = self.calls.load() + self.queue.plain_load();
        let of_call = || self.calls.get(self.queue.first_call()?).pending.shard();
        let oldest = || self.queue.first_shard().or_else(of_call);
        Load {
            commands,
            is_stuck: commands > 0 && oldest().is_some_and(|it| core.server_of(it).is_none()),
        }
    }

    #[inline]
    pub fn holdings(&self) -> Holdings {
        let own = Holdings {
            early_input: 0,
            input: self.transaction().map_or(0, Transaction::held_bytes)
                + self.watched.as_ref().map_or(0, |it| it.held_bytes()),
            running: self.blocked.as_ref().map_or(0, |it| it.held_bytes()),
            replies: self.blocked.as_ref().map_or(0, |it| it.reply_bytes())
                + self.leftovers.held_bytes()
                + self.subscriber.as_ref().map_or(0, |it| it.held_bytes()),
        };
        own + self.calls.holdings() + self.queue.holdings()
    }

    /// When it next needs a turn, even if nothing happens.
    #[inline]
    pub fn alarm(&self) -> Option<Time> {
        let alarms = [
            self.queue.alarm(),
            self.identity.stranger_until(),
            self.subscriber.as_ref().and_then(|subscriber| subscriber.alarm()),
            self.monitor.as_ref().map(|monitor| monitor.alarm()),
            self.blocked_alarm(),
            self.leftovers.alarm(),
            self.stopping.as_ref().and_then(|stopping| stopping.alarm()),
        ];
        alarms.into_iter().flatten().min()
    }

    /// `had_all_started` says that no input was waiting, and `was_owed` that some command was unanswered.
    #[inline]
    pub fn note_input(&mut self, bytes: usize, had_all_started: bool, was_owed: bool) {
        let was_all_answered = had_all_started && self.queue.output().is_empty() && !was_owed;
        self.client.note_input(bytes, was_all_answered);
        if let Some(client) = &mut self.cluster_client {
            client.is_turned_away &= !was_all_answered;
            client.random_picks.sole_piece_bytes = had_all_started.then_some(bytes);
        }
        self.stopping.iter_mut().for_each(|stopping| stopping.note_input(bytes));
        self.blocked.iter_mut().for_each(|blocked| blocked.note_input());
    }

    #[inline]
    pub fn note_sent(&mut self, count: usize) {
        self.queue.note_sent(count);
    }

    /// A command has failed for want of room.
    pub fn note_timeout(&mut self, turn: &Turn) {
        self.queue.timeouts.note(turn, None);
    }

    pub fn has_timed_out(&mut self, turn: &Turn) -> bool {
        self.queue.timeouts.is_recent(turn)
    }

    pub fn take_finished_chain(&mut self) -> bool {
        std::mem::take(&mut self.has_finished_chain)
    }

    pub fn wake_blocked(&mut self) {
        self.blocked.iter_mut().for_each(|blocked| blocked.wake());
    }

    pub fn catch_up(&mut self, frontier: &Frontier) {
        self.session.iter_mut().for_each(|session| _ = session.catch_up(frontier));
    }

    /// Returns whether more may be sent.
    #[inline]
    pub fn release_tokens(&mut self, key: &TokenKey, host: &impl Host) -> bool {
        self.queue.release_tokens(key, host)
    }

    /// A turn begins with the replies that may now leave.
    #[inline]
    pub fn begin_turn(&mut self, turn: &mut Turn) {
        self.release_confirmed(turn);
        if self.monitor.is_some() {
            self.feed_monitor(turn);
        }
        if !self.leftovers.is_empty() {
            self.leftovers.tend(turn);
        }
    }

    /// Lets out the replies that may leave, and returns whether a plain command's was among them.
    #[inline]
    pub fn answer(&mut self, turn: &mut Turn) -> bool {
        if self.port == Port::Session {
            self.release_committed(turn);
            return false;
        }
        let (cutoff, is_for_go_redis) =
            (self.plain_cutoff(turn), self.client.library().is_go_redis);
        self.queue.answer(turn, cutoff, is_for_go_redis).unwrap_or_else(|error| {
            self.break_off(error);
            false
        })
    }

    /// Sends what has started in this turn. Returns whether an answer may have freed another command.
    #[inline]
    pub fn send(&mut self, turn: &mut Turn, may_start_more: bool, is_backlogged: bool) -> bool {
        if self.port == Port::Session {
            if !may_start_more {
                self.await_commit(turn);
            }
            return false;
        }
        self.queue.send(turn, self.plain_cutoff(turn), is_backlogged);
        self.answer(turn)
    }

    /// Returns whether it needs another turn.
    #[inline]
    pub fn end_turn(&mut self, turn: &mut Turn, input_at: Time, is_abandoned: bool) -> bool {
        if !self.listing.is_current {
            self.update_listing(turn);
        }
        let queued = self.transaction().map(Transaction::queued);
        let state = State::new(input_at, queued, self.waits_for_data());
        self.listing.state.write(state);
        self.review_records(turn, is_abandoned)
    }

    /// Writes the current command's reply.
    #[inline]
    fn reply(&mut self) -> Writer<'_> {
        let is_held = self.subscriber.as_ref().is_some_and(|it| it.is_unconfirmed());
        Writer::new(self.queue.reply_buffer(is_held), self.protocol)
            .for_go_redis(self.client.library().is_go_redis)
    }

    /// Call it after any way to a new reply.
    #[inline]
    pub fn file_reply(&mut self, turn: &mut Turn) {
        match self.subscriber.as_mut().and_then(|it| it.held_replies()) {
            Some(held) => held.append(self.queue.draft()),
            None => self.queue.file(turn, None),
        }
    }

    /// Passes on `count` replies from a shard.
    #[inline]
    fn relay(&mut self, replies: &[u8], count: u32) {
        let (mut replies, mut writer) = (Reader::new(replies), self.reply());
        if let Err(error) = (0..count).try_for_each(|_| writer.value(&mut replies)) {
            self.break_off(error);
        }
    }

    #[inline]
    fn take_session(&mut self) -> Session {
        self.session.take().expect("a command starts only when no request is in flight")
    }

    #[inline]
    pub fn is_over(&self) -> bool {
        self.life >= Life::Over
    }

    #[inline]
    pub fn is_broken(&self) -> bool {
        self.life == Life::Broken
    }

    /// The commands that have started are still answered.
    #[inline]
    pub fn end_if(&mut self, is_so: bool) {
        if is_so {
            self.life = self.life.max(Life::Over);
        }
    }

    /// Makes `error` the last thing that the connection hears.
    pub fn end_with(&mut self, error: impl Display) {
        self.reply().error(error);
        self.end_if(true);
    }

    /// Half a reply may have been written, and no error can follow that. Only a broken worker does this.
    #[cold]
    fn break_off(&mut self, error: Malformed) {
        tracing::error!(%error, "dropped a client; is a worker another version of Tidemark?");
        self.life = Life::Broken;
    }

    /// Ends without a word, and frees all that it holds. Its requests must not be completed.
    pub fn abandon(&mut self) {
        (self.queue, self.calls, self.transaction, self.watched) = Default::default();
        (self.subscriber, self.unsent_run) = (None, None);
        self.end_monitor();
        self.identity.stop_waiting();
        self.end_if(true);
    }

    /// Whether it is over, and has nothing more to wait for or to send.
    #[inline]
    pub fn is_finished(&self) -> bool {
        self.is_over()
            && !self.is_running()
            && self.queue.output().is_empty()
            && self.requests() == 0
    }

    /// Whether it would be finished, but for what it must still put back.
    pub fn has_only_leftovers(&self) -> bool {
        self.is_over()
            && !self.leftovers.is_empty()
            && self.is_idle()
            && !self.is_blocked()
            && self.queue.output().is_empty()
            && self.requests() == 0
    }

    fn is_running(&self) -> bool {
        !self.is_idle() || self.is_blocked() || !self.leftovers.is_empty()
    }
}
