//! Chains: writes on many shards that all run or are all paid back, with no locks and no prepare.
//!
//! A chain's *home* is the shard of its first step, which records the whole chain in the same
//! operation. The home's worker then *drives* it: it has each later step run in turn, and at last
//! closes the chain. Each of those depends on the one before. So a cut that has the first step and
//! lacks a later one also has the record, and whoever serves the home from that cut drives the
//! chain again. Steps that survived are answered by their receipts. So recovery runs the same code
//! as normal operation.
//!
//! A driver is only in memory, and may be dropped or repeated at any point.
//!
//! | Part | What it does |
//! | --- | --- |
//! | [`begin`] | Answers a client's request for a chain |
//! | [`drivers`] | Takes this worker's chains from step to step |
//! | [`peers`] | Carries steps to other workers, in batches |
//! | [`serve`] | Runs other workers' steps, and drops the receipts that are no longer needed |

mod begin;
mod drivers;
mod peers;
mod serve;

use tidemark_dpr::{Edge, Now, ShardId, Time, WorldLine};
use tidemark_proto::{Link, ONE_CHAIN_CLAIM, Release, StepResults, Timing};
use tidemark_store::StepRunner;

use self::drivers::Drivers;
use self::peers::Peers;
use super::budget::Budget;
use super::context::{Context, Timer};
use super::requests::MAX_JUMP;
use super::shard::{Shard, StepContext};

#[derive(Default)]
pub(super) struct Chains {
    drivers: Drivers,
    peers: Peers,
    runner: StepRunner,
    /// The shards whose workers were last reported to be out of memory, in order, and until when
    /// that is believed.
    full: (Vec<ShardId>, Time),
    /// Whether this worker was out of memory when it last looked.
    was_full: bool,
    floors_due: Time,
}

impl Chains {
    /// Call it whenever the layout or the world-line has changed, once the shards have followed.
    pub fn follow(&mut self, cx: &mut Context, now: Time) {
        self.peers.follow(cx);
        self.drivers.follow(cx);
        if self.has_work() {
            cx.timers.set_by(Timer::Chains, now);
        }
    }

    pub fn handle_full(&mut self, now: Time, shards: Vec<ShardId>) {
        self.full = (shards, now + Timing::FULL_SHARDS_LIFE);
    }

    pub fn handle_results(&mut self, cx: &mut Context, now: Time, link: Link, reply: StepResults) {
        let Some(asked) = self.peers.take_answered(link, now) else { return };
        if cx.view.as_ref().is_some_and(|view| view.frontier.worldline == reply.worldline) {
            serve::raise_floors(cx, now, &reply.floors);
        }
        self.drivers.handle_results(cx, now, asked, &reply.results);
    }

    pub fn handle_closed(&mut self, cx: &mut Context, now: Time, link: Link) {
        let waiting = self.peers.hang_up(cx, link);
        self.drivers.put_off(cx, now, waiting);
    }

    /// Whether [`drive`](Self::drive) would do anything.
    #[inline]
    pub fn has_work(&self) -> bool {
        self.drivers.has_ready() || self.peers.has_unsent()
    }

    /// Takes every chain as far as it can go here, and sends the steps that must run elsewhere.
    pub fn drive(&mut self, cx: &mut Context, now: Now, budget: &mut Budget) {
        let mut with = StepContext { now, budget, runner: &mut self.runner };
        self.drivers.run(cx, &mut with, &mut self.peers);
        self.peers.send(cx, now.time, |cx, chain, out| self.drivers.write_step(cx, chain, out));
    }

    /// For [`Timer::Chains`]: tries again what was refused, or has gone unanswered.
    pub fn tick(&mut self, cx: &mut Context, now: Now, budget: &mut Budget) {
        while let Some(link) = self.peers.silent_link(cx, now.time) {
            self.handle_closed(cx, now.time, link);
        }
        self.drivers.probe(cx, now.time);
        self.drive(cx, now, budget);
    }
}

/// What any operation of a chain says of itself, in order to be admitted as a request is.
#[derive(Clone, Copy)]
struct Operation {
    shard: ShardId,
    worldline: WorldLine,
    after: Option<Edge>,
    versions_waited: u8,
}

impl Operation {
    fn has_possible_dependency(&self, cx: &Context) -> bool {
        let shards = cx.view.as_ref().map_or(0, |view| view.settings.shards);
        let is_possible =
            |it: Edge| it.shard.index() < shards && it.version.0 <= cx.highest.0 + MAX_JUMP;
        self.after.is_none_or(is_possible)
    }

    /// Calls `run` if the shard may take the operation now, and sees that its version is sealed.
    fn admit<T>(
        self,
        cx: &mut Context,
        with: &mut StepContext,
        run: impl FnOnce(&mut Shard, &mut StepContext) -> Option<T>,
    ) -> Option<T> {
        let (now, view) = (with.now.time, cx.view.as_ref()?);
        let is_open = cx.is_open_for_work()
            && cx.uplink.has_lease(now)
            && with.budget.allows_any()
            && view.restore.is_none()
            && self.worldline == view.frontier.worldline
            && self.has_possible_dependency(cx);
        let (max_age, tuning) =
            (cx.uplink.max_uncommitted_age(view.settings.max_loss), &cx.config.tuning);
        let shard = cx.shards.get_mut(self.shard).filter(|it| is_open && it.may_log())?;
        shard
            .admits(now, self.versions_waited, max_age, tuning.max_uncommitted_bytes)
            .then_some(())?;
        let result = run(shard, with);
        if shard.versions.open() > cx.highest {
            cx.highest = shard.versions.open();
            cx.timers.set_by(Timer::Tend, now);
        } else if let Some(due) = shard.versions.seal_due(tuning.checkpoint) {
            cx.timers.set_by(Timer::Tend, due);
        }
        result
    }
}

/// Whether these are all receipts of one-off chains, which any client may release. The receipts of tokens are only for a gateway to release.
pub(super) fn are_of_one_off_chains(releases: &[Release]) -> bool {
    !releases.is_empty() && releases.iter().all(|it| it.number == ONE_CHAIN_CLAIM)
}
