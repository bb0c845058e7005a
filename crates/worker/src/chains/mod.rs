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
//! | [`room`] | Says whether a new chain's workers have the memory for it |
//! | [`serve`] | Runs other workers' steps, and drops the receipts that are no longer needed |
//! | [`withheld`] | Keeps those steps' results until they are mirrored |

mod begin;
mod drivers;
mod peers;
mod room;
mod serve;
mod withheld;

use tidemark_command::chain::{Role, Step};
use tidemark_dpr::{Edge, Now, RanAt, ShardId, StepId, Time, Version, WorldLine};
use tidemark_proto::{Link, Outcome, StepResults};
use tidemark_store::StepRunner;

use self::drivers::Drivers;
use self::peers::Peers;
use self::room::Room;
use self::withheld::Withheld;
use super::context::{Context, Timer};
use super::requests::{MAX_JUMP, Requests};
use super::run::Run;
use super::shard::{Shard, StepContext};

#[derive(Default)]
pub(super) struct Chains {
    drivers: Drivers,
    peers: Peers,
    room: Room,
    withheld: Withheld,
    runner: StepRunner,
    floors_due: Time,
}

/// What chains borrow for one turn. They share the budget of ordinary requests.
struct Turn<'a> {
    now: Now,
    requests: &'a mut Requests,
    runner: &'a mut StepRunner,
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

    pub fn handle_results(&mut self, cx: &mut Context, now: Time, link: Link, reply: StepResults) {
        let Some((member, asked)) = self.peers.take_answered(link, now) else { return };
        self.room.note(now, member, reply.free_bytes);
        if cx.view.as_ref().is_some_and(|view| view.frontier.worldline == reply.worldline) {
            serve::raise_floors(cx, now, &reply.floors);
        }
        self.drivers.handle_results(cx, now, asked, &reply.results);
    }

    /// Call it whenever more may be mirrored or committed.
    #[inline]
    pub fn handle_mirrored(&mut self, cx: &mut Context) {
        self.withheld.review(cx);
        self.drivers.handle_mirrored(cx);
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
    pub fn drive(&mut self, cx: &mut Context, now: Now, requests: &mut Requests) {
        let mut with = Turn { now, requests, runner: &mut self.runner };
        self.drivers.run(cx, &mut with, &mut self.peers);
        self.peers.send(cx, now.time, |cx, chain, out| self.drivers.write_step(cx, chain, out));
    }

    /// For [`Timer::Chains`]: tries again what was refused, or has gone unanswered.
    pub fn tick(&mut self, cx: &mut Context, now: Now, requests: &mut Requests) {
        while let Some(link) = self.peers.silent_link(cx, now.time) {
            self.handle_closed(cx, now.time, link);
        }
        self.drivers.probe(cx, now.time);
        requests.begin_turn(cx, now.time);
        self.drive(cx, now, requests);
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
    /// `writes` are the commands that it logs, and their size. A closing or a pay-back gives none:
    /// it is short and ends a chain, so it may use what is kept in reserve.
    fn admit<T>(
        self,
        cx: &mut Context,
        Turn { now: clocks, requests, runner }: &mut Turn,
        writes: Option<(&Run, usize)>,
        run: impl FnOnce(&mut Shard, &mut StepContext) -> T,
    ) -> Result<T, Outcome> {
        let (now, waited) = (clocks.time, self.versions_waited);
        if requests.budget.needs_weighing() {
            requests.weigh(cx, now);
        }
        let (budget, view) = (&mut requests.budget, cx.view.as_ref().ok_or(Outcome::Busy)?);
        let is_open = cx.is_open_for_work()
            && cx.uplink.has_lease(*clocks)
            && budget.allows_any()
            && view.restore.is_none()
            && self.worldline == view.frontier.worldline
            && self.has_possible_dependency(cx);
        let shard = cx.shards.get_mut(self.shard);
        let shard = shard.filter(|it| is_open && it.is_serving() && !it.is_paused);
        let (shard, tuning) = (shard.ok_or(Outcome::Busy)?, &cx.config.tuning);
        let has_disk = shard.is_writable
            && writes.is_none_or(|(run, bytes)| {
                shard.can_log(run, bytes) && budget.removals.admits(shard, run, bytes, now)
            });
        if !has_disk {
            return Err(Outcome::Deferred);
        }
        let is_spared = budget.spares(waited);
        let has_share = (budget.shard_share_bytes.zip(writes))
            .is_none_or(|(share, (run, _))| is_spared || shard.has_share_for(run, share));
        let is_admitted = has_share
            && shard.admits(now, waited, view.settings.max_loss, tuning.max_uncommitted_bytes);
        let mut with = StepContext { now: *clocks, budget, runner, is_spared };
        let result = is_admitted.then(|| run(shard, &mut with));
        requests.count += u64::from(is_admitted);
        if shard.versions.open() > cx.highest {
            cx.highest = shard.versions.open();
            cx.timers.set_by(Timer::Tend, now);
        } else if let Some(due) = shard.versions.seal_due(tuning.checkpoint) {
            cx.timers.set_by(Timer::Tend, due);
        }
        result.ok_or(Outcome::Busy)
    }

    /// Where it has just run, if its shard has a mirror to wait for.
    fn unmirrored(self, cx: &Context) -> Option<RanAt> {
        Some(RanAt::new(self.shard, cx.shards.get(self.shard)?.newest_seq()?))
    }

    /// Runs a step here and appends its result, unless this attempt at it must be refused.
    fn run_step(
        self,
        cx: &mut Context,
        turn: &mut Turn,
        (id, step): (StepId, Step),
        out: &mut Vec<u8>,
    ) -> Option<Version> {
        let run = Run::of(step.command);
        let writes = (step.role == Role::Forward).then_some((&run, step.command.as_bytes().len()));
        self.admit(cx, turn, writes, |it, with| it.run_step(with, id, step, self.after, out))
            .ok()?
            .ok()
    }
}
