//! The hot path: from the bytes that arrived to the replies that leave.
//!
//! Requests are checked and gathered into a [`Batch`], and then each is admitted and given to its
//! shard.

mod batch;
mod upgrade;
mod waiters;

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_command::reply::{Item, Reader};
use tidemark_command::{Command, chain};
use tidemark_dpr::probe::planted;
use tidemark_dpr::{Caller, ClientId, Now, ShardId, Sweep, Time, Version, WorldLine};
use tidemark_proto::{BlockingHead, Format, Frames, Link, Outcome, Release, RequestFrame, Trust};
use tidemark_store::{Hint, MAX_BATCH};

pub(super) use self::batch::Batch;
use self::batch::touch_receipts;
use self::waiters::Waiters;
use super::Tuning;
use super::backpressure::Logs;
use super::budget::Budget;
use super::context::{CHORES_EVERY, Context, Timer, Visitor};
use super::import::{is_import, memory_limit};
use super::run::{Blocking, Pending, Run};

/// A link's requests are `Busy` while this much of its replies waits to be sent.
pub(super) const MAX_UNSENT_BYTES: usize = 64 << 20;
/// The channels of a trunk share that bound. Smaller replies than this are not added up for it:
/// one read cannot ask for enough of them to matter.
const LARGE_REPLY_BYTES: usize = 4 << 10;
/// The most that a request may make a shard's version jump. No real session is this far ahead: at
/// the default interval it is half a day of versions.
pub(super) const MAX_JUMP: u64 = 1 << 20;
/// How many keys a shard may expire between two batches of requests.
const EXPIRY_STEP: usize = 128;

/// What holds for every request of a batch.
#[derive(Clone, Copy)]
struct Admission {
    /// Whether the worker may answer at all.
    is_open: bool,
    worldline: WorldLine,
    cluster_shards: usize,
    max_age: Duration,
    max_bytes: usize,
}

#[derive(Default)]
pub(super) struct Requests {
    pub budget: Budget,
    pub waiters: Waiters,
    /// How many have been given to shards.
    pub count: u64,
    /// The bytes of large replies that each connection has been given in this turn.
    large_replies: BTreeMap<u32, usize>,
    /// Whether some of the worker's shards were not in its memory as this turn began.
    is_loading: bool,
}

impl Requests {
    pub fn new(tuning: &Tuning) -> Requests {
        let mut requests = Requests::default();
        requests.budget.shard_bound = tuning.max_uncommitted_bytes;
        requests
    }

    pub fn begin_turn(&mut self, cx: &mut Context, now: Time, is_loading: bool) {
        self.is_loading = is_loading;
        self.large_replies.clear();
        self.budget.begin_turn(now);
        // Memory is measured afresh, so that a write is never refused for memory that has since been freed.
        self.weigh(cx);
    }

    pub fn end_turn(&mut self, cx: &mut Context, now: Now, batch: &mut Batch) {
        self.execute(cx, now, batch);
        // Whoever hears that a deletion is done may count on the room at any worker of the node.
        if self.budget.node.is_some() {
            self.weigh(cx);
        }
    }

    fn weigh(&mut self, cx: &mut Context) {
        if self.budget.needs_backlog() {
            let bound = cx.config.tuning.max_uncommitted_bytes;
            let (mut bytes, mut is_any_raised) = (0, false);
            for shard in cx.shards.iter_mut() {
                bytes += shard.uncommitted_bytes();
                is_any_raised |= shard.bound.review(shard.uncommitted_bytes(), bound);
            }
            self.budget.note_backlog(bytes, &cx.config.tuning, is_any_raised);
        }
        let signed = |bytes| isize::try_from(bytes).unwrap_or(isize::MAX);
        let limit = cx.config.tuning.max_memory_bytes;
        self.budget
            .note_weighed(limit.map(|most| signed(most) - signed(self.node_memory_bytes(cx))));
    }

    /// What counts against the memory limit. It also tells the node's other workers.
    fn node_memory_bytes(&self, cx: &Context) -> usize {
        let own = cx.shards.iter().map(|shard| shard.memory_bytes()).sum();
        self.budget.node.as_ref().map_or(own, |node| node.publish(own, self.is_loading))
    }

    /// Takes the requests at the start of `bytes`, running the batch whenever it is full. Returns
    /// the rest.
    #[inline]
    pub fn read<'a>(
        &mut self,
        cx: &mut Context,
        now: Now,
        link: Link,
        mut bytes: &'a [u8],
        batch: &mut Batch<'a>,
    ) -> &'a [u8] {
        loop {
            bytes = gather_simple(cx, link, bytes, batch);
            if batch.is_full() {
                self.execute(cx, now, batch);
            } else if let Some((frame, rest)) = RequestFrame::split(bytes)
                && !frame.commands.starts_with(&chain::PREFIX)
            {
                bytes = rest;
                self.handle_request(cx, now, link, frame, batch);
            } else {
                return bytes;
            }
        }
    }

    /// A large request is run alone, or refused without even being read.
    #[inline(never)]
    fn handle_request<'a>(
        &mut self,
        cx: &mut Context,
        now: Now,
        link: Link,
        frame: RequestFrame<'a>,
        batch: &mut Batch<'a>,
    ) {
        if !Budget::is_long_to_read(frame.commands.len()) {
            return self.gather(cx, now, link, frame, batch);
        }
        self.execute(cx, now, batch);
        if !self.budget.allows_long() {
            return frame.reply(cx.links.out(link), |_| Outcome::Deferred);
        }
        self.gather(cx, now, link, frame, batch);
        self.execute(cx, now, batch);
        self.budget.spend(frame.commands.len());
    }

    /// Adds a request to a batch that has room, or refuses it.
    fn gather<'a>(
        &mut self,
        cx: &mut Context,
        now: Now,
        link: Link,
        frame: RequestFrame<'a>,
        batch: &mut Batch<'a>,
    ) {
        let request = frame.decode();
        let Some(Visitor { trust, client: Some(client), restore }) = cx.visitor(link) else {
            return reject(cx, link, frame, "this connection has not sent Hello");
        };
        if request.token.is_some() && trust != Trust::Peer {
            return reject(cx, link, frame, "only a gateway may speak for a token");
        }
        // While a restore is unfinished only it is served, and it is served at no other time.
        let is_admitted = restore == cx.view.as_ref().and_then(|view| Some(view.restore?.id));
        let Some(shard) = cx.shards.get(request.shard).filter(|_| is_admitted) else {
            return frame.reply(cx.links.out(link), |_| Outcome::Busy);
        };
        if cx.view.as_ref().is_some_and(|view| view.format < Format::NEWEST)
            && !upgrade::is_of_oldest_format(request.commands)
        {
            return reject(cx, link, frame, upgrade::REFUSAL);
        }
        if let Some((head, command)) = BlockingHead::split(request.commands) {
            let mut frame = frame;
            frame.commands = command;
            return self.run_blocking(cx, now, (link, client), head, frame, batch);
        }
        let run = match restore.is_some() && is_import(request.commands) {
            true => Ok(Run::import(self.is_too_full_to_import(cx))),
            false => Run::parse(request.commands),
        };
        match run {
            Ok(run) => batch.push(Pending { link, client, frame, run }, &shard.store),
            Err(error) => reject(cx, link, frame, &error.to_string()),
        }
    }

    /// Runs it alone, since whether it has its turn depends on all that came before it.
    #[cold]
    fn run_blocking<'a>(
        &mut self,
        cx: &mut Context,
        now: Now,
        (link, client): (Link, ClientId),
        head: BlockingHead,
        frame: RequestFrame<'a>,
        batch: &mut Batch<'a>,
    ) {
        let command = match Command::parse(frame.commands) {
            Ok((command, [])) if command.timeout().is_some() => command,
            _ => return reject(cx, link, frame, "that is not one blocking command"),
        };
        self.execute(cx, now, batch);
        let (id, name) = (frame.decode().shard, (client, head.waiter));
        let store = &cx.shards.get(id).expect("it is loaded").store;
        let has_turn = self.waiters.has_turn((client, head), (id, store), command, now);
        let (has_waited, has_timed_out) = (self.waiters.has(name), head.has_timed_out);
        let blocking = Blocking { has_turn, has_waited, has_timed_out };
        batch.push(Pending { link, client, frame, run: Run::blocking(command, blocking) }, store);
        let start = cx.links.out(link).len();
        self.execute(cx, now, batch);
        let reply = cx.links.out(link).get(start..).and_then(|it| Frames(it).next_reply());
        match reply.map(|reply| reply.outcome) {
            Some(Outcome::Blocked { .. }) => {
                let pinned = reply.map(|reply| reply.body.to_vec()).unwrap_or_default();
                let command = Command::parse(&pinned).map_or(command, |(pinned, _)| pinned);
                self.waiters.add(cx, link, name, id, command);
            }
            Some(Outcome::Busy | Outcome::Deferred) => {}
            _ => self.waiters.remove(cx, link, name),
        }
    }

    #[cold]
    fn is_too_full_to_import(&self, cx: &Context) -> bool {
        cx.config
            .tuning
            .max_memory_bytes
            .is_some_and(|limit| self.node_memory_bytes(cx) > memory_limit(limit))
    }

    #[inline(never)]
    pub fn execute(&mut self, cx: &mut Context, now: Now, batch: &mut Batch) {
        if batch.len() == 0 {
            return;
        }
        batch.prefetch(&cx.shards);
        let view = cx.view.as_ref().expect("a shard is loaded only under a view");
        let admission = Admission {
            is_open: cx.is_open_for_work() && cx.uplink.has_lease(now.time),
            worldline: view.frontier.worldline,
            cluster_shards: view.settings.shards,
            max_age: cx.uplink.max_uncommitted_age(view.settings.max_loss),
            max_bytes: cx.config.tuning.max_uncommitted_bytes,
        };
        self.count += batch.len() as u64;
        batch.drain(
            #[inline(always)]
            |pending, hint| self.answer(cx, now, admission, pending, hint),
        );
    }

    #[inline(always)]
    fn answer(
        &mut self,
        cx: &mut Context,
        now: Now,
        admission: Admission,
        pending: &Pending,
        hint: &Hint,
    ) {
        let Admission { is_open, worldline, cluster_shards, max_age, max_bytes } = admission;
        let (Pending { link, frame, run, .. }, request) = (pending, pending.frame.decode());
        if self.budget.needs_weighing() {
            self.weigh(cx);
        }
        let may_answer = is_open
            && self.budget.allows_any()
            && (self.large_replies.is_empty() || !self.has_reply_backlog(cx, *link));
        let out = cx.links.out(*link);
        let may_run = may_answer
            && (request.worldline == worldline || planted("accept another world-line"))
            && out.len() < MAX_UNSENT_BYTES;
        let shard =
            cx.shards.get_mut(request.shard).expect("it has not left since it was gathered");
        let is_admitted = may_run
            && shard.is_serving()
            && !shard.is_paused
            && (shard.is_writable || !run.is_write)
            && shard.admits(now.time, request.versions_waited, max_age, max_bytes);
        let unsent_bytes = out.len();
        frame.reply(
            out,
            #[inline(always)]
            |out| {
                if !is_admitted {
                    return Outcome::Busy;
                }
                if request.after.is_some_and(|after| {
                    after.shard.index() >= cluster_shards
                        || after.version.0 > cx.highest.0 + MAX_JUMP
                }) {
                    out.extend_from_slice(b"the request depends on a version that cannot exist");
                    return Outcome::Invalid;
                }
                let (start, was_used) = (out.len(), shard.versions.is_used());
                let aside =
                    (!shard.is_writable).then(|| shard.begin_unlogged(now.time, request.after));
                let mut outcome = shard.execute(now, pending, hint, &mut self.budget, out);
                if aside.is_some_and(|earlier| !shard.end_unlogged(*earlier)) {
                    out.truncate(start);
                    outcome = Outcome::Busy;
                }
                // Only now, since the open version's changes may have been set aside.
                if frame.decode().asks_last_change
                    && !run.is_write
                    && matches!(outcome, Outcome::Ran(_))
                {
                    let is_spared = planted("overlook a deletion")
                        && matches!(Reader::new(&out[start..]).next(), Ok(Item::Nil));
                    outcome =
                        Outcome::Ran(if is_spared { Version(0) } else { shard.last_change(run) });
                }
                shard.load.add(hint.stages(), frame.commands.len() + out.len() - start);
                if shard.versions.open() > cx.highest {
                    cx.highest = shard.versions.open();
                    cx.timers.set_by(Timer::Tend, now.time);
                } else if !was_used
                    && let Some(due) = shard.versions.seal_due(cx.config.tuning.checkpoint)
                {
                    cx.timers.set_by(Timer::Tend, due);
                }
                outcome
            },
        );
        let reply_bytes = out.len() - unsent_bytes;
        if reply_bytes > LARGE_REPLY_BYTES {
            *self.large_replies.entry(cx.links.connection_of(*link)).or_default() += reply_bytes;
        }
    }

    #[cold]
    fn has_reply_backlog(&self, cx: &Context, link: Link) -> bool {
        let bytes = self.large_replies.get(&cx.links.connection_of(link));
        bytes.is_some_and(|&bytes| bytes >= MAX_UNSENT_BYTES)
    }

    /// Holds large writes to what the disks can take.
    pub fn review_backpressure(&mut self, cx: &Context, now: Time) {
        let Some(view) = &cx.view else { return };
        let mut logs = Logs { persisted_bytes: 0, unpersisted_bytes: 0, waiting_since: None };
        for shard in cx.shards.iter().filter(|shard| shard.is_serving()) {
            let waiting_bytes = shard.unpersisted_bytes();
            logs.persisted_bytes += shard.counts.logged_bytes.saturating_sub(waiting_bytes);
            logs.unpersisted_bytes += waiting_bytes + shard.open_bytes();
            let since = shard.versions.oldest_unpersisted();
            logs.waiting_since = logs.waiting_since.into_iter().chain(since).min();
        }
        let sharers = usize::from(cx.config.node_workers) * view.settings.full_copies();
        self.budget.disks.review(now, logs, view.settings.max_loss, sharers);
    }

    /// Returns whether more keys or receipts may be due.
    pub fn expire(&mut self, cx: &mut Context, now: Now) -> bool {
        let Some(view) = cx.view.as_ref().filter(|_| cx.is_open_for_work()) else {
            return false;
        };
        let max_bytes = cx.config.tuning.max_uncommitted_bytes;
        let sweep = Sweep {
            now: now.time,
            stamp: view.frontier.stamp(),
            retention: view.settings.retention(),
            is_short_of_memory: self.budget.is_out_of_memory(),
        };
        let mut has_more = false;
        for shard in cx.shards.iter_mut() {
            shard.import.take_if(|_| view.restore.is_none());
            if shard.may_log() && shard.has_room(now.time, view.settings.max_loss, max_bytes) {
                has_more |= shard.expire(now, sweep, EXPIRY_STEP);
            }
        }
        has_more
    }
}

/// Does what [`gather`](Requests::gather) would, for as long as each frame is a request of one
/// short command that needs no refusal. Nearly all are. Returns the frames that are left.
#[inline(never)]
fn gather_simple<'a>(
    cx: &Context,
    link: Link,
    mut bytes: &'a [u8],
    batch: &mut Batch<'a>,
) -> &'a [u8] {
    let Some(Visitor { trust, client: Some(client), restore: None }) = cx.visitor(link) else {
        return bytes;
    };
    if cx.view.as_ref().is_some_and(|view| view.restore.is_some() || view.format < Format::NEWEST) {
        return bytes;
    }
    while !batch.is_full()
        && let Some((frame, rest)) = RequestFrame::split(bytes)
        && !Budget::is_long_to_read(frame.commands.len())
        && (frame.decode().token.is_none() || trust == Trust::Peer)
        && let Some(shard) = cx.shards.get(frame.decode().shard)
        && let Some(command) = Command::parse_lone(frame.commands)
    {
        batch.push(Pending { link, client, frame, run: Run::of(command) }, &shard.store);
        bytes = rest;
    }
    bytes
}

#[cold]
fn reject(cx: &mut Context, link: Link, frame: RequestFrame, reason: &str) {
    frame.reply(cx.links.out(link), |out| {
        out.extend_from_slice(reason.as_bytes());
        Outcome::Invalid
    });
}

/// A hint from before a rollback could name a request number that has since been reused.
pub(super) fn release_receipts(cx: &mut Context, now: Time, releases: &[Release]) {
    let worldline = cx.view.as_ref().map(|view| view.frontier.worldline);
    for batch in releases.chunks(MAX_BATCH) {
        touch_receipts(&cx.shards, batch.iter().map(|hint| (hint.shard, hint.session)));
        for hint in batch.iter().filter(|hint| Some(hint.worldline) == worldline) {
            release_receipt(cx, now, hint.shard, Caller::Session(hint.session), hint.number);
        }
    }
}

pub(super) fn release_receipt(
    cx: &mut Context,
    now: Time,
    id: ShardId,
    caller: Caller,
    number: u64,
) {
    let is_open = cx.is_open_for_work();
    if let Some(shard) = cx.shards.get_mut(id).filter(|it| is_open && it.may_log()) {
        shard.receipts.release(caller, number, shard.versions.open());
        shard.note_changes(now);
        cx.tend_by(now + CHORES_EVERY);
    }
}
