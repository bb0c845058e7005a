//! Running other workers' steps, and dropping what finished chains have left behind.
//!
//! A shard that holds steps' receipts asks their homes for their floors. So a home need not remember
//! whom to tell, and a floor that a crash has lost is simply asked for again. It asks about old holds likewise.

use std::collections::BTreeSet;
use std::time::Duration;

use arrayvec::ArrayVec;
use tidemark_command::Command;
use tidemark_command::chain::Step;
use tidemark_dpr::probe::planted;
use tidemark_dpr::{Now, Time};
use tidemark_proto::{
    ChainRequest, HoldId, HoldRelease, Link, StepRequest, StepResult, StepResults, Steps, put_step,
    take_step,
};
use tidemark_store::{MAX_BATCH, Store};

use super::floors::floors_here;
use super::withheld::LastSteps;
use super::{Chains, Operation, Turn};
use crate::context::{CHORES_EVERY, Context, Timer};
use crate::requests::Requests;
use crate::shard::Shard;

const ASK_FLOORS_EVERY: Duration = Duration::from_millis(100);
/// Once a batch's results take this much, its other steps are left for later.
const MAX_RESULT_BYTES: usize = 256 << 10;
/// How many failed chains a shard may log between two batches of requests.
const FAILURES_PER_ROUND: usize = 256;
/// A longer account takes several records. Even escaped as JSON, each fits in a line of the node's log.
const LOG_PART_BYTES: usize = 7 << 10;

/// Reads a batch's steps several at a time, so that their keys' cache misses overlap.
struct StepReader<'a> {
    bytes: &'a [u8],
    /// The next is last. A check, or a malformed step, has no command.
    prefetched: ArrayVec<(ChainRequest<'a>, Option<Command<'a>>), MAX_BATCH>,
}

impl<'a> StepReader<'a> {
    fn next(&mut self, cx: &Context) -> Option<(ChainRequest<'a>, Option<Command<'a>>)> {
        if self.prefetched.is_empty() && !self.bytes.is_empty() {
            let mut stores = ArrayVec::<_, MAX_BATCH>::new();
            let mut hints = ArrayVec::<_, MAX_BATCH>::new();
            while !self.prefetched.is_full()
                && let Some(request) = take_step(&mut self.bytes)
            {
                let ChainRequest::Step(StepRequest { shard, command, .. }) = request else {
                    self.prefetched.push((request, None));
                    continue;
                };
                let command = Command::parse(command).ok().map(|(command, _)| command);
                if let Some((shard, command)) = cx.shards.get(shard).zip(command) {
                    stores.push(&shard.store);
                    hints.push(shard.store.hint(command));
                }
                self.prefetched.push((request, command));
            }
            Store::prefetch(stores.iter().copied(), &mut hints);
            self.prefetched.reverse();
            if !self.prefetched.is_full() {
                self.bytes = &[];
            }
        }
        self.prefetched.pop()
    }
}

impl Chains {
    pub fn handle_steps(
        &mut self,
        cx: &mut Context,
        now: Now,
        requests: &mut Requests,
        link: Link,
        steps: Steps,
    ) {
        let mut with = Turn { now, requests, runner: &mut self.runner };
        let mut unread = StepReader { bytes: &steps.requests, prefetched: ArrayVec::new() };
        let (mut results, mut result) =
            (Vec::with_capacity(steps.requests.len().min(4096)), Vec::new());
        let ours = cx.view.as_ref().map(|view| view.frontier.worldline);
        let worldline = ours
            .filter(|_| planted("chains: no fence between world-lines"))
            .unwrap_or(steps.worldline);
        for &(id, release) in steps.releases.iter().filter(|_| ours == Some(worldline)) {
            if let Some(shard) = cx.shards.get_untouched(id.shard) {
                shard.release_chain(id, release);
            }
        }
        let mut last_steps = LastSteps::new();
        while results.len() < MAX_RESULT_BYTES
            && let Some((request, command)) = unread.next(cx)
        {
            result.clear();
            let (operation, answer) = match request {
                ChainRequest::Check(check) => {
                    let operation = Operation::on(check.shard, worldline);
                    (operation, operation.check(cx, &mut with, check))
                }
                ChainRequest::Step(StepRequest {
                    shard,
                    id,
                    open_after,
                    after,
                    versions_waited,
                    role,
                    publisher,
                    ..
                }) => {
                    let operation = Operation { shard, worldline, after, versions_waited };
                    let version = command.and_then(|command| {
                        operation.run_step(
                            cx,
                            &mut with,
                            ((id, open_after), Step { command, role }, publisher),
                            &mut result,
                        )
                    });
                    (
                        operation,
                        version.map_or(StepResult::Later, |it| StepResult::Ran(it, &result)),
                    )
                }
            };
            if matches!(answer, StepResult::Ran(..) | StepResult::Checked(..))
                && let Some(at) = operation.unmirrored(cx)
            {
                last_steps.retain(|earlier| earlier.shard != at.shard);
                last_steps.push(at);
            }
            put_step(&answer, &mut results);
        }
        let ((floors, closed_by), needless_holds) = match ours == Some(worldline) {
            true => (
                floors_here(cx, &steps.floors_of),
                self.drivers.find_needless(cx, &steps.old_holds),
            ),
            false => Default::default(),
        };
        let (worldline, results) = (steps.worldline, results.into());
        let results = StepResults { worldline, results, floors, closed_by, needless_holds };
        self.withheld.send(cx, link, last_steps, results);
    }

    pub fn do_chores(&mut self, cx: &mut Context, now: Time) {
        if cx.shards.iter().any(|shard| shard.receipts.chains().has_failure_to_report()) {
            report_failures(cx, now);
        }
        let Some(view) = cx.view.as_ref().filter(|_| now >= self.floors_due) else { return };
        self.floors_due = now + ASK_FLOORS_EVERY;
        let mut own_holds = Vec::new();
        cx.shards.for_each_untouched(|shard| {
            for id in shard.may_log().then(|| shard.old_holds()).into_iter().flatten() {
                let is_known = id.home.index() < view.settings.shards;
                match is_known.then(|| view.layout.route(id.home)).flatten() {
                    Some(member) if member == cx.config.member => own_holds.push(id),
                    Some(member) => self.peers.ask_about_hold(member, id),
                    None => {}
                }
            }
        });
        let serving = cx.shards.iter().filter(|shard| shard.may_log());
        let homes: BTreeSet<_> =
            serving.flat_map(|shard| shard.receipts.chains().homes()).collect();
        let mut own = Vec::new();
        for home in homes.into_iter().filter(|home| home.index() < view.settings.shards) {
            match view.layout.route(home) {
                Some(member) if member == cx.config.member => own.push(home),
                Some(member) => self.peers.ask_floor(member, home),
                None => {}
            }
        }
        let (floors, closed_by) = floors_here(cx, &own);
        self.floors.raise(cx, now, &floors, closed_by);
        self.floors.forget_homes(cx, now);
        let needless = self.drivers.find_needless(cx, &own_holds);
        end_holds(cx, now, &needless);
        if self.has_work() {
            cx.timers.set_by(Timer::Chains, now);
        }
    }
}

/// A shard that cannot log that now will ask again.
pub(super) fn end_holds(cx: &mut Context, now: Time, needless: &[(HoldId, HoldRelease)]) {
    let is_open = cx.is_open_for_work();
    for &(id, release) in needless.iter().filter(|_| is_open) {
        if let Some(shard) = cx.shards.get_mut(id.shard).filter(|it| it.may_log())
            && shard.release_chain(id, release)
        {
            shard.receipts.chains_mut().drop_hold((id.home, id.chain));
            shard.note_changes(now);
            cx.tend_by(now + CHORES_EVERY);
        }
    }
}

/// Only a committed failure is logged, so nobody repairs one that a rollback then takes back.
fn report_failures(cx: &mut Context, now: Time) {
    change_shards(cx, now, |shard| {
        let failures = std::iter::from_fn(|| shard.receipts.chains_mut().take_failure());
        for (number, commands) in failures.take(FAILURES_PER_ROUND) {
            let parts = parts_of(&commands);
            for (part, text) in (1..).zip(&parts) {
                tracing::error!(
                    shard = %shard.id,
                    chain = %number,
                    part,
                    parts = parts.len(),
                    "a step of a chain failed, and the chain stands in part; repair it by hand: {text}"
                );
            }
        }
    });
}

fn parts_of(mut account: &str) -> Vec<&str> {
    let next = || {
        let end = (1..=LOG_PART_BYTES).rfind(|&end| account.is_char_boundary(end))?;
        let part;
        (part, account) = account.split_at(end);
        Some(part)
    };
    std::iter::from_fn(next).collect()
}

pub(super) fn change_shards(cx: &mut Context, now: Time, mut change: impl FnMut(&mut Shard)) {
    let is_open = cx.is_open_for_work();
    for shard in cx.shards.iter_mut().filter(|it| is_open && it.may_log()) {
        change(shard);
        shard.note_changes(now);
    }
    cx.tend_by(now + CHORES_EVERY);
}
