//! What a worker knows of one open chain, and the requests that follow from that.

use smallvec::SmallVec;
use tidemark_command::chain::{Course, Role, Step};
use tidemark_command::shard_of;
use tidemark_dpr::probe::planted;
use tidemark_dpr::{
    ChainNumber, ChainRecord, Edge, Epoch, RanAt, ShardId, StepId, Version, WallTime, WorldLine,
};
use tidemark_proto::{
    ChainRequest, CheckRequest, CheckRound, Link, ReplyLimit, Request, StepRequest, View, put_step,
};
use tidemark_store::set_bits;

use super::Operation;
use super::checks::{Checks, Shards};
use super::peers::ChainId;
use super::queues::Wait;
use crate::shard::Shard;

pub(super) struct Driver {
    pub id: ChainId,
    pub opened_at: WallTime,
    /// The home's epoch when the driver was made.
    pub epoch: Epoch,
    pub course: Course,
    /// Whether its first step has run, or its home has logged that it may.
    pub has_begun: bool,
    pub has_logged_beginning: bool,
    pub checks: Checks,
    pub rounds: u64,
    /// How many of this round's checks are with the peers.
    pub unanswered: u8,
    /// What a check of this round was refused for.
    pub obstacle: Option<Wait>,
    /// What its checks last had to wait for.
    pub waited_for: Option<Wait>,
    /// What the checks have read, until the home depends on that.
    pub checked: SmallVec<[Edge; 2]>,
    /// Where the last operation ran.
    pub last: Option<Edge>,
    /// Those of the last two that were here, and may not be mirrored yet.
    pub unmirrored: SmallVec<[RanAt; 2]>,
    /// The cut of the next operation's shard, when that first refused it.
    pub waits_since: Option<Version>,
    /// The links of the clients that wait for the reply, and the room that each has for it.
    pub waiters: SmallVec<[(Link, ReplyLimit); 1]>,
    /// The process of the latest of those.
    pub publisher: Option<u32>,
}

impl Driver {
    pub fn new(home: &Shard, number: ChainNumber, record: &ChainRecord, shards: usize) -> Driver {
        let course = Course::new(record.commands.clone());
        let chains = home.receipts.chains();
        let has_logged_beginning = chains.has_beginning(home.id, number);
        Driver {
            id: (home.id, number),
            opened_at: record.opened_at,
            epoch: home.epoch,
            has_begun: has_logged_beginning || chains.results(home.id, number).next().is_some(),
            has_logged_beginning,
            checks: Checks::new(&course, shards),
            course,
            rounds: 0,
            unanswered: 0,
            obstacle: None,
            waited_for: None,
            checked: SmallVec::new(),
            last: None,
            unmirrored: SmallVec::new(),
            waits_since: None,
            waiters: SmallVec::new(),
            publisher: None,
        }
    }

    /// The shards that must check the chain before it goes on.
    pub fn due_checks(&self, view: &View) -> Shards {
        let end = match self.course.foreseen_failure() {
            _ if self.course.index() > 0 && !self.course.is_undecided() => 0,
            // It has no receipts to find, and only an earlier failure could change its reply.
            Some(index) if !self.has_begun => index.into(),
            _ => u32::MAX,
        };
        let due = self.checks.due(view, end);
        // Nothing is held elsewhere for a check that is likely to be refused again.
        match self.waited_for.map(Wait::shard).filter(|shard| due.contains(shard)) {
            Some(shard) => Shards::from_slice(&[shard]),
            None => due,
        }
    }

    /// For a chain whose checks are done. With its first step elsewhere, no receipt on the home would tell
    /// the next driver to keep its holds. One that is going to fail has no holds to keep.
    pub fn must_log_beginning(&self) -> bool {
        !self.has_begun
            && self.checks.indices(self.id.0) & 1 == 0
            && self.course.foreseen_failure().is_none()
    }

    /// Whether a rollback could have a chain that has stopped go on, with no new holds. It could keep
    /// a first debit, or the beginning, and lose the failure.
    pub fn may_go_on_after_rollback(&self) -> bool {
        self.course.is_stopped() && (self.course.index() > 1 || self.has_logged_beginning)
    }

    pub fn round(&self, worldline: WorldLine) -> CheckRound {
        (worldline, self.epoch, self.rounds)
    }

    pub fn check_request<'a>(
        &self,
        view: &View,
        shard: ShardId,
        buffer: &'a mut Vec<u8>,
    ) -> CheckRequest<'a> {
        let (&Driver { id: (home, chain), opened_at, has_begun, .. }, indices) =
            (self, self.checks.indices(shard));
        for index in set_bits(indices) {
            buffer.extend_from_slice(self.course.command_bytes(index as u8));
        }
        if let Some(name) = (shard == home).then(|| self.course.name()).flatten() {
            buffer.extend_from_slice(name.as_step().command.as_bytes());
        }
        let round = self.round(view.frontier.worldline);
        CheckRequest { shard, home, chain, round, opened_at, has_begun, indices, commands: buffer }
    }

    pub fn step_id(&self) -> StepId {
        StepId { home: self.id.0, chain: self.id.1, index: self.course.index() }
    }

    /// The next step, or else the closing.
    pub fn next_operation(&self, view: &View) -> (Operation, Option<Step<'_>>) {
        let (step, cut) = (self.course.next_step(), &view.frontier.cut);
        let shard = step.map_or(self.id.0, |step| shard_of(step.slot(), view.settings.shards));
        let has_no_dependency = match step.map(|step| step.role) {
            Some(Role::Forward | Role::Fail(_)) => planted("chains: a step has no dependency"),
            Some(Role::PayBack(_)) => planted("chains: a pay-back has no dependency"),
            None => planted("chains: the closing has no dependency"),
        };
        let after = self.last.filter(|it| !cut.covers(it.shard, it.version) && !has_no_dependency);
        let waited = self.waits_since.map_or(0, |since| cut[shard].0.saturating_sub(since.0));
        let versions_waited = waited.min(Request::MAX_VERSIONS_WAITED.into()) as u8;
        (Operation { shard, worldline: view.frontier.worldline, after, versions_waited }, step)
    }

    /// Appends what it has to ask of another worker's shard.
    pub fn write_request(&self, view: &View, shard: ShardId, out: &mut Vec<u8>) {
        if self.unanswered > 0 {
            return put_step(
                &ChainRequest::Check(self.check_request(view, shard, &mut Vec::new())),
                out,
            );
        }
        let (Operation { after, versions_waited, .. }, step) = self.next_operation(view);
        let Step { command, role } = step.expect("a closing is never sent");
        let (id, command) = (self.step_id(), command.as_bytes());
        let request = StepRequest {
            open_after: view.frontier.cut[self.id.0],
            shard,
            id,
            after,
            versions_waited,
            role,
            publisher: self.publisher,
            command,
        };
        put_step(&ChainRequest::Step(request), out);
    }
}
