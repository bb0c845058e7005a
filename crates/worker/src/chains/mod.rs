//! Chains: writes on many shards that all run or are all paid back.
//!
//! A chain's *home* is the shard of its first step, which records the whole chain. The home's worker
//! then *drives* it. First every shard *checks* its steps, and holds their keys and memory for them.
//! Then each step runs in turn, and at last the home closes the chain. Each of those depends on what
//! came before. So a cut that has one step and lacks a later one also has the record, and whoever serves
//! the home from that cut drives the chain again. Steps that survived are answered by their receipts.
//! So recovery runs the same code as normal operation.
//!
//! Drivers are only in memory, and may be dropped or repeated at any point. Holds are logged.
//!
//! | Part | What it does |
//! | --- | --- |
//! | [`begin`] | Answers a client's request for a chain |
//! | [`checks`] | Says which shards must check a chain before it goes on |
//! | [`driver`] | Knows how far one chain has got, and what it needs next |
//! | [`drivers`] | Takes this worker's chains from step to step |
//! | [`peers`] | Carries steps to other workers, in batches |
//! | [`queues`] | Keeps the chains that wait for a shard or a key |
//! | [`serve`] | Runs other workers' steps, and drops the receipts and holds that are no longer needed |
//! | [`withheld`] | Keeps those steps' results until they are mirrored |

mod begin;
mod checks;
mod driver;
mod drivers;
mod peers;
mod queues;
mod serve;
mod withheld;

use tidemark_command::chain::{Role, Step};
use tidemark_dpr::{Edge, Now, RanAt, ShardId, StepId, Time, Version, WorldLine};
use tidemark_proto::{CheckRequest, Link, Outcome, StepResult, StepResults};
use tidemark_store::StepRunner;

use self::drivers::Drivers;
use self::peers::Peers;
use self::withheld::Withheld;
use super::context::{Context, Timer};
use super::requests::{MAX_JUMP, Requests};
use super::run::Run;
use super::shard::{Shard, StepContext};

#[derive(Default)]
pub(super) struct Chains {
    drivers: Drivers,
    peers: Peers,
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
        let Some(asked) = self.peers.take_answered(link, now) else { return };
        if cx.view.as_ref().is_some_and(|view| view.frontier.worldline == reply.worldline) {
            serve::raise_floors(cx, now, &reply.floors);
            serve::end_holds(cx, now, &reply.needless_holds);
        }
        self.drivers.handle_results(cx, now, asked, &reply.results);
    }

    /// Call it whenever more may be mirrored or committed.
    #[inline]
    pub fn handle_mirrored(&mut self, cx: &mut Context) {
        self.withheld.review(cx);
        self.drivers.handle_mirrored(cx);
    }

    #[inline]
    pub fn awaits_mirror(&self) -> bool {
        self.drivers.awaits_mirror() || !self.withheld.is_empty()
    }

    pub fn handle_closed(&mut self, cx: &mut Context, now: Time, link: Link) {
        let waiting = self.peers.hang_up(cx, now, link);
        self.drivers.handle_results(cx, now, waiting, &[]);
        if self.has_work() {
            cx.timers.set_by(Timer::Chains, now);
        }
    }

    /// Returns whether the probe was its own.
    pub fn handle_probe_answer(&mut self, link: Link) -> bool {
        self.peers.tunnels.handle_answer(link)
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
        self.peers.send(cx, now.time, |cx, asked, out| self.drivers.write_request(cx, asked, out));
    }

    /// For [`Timer::Chains`]: tries again what was refused, or has gone unanswered.
    pub fn tick(&mut self, cx: &mut Context, now: Now, requests: &mut Requests) {
        while let Some(link) = self.peers.silent_link(cx, now.time) {
            self.handle_closed(cx, now.time, link);
        }
        for link in self.peers.review_tunnels(cx, now.time) {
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

/// What an operation adds to its shard's log.
#[derive(Clone, Copy)]
enum Cost<'a> {
    /// No bound on uncommitted work holds it up. A chain needs all its checks to pass at one time.
    Nothing,
    /// It is short and ends a chain, so it may use the disks' reserve.
    Little,
    /// These commands, which have this many bytes.
    Writes(&'a Run<'a>, usize),
    /// The same for a step, which may use the reserve. Its chain's holds keep out the deletions that
    /// would make room, and its check has found room for it.
    Step(&'a Run<'a>, usize),
}

impl Operation {
    /// One that depends on nothing.
    fn on(shard: ShardId, worldline: WorldLine) -> Operation {
        Operation { shard, worldline, after: None, versions_waited: 0 }
    }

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
        Turn { now: clocks, requests, runner }: &mut Turn,
        cost: Cost,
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
        let writes = match cost {
            Cost::Writes(run, bytes) | Cost::Step(run, bytes) => Some((run, bytes)),
            Cost::Nothing | Cost::Little => None,
        };
        let has_disk = shard.is_writable
            && writes.is_none_or(|(run, bytes)| {
                (shard.can_log(run, bytes)
                    || (matches!(cost, Cost::Step(..)) && shard.files.take_from_reserve(bytes)))
                    && budget.removals.admits(shard, run, bytes, now)
            });
        if !has_disk {
            return Err(Outcome::Deferred);
        }
        let is_spared = budget.spares(waited);
        let has_share = (budget.shard_share_bytes.zip(writes))
            .is_none_or(|(share, (run, _))| is_spared || shard.has_share_for(run, share));
        let (max_age, max_bytes) = (view.settings.max_loss, tuning.max_uncommitted_bytes);
        let is_admitted = matches!(cost, Cost::Nothing)
            || (has_share && shard.admits(now, waited, max_age, max_bytes));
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
        (id, step, publisher): (StepId, Step, Option<u32>),
        out: &mut Vec<u8>,
    ) -> Option<Version> {
        let run = Run::of(step.command);
        let cost = match step.role {
            Role::Forward => Cost::Step(&run, step.command.as_bytes().len()),
            Role::PayBack(_) | Role::Fail(_) => Cost::Little,
        };
        self.admit(cx, turn, cost, |it, with| {
            it.set_publisher(publisher);
            it.run_step(with, id, step, self.after, out)
        })
        .ok()?
        .ok()
    }

    /// Checks a chain's steps here.
    fn check(
        self,
        cx: &mut Context,
        turn: &mut Turn,
        request: CheckRequest,
    ) -> StepResult<'static> {
        self.admit(cx, turn, Cost::Nothing, |shard, with| shard.check_chain(with, request))
            .unwrap_or(StepResult::Later)
    }
}
