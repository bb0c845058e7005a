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
//! `ASK` would show the end without a pause, but it can crash ioredis (journal/310-order-without-ask.md).
//! A token has one command at a time, and needs none of this.

use std::net::SocketAddr;
use std::time::Duration;

use hashbrown::HashMap;
use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ShardId, Time};
use tidemark_proto::View;

use crate::conversation::Turn;
use crate::pause::{Input, Pause};

/// A connection that has had all its replies forgets older redirections than this. No client takes so
/// long between two pieces of one pipeline.
const REDIRECTION_LIFE: Duration = Duration::from_secs(10);
/// After a stale answer, a pause this long ends the pipeline.
const PAUSE: Duration = Duration::from_millis(500);
/// A client that shares its connection among many callers may never pause.
const MAX_HOLD: Duration = Duration::from_secs(2);
/// Only the last of the replies are held. Such a client would resend a command that it had the answer to,
/// and use up its redirections.
const MAX_HELD_BYTES: usize = 1 << 20;

/// What a connection to a cluster port has been told of other workers.
#[derive(Default)]
pub struct Redirections {
    /// Where each shard's commands were last sent, and when.
    told: HashMap<ShardId, (SocketAddr, Time)>,
    /// The latest input came after all earlier commands had been answered.
    is_between_pipelines: bool,
    /// Set from a stale answer until the end of its pipeline.
    hold: Option<Box<Hold>>,
}

struct Hold {
    latest: Time,
    pause: Pause,
    /// When the replies leave unless more comes. `None` once they have, though input is left.
    until: Option<Time>,
}

impl Redirections {
    #[inline]
    pub fn note_input(&mut self, was_all_answered: bool) {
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
        let now = turn.now.time;
        if std::mem::take(&mut self.is_between_pipelines) {
            self.told.retain(|_, &mut (_, at)| now < at + REDIRECTION_LIFE);
        }
        let worker = match self.told.get(&shard) {
            Some(&(told, _)) if server != Some(told) => self.answer_stale(turn, told, server, due),
            _ => server,
        };
        self.told.extend(worker.map(|worker| (shard, (worker, now))));
        worker
    }

    /// No client is sent to a lost worker, where it might wait for ever. The commands that were will fail
    /// there, so the next best is that the later ones do not run before the client has dealt with them.
    fn answer_stale(
        &mut self,
        turn: &Turn,
        told: SocketAddr,
        server: Option<SocketAddr>,
        due: Time,
    ) -> Option<SocketAddr> {
        let told = Some(told).filter(|&told| !is_lost(turn.view(), told));
        if (told.is_none() && server.is_some()) || planted("serve a slot behind its redirection") {
            return server;
        }
        reached("gateway: a shard arrives behind its redirection");
        let now = turn.now.time;
        let latest = due.min(now + MAX_HOLD);
        let hold = || Hold { latest, pause: Pause::since(now), until: Some(latest) };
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
        let Some(hold) = &mut self.hold else { return };
        hold.pause.begin_turn(now, had_input);
        let latest = hold.latest;
        let is_whole = left == Input::AllStarted;
        let until = if is_whole { hold.pause.end(now, PAUSE).min(latest) } else { latest };
        hold.until = (now < until).then_some(until);
        if is_whole && hold.until.is_none() {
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
