//! Many connections over one native client: whose turn it is, and who may hold how much.
//!
//! A driver hands over bytes, calls [`Gateway::advance`], and then attends to each connection that
//! [`Gateway::poll_changed`] names: it writes what is [`unsent`](Gateway::unsent), reads again if
//! the connection [`wants_input`](Gateway::wants_input), and closes it if it
//! [`is_finished`](Gateway::is_finished).

mod contacts;
mod direct;
mod endings;
mod hosting;
mod messages;
mod moves;

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tidemark_client_core::{Core, Sighting};
use tidemark_dpr::{Now, Time, WorldLine};
use tidemark_proto::{Loopback, Moment};

use self::contacts::Contacts;
use self::endings::{Kills, Service};
use crate::buffer::SpareBuffers;
use crate::command::Port;
use crate::connection::Connection;
use crate::conversation::Conversation;
use crate::thread::{
    CommandCount, ConnectionId, FairQueue, Gaps, GatewayConfig, Holdings, Home, MAX_SHARE_BYTES,
    Share, Shared, Sources, Tag, Topics, Turn,
};

/// A client that has neither read nor written for this long loses its connection, if its unread
/// replies keep another's command waiting and it can ask for them again.
const MAX_UNREAD_TIME: Duration = Duration::from_secs(60);
/// How often such a client is looked for.
const UNREAD_REVIEW_EVERY: Duration = Duration::from_millis(100);
/// A reply of up to this size is counted in its connection's next turn, and not at once.
const SMALL_REPLY_BYTES: usize = 512;
/// A hosted gateway starts about this many commands at once, however many connections have some. Its
/// worker must go on sealing, reporting and renewing its lease.
const MAX_HOSTED_WORK: usize = 2048;
/// Any other polls its sockets after this many.
const MAX_WORK: usize = 1 << 16;
/// How many completions ahead their places are prefetched.
const LOOKAHEAD: usize = 2;
/// What the shared encoding buffer keeps allocated after a large command.
const KEPT_SCRATCH_BYTES: usize = 256 << 10;

struct Slot {
    connection: Connection,
    /// What the gateway's totals and queues now record of it.
    holdings: Holdings,
    alarm: Option<Time>,
    is_ready: bool,
    is_changed: bool,
    is_holding: bool,
}

pub struct Gateway {
    config: GatewayConfig,
    slots: Vec<Option<Slot>>,
    /// These four hold a connection at most once.
    ready: VecDeque<ConnectionId>,
    changed: VecDeque<ConnectionId>,
    /// Those that hold tokens.
    holding: Vec<ConnectionId>,
    alarms: BTreeSet<(Time, ConnectionId)>,
    fair_queue: FairQueue,
    holdings: Holdings,
    /// Since when those have been [full of replies](Holdings::is_full_of_replies).
    full_since: Option<Time>,
    unread_review_at: Time,
    accepted: u64,
    /// The world-line of the last view seen.
    worldline: Option<WorldLine>,
    /// How many changes to the users its connections have taken up.
    user_changes: u64,
    scratch: Vec<u8>,
    spare: SpareBuffers,
    shared: Arc<Shared>,
    commands: CommandCount,
    blocked: Share,
    topics: Topics,
    starting: Share,
    /// Until when it asks all threads to hold `PUBLISH` back.
    starting_until: Option<Time>,
    /// The last turn may have left some that its client has heard.
    has_messages_left: bool,
    fan_out: Option<messages::FanOut>,
    sources: Sources,
    service: Service,
    kills: Kills,
    gaps: Gaps,
    contacts: Contacts,
    /// Since the last poll.
    hang_ups: Vec<ConnectionId>,
    home: Option<Home>,
    watch_group: Option<u64>,
    loopback: Option<Loopback>,
    direct: Option<Box<direct::Direct>>,
}

impl Gateway {
    pub fn new(config: GatewayConfig) -> Gateway {
        Gateway {
            config,
            slots: Vec::new(),
            ready: VecDeque::new(),
            changed: VecDeque::new(),
            holding: Vec::new(),
            alarms: BTreeSet::new(),
            fair_queue: FairQueue::default(),
            holdings: Holdings::default(),
            full_since: None,
            unread_review_at: Time(0),
            accepted: 0,
            worldline: None,
            user_changes: 0,
            scratch: Vec::new(),
            spare: SpareBuffers::default(),
            shared: Arc::default(),
            commands: CommandCount::default(),
            blocked: Share::default(),
            topics: Topics::default(),
            starting: Share::default(),
            starting_until: None,
            has_messages_left: false,
            fan_out: None,
            sources: Sources::default(),
            service: Service::Open,
            kills: Kills::default(),
            gaps: Gaps::default(),
            contacts: Contacts::default(),
            hang_ups: Vec::new(),
            home: None,
            watch_group: None,
            loopback: None,
            direct: None,
        }
    }

    /// Makes it one of several threads that clients see as one server.
    #[must_use]
    pub fn sharing(self, shared: Arc<Shared>) -> Gateway {
        Gateway { commands: shared.process.add_thread(), shared, ..self }
    }

    /// The connection may have `waited` for so long to be accepted.
    pub fn handle_accept(
        &mut self,
        now: Now,
        core: &mut Core<Tag>,
        id: ConnectionId,
        peer: SocketAddr,
        port: Port,
        waited: Duration,
    ) {
        let called_after = core.moment(now).earlier_by(waited);
        self.gaps.begin(called_after);
        core.set_sighting(now.time, id.client(), Sighting::Unsure(called_after));
        let client_id = self.config.first_client_id + self.accepted;
        self.accepted += 1;
        self.shared.process.count_connection();
        let conversation =
            Conversation::new(now.time, &self.config, core.new_session(), client_id, peer, port);
        if self.slots.len() <= id.0 {
            self.slots.resize_with(id.0 + 1, || None);
        }
        let connection = Connection::new(conversation, now.time, (called_after, self.gaps.poll));
        let holdings = Holdings::default();
        let slot = Slot {
            connection,
            holdings,
            alarm: None,
            is_ready: false,
            is_changed: false,
            is_holding: false,
        };
        assert!(self.slots[id.0].replace(slot).is_none(), "{id:?} is in use");
        self.wake(id);
    }

    /// Makes a connection that has just been accepted at `address` a cluster client's.
    pub fn speak_cluster(&mut self, id: ConnectionId, address: SocketAddr) {
        self.slot(id).connection.conversation.speak_cluster(address);
    }

    /// Its socket has input, and is not empty until [`handle_input`](Self::handle_input) says so.
    #[inline]
    pub fn handle_readable(&mut self, id: ConnectionId) {
        let slot = self.slots[id.0].as_mut().expect("the driver names only what it has accepted");
        slot.connection.arrivals.note_readable(&self.gaps);
    }

    /// Takes all that its socket holds.
    #[inline]
    pub fn handle_input(&mut self, id: ConnectionId, bytes: &[u8]) {
        self.handle_some_input(id, bytes);
        self.handle_emptied(id);
    }

    /// The same, but more may be left.
    #[inline]
    pub fn handle_some_input(&mut self, id: ConnectionId, bytes: &[u8]) {
        let slot = self.slots[id.0].as_mut().expect("the driver names only what it has accepted");
        slot.connection.receive(bytes, &self.gaps);
        self.wake(id);
    }

    /// None was left.
    #[inline]
    pub fn handle_emptied(&mut self, id: ConnectionId) {
        self.slot(id).connection.arrivals.note_emptied();
    }

    /// Some was left. Now and then it asks for the `most` that can be.
    #[inline]
    pub fn handle_input_left(&mut self, id: ConnectionId, most: impl FnOnce() -> Option<u64>) {
        let slot = self.slots[id.0].as_mut().expect("the driver names only what it has accepted");
        let arrivals = &mut slot.connection.arrivals;
        if arrivals.wants_count(&self.gaps)
            && let Some(unread) = most()
        {
            arrivals.note_count(unread, &self.gaps);
        }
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
    /// The sockets must be polled between two calls.
    pub fn advance(&mut self, now: Now, core: &mut Core<Tag>) {
        self.review_gaps(now, core);
        self.give_turns(now, core);
    }

    fn give_turns(&mut self, now: Now, core: &mut Core<Tag>) {
        self.fair_queue.tick(now.time, self.config.op_timeout);
        self.follow_worldline(core);
        self.follow_moves(core);
        if self.user_changes != self.shared.users.changes() {
            self.follow_users(now, core);
        }
        self.follow_kills(now.time);
        self.follow_replacement(now.time, core);
        while let Some(&(_, id)) = self.alarms.first().filter(|&&(at, _)| at <= now.time) {
            self.alarms.pop_first();
            self.slot(id).alarm = None;
            self.wake(id);
        }
        self.take_completions(now, core);
        while let Some(id) = core.poll_woken().map(ConnectionId) {
            self.slot(id).connection.conversation.wake_blocked();
            self.wake(id);
        }
        self.take_messages(core);
        let mut work_left = if self.home.is_some() { MAX_HOSTED_WORK } else { MAX_WORK };
        let mut shares_left = work_left;
        for _ in 0..self.ready.len() {
            let id = self.ready.pop_front().expect("counted");
            self.slot(id).is_ready = false;
            work_left = work_left.saturating_sub(1 + self.give_turn(now, core, id));
            if work_left == 0 {
                break;
            }
        }
        while let Some(id) = self.fair_queue.next().filter(|_| shares_left > 0) {
            let slot = self.slots[id.0].as_mut().expect("it leaves the queue as it is removed");
            self.fair_queue.grant(id, &mut slot.connection.flow, self.config.op_timeout);
            shares_left = shares_left.saturating_sub(1 + self.give_turn(now, core, id));
        }
        // Some requests are refused as they are submitted.
        self.take_completions(now, core);
        core.apply_withdrawals();
        core.send_postings();
        self.send_subscriptions(now.time, core);
        self.commands.publish();
        if let Some(spikes) = core.take_spikes() {
            self.shared.spikes.add(now.wall, spikes);
        }
        self.blocked.set(&self.shared.blocked_clients, core.blocked());
        self.scratch.clear();
        self.scratch.shrink_to(KEPT_SCRATCH_BYTES);
    }

    /// When to call [`advance`](Self::advance) again, if nothing happens sooner.
    pub fn next_deadline(&self) -> Option<Time> {
        if !self.ready.is_empty()
            || self.topics.has_ended()
            || self.has_messages_left
            || self.gaps.is_waking
        {
            return Some(Time(0));
        }
        let alarm = self.alarms.first().map(|&(at, _)| at);
        [
            alarm,
            self.starting_until,
            self.contacts.alarm(),
            self.fair_queue.alarm(),
            self.kills.alarm(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// What its connections hold beyond their allowances.
    #[inline]
    fn held_bytes(&self) -> usize {
        self.holdings.input + self.holdings.running + self.holdings.replies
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
        self.connection(id).sendable()
    }

    /// False while the connection is too far ahead of its commands or behind with its replies.
    #[inline]
    pub fn wants_input(&self, id: ConnectionId) -> bool {
        let connection = self.connection(id);
        connection.wants_input()
            && !(self.holdings.is_nearly_full_of_input()
                && connection.flow.is_queued()
                && connection.reads_far())
    }

    /// Says whether some client that had input has yet to be read once, as [`MAX_READ_BYTES_PER_POLL`](crate::MAX_READ_BYTES_PER_POLL) may
    /// cause. Its silence then shows nothing.
    #[inline]
    pub fn set_mid_pass(&mut self, is_so: bool) {
        self.gaps.is_mid_pass = is_so;
    }

    /// The most that one read of it should bring.
    #[inline]
    pub fn read_bytes(&self, id: ConnectionId) -> usize {
        let connection = self.connection(id);
        let share = self.fair_queue.share_for(&connection.flow);
        share.filter(|_| !connection.reads_far()).map_or(MAX_SHARE_BYTES, |it| it.bytes)
    }

    /// Whether it has nothing more to run or to send, so that it should be closed and removed.
    #[inline]
    pub fn is_finished(&self, id: ConnectionId) -> bool {
        self.connection(id).is_finished()
    }

    /// Whether it has been given up, so that nothing more need reach it.
    pub fn is_abandoned(&self, id: ConnectionId) -> bool {
        self.connection(id).is_abandoned()
    }

    /// Whether it has yet to give the password, not counting the times that `RESET` asks again.
    pub fn is_stranger(&self, id: ConnectionId) -> bool {
        self.connection(id).has_always_been_stranger()
    }

    /// Forgets a finished connection.
    pub fn remove(&mut self, core: &mut Core<Tag>, id: ConnectionId) {
        let slot = self.slots[id.0].take().filter(|slot| slot.connection.is_finished());
        let mut slot = slot.expect("only a finished connection is removed");
        self.fair_queue.remove(id, &mut slot.connection.flow);
        self.holdings = self.holdings - slot.holdings;
        self.topics.remove_all(id);
        self.hang_ups.retain(|&other| other != id);
        self.contacts.untimed.remove(&id);
        slot.connection.conversation.unlist(core, &self.shared);
        if let Some(at) = slot.alarm {
            self.alarms.remove(&(at, id));
        }
        if slot.is_ready {
            self.ready.retain(|&other| other != id);
        }
        if slot.is_holding {
            self.holding.retain(|&other| other != id);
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
        for Slot { connection, .. } in self.slots.iter_mut().flatten() {
            connection.conversation.catch_up(frontier);
        }
        self.wake_all();
    }

    #[cold]
    fn follow_users(&mut self, now: Now, core: &mut Core<Tag>) {
        self.user_changes = self.shared.users.changes();
        for id in (0..self.slots.len()).map(ConnectionId) {
            if self.slots[id.0].is_some() {
                let (slot, mut turn) = self.slot_and_turn(now, core, id);
                if slot.connection.conversation.review_login(&mut turn) {
                    self.wake(id);
                }
            }
        }
        core.withdraw_requests(|tag, request, may_have_run| {
            let slot = self.slots[tag.connection.0].as_mut();
            slot.is_some_and(|it| {
                it.connection.conversation.must_withdraw(tag.purpose, request, may_have_run)
            })
        });
    }

    fn take_completions(&mut self, now: Now, core: &mut Core<Tag>) {
        while let Some(completion) = core.poll_completion() {
            // A deep pipeline's places leave the cache before their replies come.
            if let Some(ahead) = core.peek_tag(LOOKAHEAD)
                && let Some(slot) = &self.slots[ahead.connection.0]
            {
                slot.connection.conversation.prefetch(ahead.purpose);
            }
            let Tag { connection: id, purpose } = completion.tag;
            let is_large =
                completion.result.as_ref().is_ok_and(|it| it.replies.len() > SMALL_REPLY_BYTES);
            let (slot, mut turn) = self.slot_and_turn(now, core, id);
            slot.connection.complete(&mut turn, purpose, completion.session, completion.result);
            self.wake(id);
            if is_large {
                self.recount(id);
            }
        }
    }

    #[inline]
    fn slot_and_turn<'a>(
        &'a mut self,
        now: Now,
        core: &'a mut Core<Tag>,
        id: ConnectionId,
    ) -> (&'a mut Slot, Turn<'a>) {
        let Gateway { config, shared, topics, slots, scratch, spare, sources, home, .. } = self;
        let slot = slots[id.0].as_mut().expect("a connection outlives its requests and its turns");
        let deadline = now.time + config.op_timeout;
        let holdings = self.holdings;
        let (room, is_overdue, lacks_room) = (holdings.room(), false, false);
        let turn = Turn {
            now,
            deadline,
            due: deadline,
            is_overdue,
            sent_after: Moment::LONG_AGO,
            may_be_given_up: false,
            awaits_hang_up: false,
            id,
            core,
            config,
            shared,
            home: home.as_ref(),
            is_drained: self.service == Service::Drained,
            is_replaced: self.service == Service::Replaced,
            gaps: &self.gaps,
            watch_group: &mut self.watch_group,
            topics,
            scratch,
            spare,
            sources,
            holdings,
            room,
            share: self.fair_queue.share_for(&slot.connection.flow),
            claimant: slot.connection.claimant(now.time, self.full_since),
            lacks_room,
            work: 0,
        };
        (slot, turn)
    }

    /// Returns the work that it did.
    fn give_turn(&mut self, now: Now, core: &mut Core<Tag>, id: ConnectionId) -> usize {
        let (slot, mut turn) = self.slot_and_turn(now, core, id);
        let has_more = slot.connection.run(&mut turn);
        let Turn { lacks_room, work, .. } = turn;
        let slot = self.slots[id.0].as_mut().expect("it has just run");
        let load = slot.connection.conversation.load(core);
        self.commands.add(self.fair_queue.account(id, &mut slot.connection.flow, load) as u64);
        if has_more && !std::mem::replace(&mut slot.is_ready, true) {
            self.ready.push_back(id);
        }
        if !std::mem::replace(&mut slot.is_changed, true) {
            self.changed.push_back(id);
        }
        if slot.connection.conversation.client.is_untimed() {
            self.contacts.untimed.insert(id);
        }
        let alarm = slot.connection.alarm();
        if alarm != slot.alarm {
            if let Some(at) = std::mem::replace(&mut slot.alarm, alarm) {
                self.alarms.remove(&(at, id));
            }
            self.alarms.extend(alarm.map(|at| (at, id)));
        }
        self.recount(id);
        self.full_since =
            self.holdings.is_full_of_replies().then(|| self.full_since.unwrap_or(now.time));
        if lacks_room && self.unread_review_at <= now.time {
            self.unread_review_at = now.time + UNREAD_REVIEW_EVERY;
            self.drop_stalled_reader(now.time);
        }
        work
    }

    #[inline]
    fn wake(&mut self, id: ConnectionId) {
        if !std::mem::replace(&mut self.slot(id).is_ready, true) {
            self.ready.push_back(id);
        }
    }

    #[inline]
    fn recount(&mut self, id: ConnectionId) {
        self.count(id);
        if self.holdings.has_too_much_input() {
            self.shed_excess_input();
        }
    }

    #[inline]
    fn count(&mut self, id: ConnectionId) {
        let slot = self.slots[id.0].as_mut().expect("only a connection that exists is counted");
        if !slot.connection.conversation.queue().held_tokens().is_empty()
            && !std::mem::replace(&mut slot.is_holding, true)
        {
            self.holding.push(id);
        }
        let holdings = slot.connection.holdings() - Holdings::ALLOWANCE;
        let before = std::mem::replace(&mut slot.holdings, holdings);
        self.holdings = self.holdings - before + holdings;
    }

    #[cold]
    fn shed_excess_input(&mut self) {
        while self.holdings.has_too_much_input() {
            let id = self.largest_holder(|slot| slot.holdings.input).expect("someone holds it");
            self.slot(id).connection.shed_all();
            self.wake(id);
            self.count(id);
        }
    }

    #[cold]
    fn drop_stalled_reader(&mut self, now: Time) {
        let stalled_bytes = |slot: &mut Slot| {
            let is_stalled = slot.connection.unread_for(now) >= MAX_UNREAD_TIME;
            let may_go =
                is_stalled && !slot.connection.conversation.client.has_written_without_token();
            if may_go { slot.holdings.replies } else { 0 }
        };
        if let Some(id) = self.largest_holder(stalled_bytes) {
            let (peer, reply_bytes) =
                (self.connection(id).conversation.peer(), self.slot(id).holdings.replies);
            tracing::warn!(%peer, reply_bytes, "others need room; dropped a client that reads no replies");
            self.handle_reset(id);
            self.count(id);
        }
    }

    /// The connection with the most `bytes`, if any has some.
    fn largest_holder(&mut self, bytes: impl Fn(&mut Slot) -> usize) -> Option<ConnectionId> {
        let held = self.slots.iter_mut().zip(0..);
        let held = held.filter_map(|(slot, index)| Some((bytes(slot.as_mut()?), index)));
        held.max().filter(|&(bytes, _)| bytes > 0).map(|(_, index)| ConnectionId(index))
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
