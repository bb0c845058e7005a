//! Chains: writes on many shards that all run or are all paid back.
//!
//! A chain's *home* is the shard of its name, or else of its first step. It records the whole chain, and its worker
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
//! | [`floors`] | Drops the receipts of chains that are over, and then forgets their homes |
//! | [`peers`] | Carries steps to other workers, in batches |
//! | [`queues`] | Keeps the chains that wait for a shard or a key |
//! | [`serve`] | Runs other workers' steps, and drops the holds that are no longer needed |
//! | [`withheld`] | Keeps those steps' results until they are mirrored |

mod begin;
mod checks;
mod driver;
mod drivers;
mod floors;
mod peers;
mod queues;
mod serve;
mod withheld;

use tidemark_command::chain::{Role, Step};
use tidemark_dpr::{Edge, Now, RanAt, ShardId, StepId, Time, Version, WorldLine};
use tidemark_proto::{Busy, CheckRequest, Link, Outcome, StepResult, StepResults};
use tidemark_store::StepRunner;

use self::drivers::Drivers;
use self::floors::Floors;
use self::peers::Peers;
use self::withheld::Withheld;
use super::context::{Context, Timer};
use super::requests::admit::{Applicant, Conditions, Cost, NOT_SERVING, admit};
use super::requests::{MAX_JUMP, Requests};
use super::run::Run;
use super::shard::{Shard, StepContext};

#[derive(Default)]
pub(super) struct Chains {
    drivers: Drivers,
    floors: Floors,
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
            self.floors.raise(cx, now, &reply.floors, reply.closed_by);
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
        let (now, Operation { worldline, versions_waited, .. }) = (clocks.time, self);
        if requests.budget.needs_weighing() {
            requests.weigh(cx, now);
        }
        let (budget, view) = (&mut requests.budget, cx.view.as_ref().ok_or(NOT_SERVING)?);
        let is_open =
            cx.may_answer(*clocks) && view.restore.is_none() && self.has_possible_dependency(cx);
        let (shard, tuning) =
            (cx.shards.get_mut(self.shard).ok_or(NOT_SERVING)?, &cx.config.tuning);
        let max_uncommitted_bytes = tuning.max_uncommitted_bytes;
        let applicant = Applicant { worldline, versions_waited, cost, has_reply_backlog: false };
        let verdict = admit(
            shard,
            budget,
            Conditions { now, is_open, view, max_uncommitted_bytes },
            applicant,
        );
        // That refusal alone may have sealed a version.
        if let Err(outcome) = verdict
            && outcome != Outcome::Busy(Busy::Uncommitted)
        {
            return Err(outcome);
        }
        let is_spared = budget.spares(versions_waited);
        let mut with = StepContext { now: *clocks, budget, runner, is_spared };
        let result = verdict.map(|()| run(shard, &mut with));
        requests.count += u64::from(result.is_ok());
        if shard.versions.open() > cx.highest {
            cx.highest = shard.versions.open();
            cx.timers.set_by(Timer::Tend, now);
        } else if let Some(due) = shard.versions.seal_due(tuning.checkpoint) {
            cx.timers.set_by(Timer::Tend, due);
        }
        result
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
        (id, step, publisher): ((StepId, Version), Step, Option<u32>),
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
