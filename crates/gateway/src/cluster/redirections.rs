//! Keeps a pipeline's order on one slot while its shard moves.
//!
//! Replies leave in order, so a client resends what was redirected only after all before it has run.
//! The danger is a command that is redirected while a later one runs, or takes a shorter way. So:
//!
//! > Once a pipeline has been redirected for a shard, the rest of it is redirected to the same worker.
//!
//! If the shard has moved meanwhile, that answer is *stale*, and the other worker sends the commands on
//! together. They may come back here, and must then run. So after a stale answer, replies are held back
//! until the pipeline [has ended](crate::pause), and the connection then forgets what it was told.
//!
//! A connection that many callers share may never pause, nor have all its replies. But it sends more
//! pieces than a pipeline has, and that ends one too (journal/321-breaking-mirrors-and-held-replies.md).
//!
//! `ASK` would show the end without a pause, but it can crash ioredis (journal/310-order-without-ask.md).
//! A token has one command at a time, and needs none of this.

use std::net::SocketAddr;
use std::time::Duration;

use hashbrown::HashMap;
use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ShardId, Time, WorldLine};
use tidemark_proto::View;

use crate::pause::{Input, Pause};
use crate::silence::MIN_PIECE_BYTES;
use crate::turn::Turn;

/// A connection that has had all its replies forgets older redirections than this. No client takes so
/// long between two pieces of one pipeline.
const REDIRECTION_LIFE: Duration = Duration::from_secs(10);
/// After a stale answer, a pause this long ends the pipeline.
const PAUSE: Duration = Duration::from_millis(500);
/// So many pieces of input in a row are not one pipeline, if they also took long.
const MANY_PIECES: u64 = 32;
/// A client may neither pause nor send many short pieces.
const MAX_HOLD: Duration = Duration::from_secs(2);
/// Only the last of the replies are held. Such a client would resend a command that it had the answer to,
/// and use up its redirections.
const MAX_HELD_BYTES: usize = 1 << 20;

/// What a connection to a cluster port has been told of other workers.
#[derive(Default)]
pub struct Redirections {
    /// Where each shard's commands were last sent.
    told: HashMap<ShardId, Told>,
    /// The latest input came after all earlier commands had been answered.
    is_between_pipelines: bool,
    pieces: Pieces,
    was_piece_short: bool,
    /// Set from a stale answer until the end of its pipeline.
    hold: Option<Box<Hold>>,
}

#[derive(Clone, Copy)]
struct Told {
    worker: SocketAddr,
    at: Mark,
    /// That of the last answer which was not stale.
    worldline: WorldLine,
}

/// How many pieces of input have come when all earlier commands had started.
#[derive(Clone, Copy, Default)]
struct Pieces {
    all: u64,
    /// Those that were short, behind another such. No library cuts a pipeline there.
    short: u64,
}

/// A moment in a connection's life.
#[derive(Clone, Copy)]
struct Mark {
    time: Time,
    pieces: Pieces,
}

impl Mark {
    /// Whether so much has come since `earlier` that the pipeline of that moment has ended.
    fn is_far_past(self, earlier: Mark) -> bool {
        let age = self.time - earlier.time;
        (age >= PAUSE && self.pieces.short - earlier.pieces.short >= MANY_PIECES)
            || (age >= REDIRECTION_LIFE && self.pieces.all - earlier.pieces.all >= MANY_PIECES)
    }
}

struct Hold {
    began: Mark,
    latest: Time,
    pause: Pause,
    /// When the replies leave unless more comes. `None` once they have, though input is left.
    until: Option<Time>,
}

impl Redirections {
    #[inline]
    pub fn note_input(&mut self, bytes: usize, had_all_started: bool, was_all_answered: bool) {
        let is_short = bytes < MIN_PIECE_BYTES;
        self.pieces.all += u64::from(had_all_started);
        self.pieces.short += u64::from(had_all_started && is_short && self.was_piece_short);
        self.was_piece_short = is_short;
        self.is_between_pipelines = was_all_answered;
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.told.allocation_size()
    }

    #[inline]
    pub(super) fn has_named(&self, shard: ShardId) -> bool {
        self.told.contains_key(&shard)
    }

    /// Where to send a command, if not here. `server` is the other worker that now has its shard, if one does.
    /// Replies must leave when they are `due`.
    #[cold]
    pub(super) fn choose(
        &mut self,
        turn: &Turn,
        shard: ShardId,
        server: Option<SocketAddr>,
        due: Time,
    ) -> Option<SocketAddr> {
        let now = self.mark(turn.now.time);
        if std::mem::take(&mut self.is_between_pipelines) {
            self.told.retain(|_, told| now.time < told.at.time + REDIRECTION_LIFE);
        }
        let told = self.told.remove(&shard).filter(|told| !now.is_far_past(told.at));
        let (worker, worldline) = match told.filter(|told| server != Some(told.worker)) {
            Some(told) => (self.answer_stale(turn, told, server, due)?, told.worldline),
            None => (server?, turn.view().frontier.worldline),
        };
        self.told.insert(shard, Told { worker, at: now, worldline });
        Some(worker)
    }

    fn mark(&self, time: Time) -> Mark {
        Mark { time, pieces: self.pieces }
    }

    /// No client is sent to a lost worker, where it might wait for ever. The commands that were will fail
    /// there, so the next best is that the later ones do not run before the client has dealt with them.
    fn answer_stale(
        &mut self,
        turn: &Turn,
        told: Told,
        server: Option<SocketAddr>,
        due: Time,
    ) -> Option<SocketAddr> {
        let (now, view) = (turn.now.time, turn.view());
        // A node also has no shards when its drain has just been undone. That takes no rollback, and
        // must not split a pipeline that is under way.
        let is_midway = now < told.at.time + PAUSE || self.pieces.all == told.at.pieces.all;
        let is_spared = is_midway && told.worldline == view.frontier.worldline;
        let told = Some(told.worker).filter(|&told| is_spared || !is_lost(view, told));
        if (told.is_none() && server.is_some()) || planted("serve a slot behind its redirection") {
            return server;
        }
        reached("gateway: a shard arrives behind its redirection");
        let (began, latest) = (self.mark(now), due.min(now + MAX_HOLD));
        let hold = || Hold { began, latest, pause: Pause::since(now), until: Some(latest) };
        self.hold.get_or_insert_with(|| Box::new(hold()));
        told.or(turn.home.map(|home| home.address))
    }

    #[inline]
    pub fn is_stale(&self) -> bool {
        self.hold.is_some()
    }

    /// How much of the end of the output must not leave yet.
    #[inline]
    pub fn withheld_bytes(&self) -> usize {
        self.alarm().map_or(0, |_| MAX_HELD_BYTES)
    }

    #[inline]
    pub fn alarm(&self) -> Option<Time> {
        self.hold.as_ref()?.until
    }

    /// Call it after each turn while it [is stale](Self::is_stale). `had_input` is how that turn began.
    #[cold]
    pub fn end_turn(&mut self, now: Time, had_input: bool, left: Input) {
        let mark = self.mark(now);
        let Some(hold) = &mut self.hold else { return };
        hold.pause.begin_turn(now, had_input);
        let latest = hold.latest;
        let is_whole = left == Input::AllStarted;
        let until = if is_whole { hold.pause.end(now, PAUSE).min(latest) } else { latest };
        hold.until = (now < until).then_some(until);
        if is_whole && (hold.until.is_none() || mark.is_far_past(hold.began)) {
            *self = Redirections::default();
        }
    }
}

/// Whether a worker's shards have all been taken from it, other than by a drain.
fn is_lost(view: &View, address: SocketAddr) -> bool {
    let layout = &view.layout;
    let worker = layout.members().find(|(_, member)| member.address == address);
    worker.is_none_or(|(worker, _)| {
        !layout.nodes[&worker.node].is_draining
            && ShardId::all(view.settings.shards).all(|it| layout.owner(it).node != worker.node)
    })
}
