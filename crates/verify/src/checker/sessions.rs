//! Replays one session's dialogue, keeping the count that the cluster should have kept.

use std::time::Duration;

use tidemark_dpr::probe::times_reached;
use tidemark_dpr::{Rollback, ShardId, Time, WorldLine};

use super::{At, Checker, Fate, Op, OpIndex, Rule};
use crate::history::{Action, Ask, OpId, Outcome, SessionKind, Value};

/// What a session knows so far, and in the end.
#[derive(Default)]
pub(super) struct Dialogue {
    /// Operations `1..=issued`.
    pub answered: Vec<OpIndex>,
    /// Each rise of the commit point, and the answer that gave it.
    pub commits: Vec<(u64, At)>,
    in_doubt: Vec<OpIndex>,
    /// The operation that the next one follows.
    newest: Option<OpIndex>,
    /// A rollback that it has not acknowledged.
    told: Option<(Rollback, At)>,
    acknowledged: WorldLine,
    has_expired: bool,
    /// Its newest token was made no earlier than this.
    token_asked_at: Time,
    /// The shards at which a `RETRY` has pinned its receipt.
    pins: Vec<ShardId>,
    /// The failure that halted a connection's session.
    halted_by: Option<At>,
}

impl Dialogue {
    fn issued(&self) -> u64 {
        self.answered.len() as u64
    }

    pub fn committed(&self) -> u64 {
        self.commits.last().map_or(0, |&(committed, _)| committed)
    }
}

impl Checker<'_> {
    pub(super) fn replay(&mut self, session: u32) -> Dialogue {
        let log = &self.history.sessions[session as usize];
        let events = (0..log.events.len() as u32).map(|event| At { session, event });
        let mut dialogue = Dialogue { token_asked_at: log.began, ..Dialogue::default() };
        events.clone().for_each(|at| self.step(&mut dialogue, at));
        events.clone().for_each(|at| self.compare_stray(at));

        let is_settled = dialogue.committed() == dialogue.issued() && dialogue.in_doubt.is_empty();
        if !(is_settled || log.is_over || dialogue.has_expired) {
            let (committed, issued) = (dialogue.committed(), dialogue.issued());
            let summary = format!("a session never settled: {committed} of {issued} committed");
            let last: Vec<_> = events.skip(log.events.len().saturating_sub(3)).collect();
            self.flag_events(Rule::Progress, &summary, &last);
        }
        dialogue
    }

    fn step(&mut self, dialogue: &mut Dialogue, at: At) {
        let event = self.event(at);
        let op = match event.ask {
            Ask::Stray(_) => return,
            Ask::Do(id) => Some(self.begin(dialogue, id, at)),
            Ask::Retry(id) => {
                let op = self.find(id).filter(|op| dialogue.in_doubt.contains(op));
                Some(op.expect("only an operation in doubt is retried"))
            }
            Ask::Info | Ask::Ack(_) => None,
        };
        if let (Some((_, told)), Outcome::Value(_) | Outcome::Progress { .. }) =
            (dialogue.told, &event.outcome)
        {
            let summary = "a session was served before it acknowledged its rollback";
            return self.flag_events(Rule::ToldExactly, summary, &[told, at]);
        }
        self.check_halt(dialogue, at);
        match (event.ask, op, &event.outcome) {
            (_, Some(op), &Outcome::Value(value)) => self.answer(dialogue, op, value, at),
            (Ask::Info, _, &Outcome::Progress { committed, issued }) => {
                self.check_issued(dialogue, issued.unwrap_or(dialogue.issued()), at);
                self.commit(dialogue, committed, at);
            }
            (Ask::Ack(worldline), _, Outcome::Acked) => {
                dialogue.token_asked_at = event.sent;
                dialogue.told.take_if(|(told, _)| told.worldline == worldline);
                dialogue.acknowledged = dialogue.acknowledged.max(worldline);
            }
            (Ask::Do(_) | Ask::Retry(_) | Ask::Info, _, &Outcome::Rollback(rollback)) => {
                self.roll_back(dialogue, rollback, at);
            }
            (Ask::Do(_), Some(op), Outcome::NotRun) => self.refuse(dialogue, op, at),
            (Ask::Do(_), Some(op), Outcome::Halted) if dialogue.halted_by.is_some() => {
                self.ops[op as usize].fate = Fate::NotRun;
                dialogue.in_doubt.pop();
            }
            (Ask::Info, _, Outcome::Halted) if dialogue.halted_by.is_some() => {}
            (Ask::Do(_), Some(op), Outcome::Unknown) if self.may_doubt(dialogue, op, at) => {}
            (Ask::Info | Ask::Ack(_), _, Outcome::NotRun) | (_, _, Outcome::Unknown) => {
                self.expect_fault(at);
            }
            (_, _, Outcome::Dropped) => {}
            (_, _, Outcome::Expired) if self.history.may_expire => dialogue.has_expired = true,
            _ => self.flag_events(Rule::Protocol, "the contract allows no such reply here", &[at]),
        }
    }

    /// A shard doubts a write whose token is older than a rollback, or than a dropped tombstone.
    /// The second needs the session to have no receipt there, and a pinned one stays until it expires.
    fn may_doubt(&self, dialogue: &Dialogue, index: OpIndex, at: At) -> bool {
        let is_old = self.may_roll_back(dialogue.token_asked_at, self.event(at).replied);
        let Op { id, action, .. } = self.op(index);
        let is_pinned = dialogue.pins.contains(&self.history.workload.first_shard(id))
            && !self.history.may_expire;
        self.kind_of(at) == SessionKind::Token
            && action.is_write()
            && (is_old || (self.history.may_forget && !is_pinned))
    }

    /// After an operation of a connection's session fails, no other and no wait may be served.
    fn check_halt(&mut self, dialogue: &mut Dialogue, at: At) {
        let event = self.event(at);
        let is_connection =
            self.history.sessions[at.session as usize].kind == SessionKind::Connection;
        match (dialogue.halted_by, event.ask, &event.outcome) {
            (None, Ask::Do(_), Outcome::NotRun | Outcome::Unknown) if is_connection => {
                dialogue.halted_by = Some(at);
            }
            (Some(halt), Ask::Do(_), Outcome::Value(_) | Outcome::NotRun)
            | (Some(halt), Ask::Info, Outcome::Progress { issued: None, .. }) => {
                self.flag_events(Rule::ExactPrefix, "a halted session went on", &[halt, at]);
            }
            _ => {}
        }
    }

    /// Every operation is in doubt until its outcome says otherwise.
    fn begin(&mut self, dialogue: &mut Dialogue, id: OpId, at: At) -> OpIndex {
        let index = self.add_op(id, at);
        let op = &mut self.ops[index as usize];
        op.previous = dialogue.newest.replace(index);
        op.fate = dialogue.told.map_or(Fate::Open, |(_, told)| Fate::ToldLost(told));
        dialogue.in_doubt.push(index);
        index
    }

    fn answer(&mut self, dialogue: &mut Dialogue, index: OpIndex, value: Value, at: At) {
        let event = self.event(at);
        let op = &mut self.ops[index as usize];
        (op.at, op.answer) = (at, Some((event.replied, value)));
        dialogue.in_doubt.retain(|&other| other != index);
        let is_refused = value == Value::OutOfMemory;
        let numbered =
            if is_refused { self.refuse_with_number(dialogue, index, at) } else { index };
        dialogue.answered.push(numbered);
        dialogue.token_asked_at = event.sent;
        if value == Value::Garbled {
            self.flag_events(Rule::Protocol, "the command has no such reply", &[at]);
        }
        if let Ask::Retry(_) = event.ask {
            self.report.tally.retries_answered += 1;
            // `OOM` may have left no receipt.
            let Op { id, action, .. } = self.op(index);
            let shard = self.history.workload.first_shard(id);
            dialogue.pins.extend((action.is_write() && !is_refused).then_some(shard));
        }
        if matches!(event.ask, Ask::Retry(_)) || self.op(index).action == Action::Chain {
            self.commit(dialogue, dialogue.issued(), at);
        }
    }

    /// A token's write got `OOM`, so no attempt at it may survive. Returns what takes its number and
    /// its place in the session: a read that saw nothing.
    fn refuse_with_number(&mut self, dialogue: &mut Dialogue, index: OpIndex, at: At) -> OpIndex {
        let (write, stand_in) = (self.op(index), self.ops.len() as OpIndex);
        let mut faults = self.faults_between(dialogue.token_asked_at, self.event(at).replied);
        if self.kind_of(at) != SessionKind::Token || !write.action.is_write() {
            self.flag_events(Rule::Protocol, "only a token's write takes a number for OOM", &[at]);
        } else if faults.next().is_none() {
            self.flag_events(Rule::Progress, "a write got OOM, with no fault to excuse it", &[at]);
        }
        self.report.tally.not_run += 1;
        self.ops[index as usize] = Op { answer: None, fate: Fate::ToldLost(at), ..write };
        self.ops.push(Op { action: Action::Get, answer: None, ..write });
        dialogue.newest = Some(stand_in);
        stand_in
    }

    fn refuse(&mut self, dialogue: &mut Dialogue, index: OpIndex, at: At) {
        self.expect_fault(at);
        self.report.tally.not_run += 1;
        self.ops[index as usize].fate = Fate::NotRun;
        dialogue.in_doubt.pop();
        if self.kind_of(at) != SessionKind::Connection {
            dialogue.newest = self.op(index).previous;
        }
    }

    fn commit(&mut self, dialogue: &mut Dialogue, committed: u64, at: At) {
        match dialogue.commits.last() {
            Some(&(before, then)) if committed < before => {
                let summary = format!("the commit point moved back from {before} to {committed}");
                self.flag_events(Rule::ToldExactly, &summary, &[then, at]);
            }
            _ if committed > dialogue.issued() => {
                let summary = format!("only {} operations were answered", dialogue.issued());
                self.flag_events(Rule::ToldExactly, &summary, &[at]);
            }
            _ if committed > dialogue.committed() => dialogue.commits.push((committed, at)),
            _ => {}
        }
    }

    fn check_issued(&mut self, dialogue: &Dialogue, issued: u64, at: At) {
        if issued != dialogue.issued() {
            let summary = format!("the session had issued {}, not {issued}", dialogue.issued());
            self.flag_events(Rule::ToldExactly, &summary, &[at]);
        }
    }

    fn roll_back(&mut self, dialogue: &mut Dialogue, rollback: Rollback, at: At) {
        let mut lost = Vec::new();
        if let Some((told, then)) = dialogue.told {
            self.report.tally.refusals += 1;
            if told != rollback {
                self.flag_events(Rule::ToldExactly, "one rollback was told two ways", &[then, at]);
            }
        } else {
            self.report.tally.rollbacks_told += 1;
            if rollback.kept >= rollback.issued || rollback.worldline <= dialogue.acknowledged {
                self.flag_events(Rule::ToldExactly, "a session was told of no new loss", &[at]);
            }
            self.check_issued(dialogue, rollback.issued, at);
            self.commit(dialogue, rollback.kept, at);
            lost = dialogue.answered.split_off(dialogue.committed() as usize);
            self.check_loss(&lost, self.event(at).replied);
            dialogue.told = Some((rollback, at));
        }
        for index in lost.into_iter().chain(dialogue.in_doubt.drain(..)) {
            self.ops[index as usize].fate = Fate::ToldLost(at);
        }
        dialogue.newest = dialogue.answered.last().copied();
    }

    /// `lost` are the answered operations that a session lost in one rollback, before `known_by`.
    pub(super) fn check_loss(&mut self, lost: &[OpIndex], known_by: Time) {
        let (Some(&first), Some(&last)) = (lost.first(), lost.last()) else { return };
        let (first, last) = (self.op(first), self.op(last));
        let span = last.sent - self.event(first.at).replied;
        let tally = &mut self.report.tally;
        tally.lost += lost.len() as u64;
        tally.longest_loss_ms = tally.longest_loss_ms.max(span.as_millis() as u64);
        if span > self.history.max_loss {
            let summary = format!("one rollback cost a session {span:?} of operations");
            self.flag_events(Rule::OneSecondAtMost, &summary, &[first.at, last.at]);
        }
        if !self.may_roll_back(first.sent, known_by) {
            let summary = "an answered operation was lost, with no fault to excuse it";
            self.flag_events(Rule::NoRollbackWithoutFault, summary, &[first.at]);
        }
    }

    pub(super) fn expect_fault(&mut self, at: At) {
        let event = self.event(at);
        if self.faults_between(event.sent, event.replied).next().is_none()
            && !self.waits_on_late_order(at)
        {
            let summary = "a request was not served, with no fault to excuse it";
            self.flag_events(Rule::Progress, summary, &[at]);
        }
    }

    /// Whether it is an order that waited for half of its one second, and so might no longer begin, or was
    /// pipelined behind one and failed with it. Only a build with debug assertions sees that any order was so late.
    fn waits_on_late_order(&self, at: At) -> bool {
        if cfg!(debug_assertions) && times_reached("client: a request may no longer begin") == 0 {
            return false;
        }
        let replied = self.event(at).replied;
        (0..=at.event).map(|event| self.event(At { event, ..at })).any(|it| {
            matches!(it.ask, Ask::Do(op) if self.history.workload.lasts_a_second(op))
                && matches!(it.outcome, Outcome::Unknown | Outcome::NotRun)
                && it.replied - it.sent >= Duration::from_millis(500)
                && replied == it.replied
        })
    }

    /// Two answers to one write are equal, unless the first was rolled back in between.
    fn compare_stray(&mut self, at: At) {
        let event = self.event(at);
        let (Ask::Stray(id), &Outcome::Value(stray)) = (event.ask, &event.outcome) else { return };
        let op = self.op(self.find(id).expect("a stray attempt is of a recorded operation"));
        let Some((replied, value)) = op.answer.filter(|_| op.action.is_write()) else { return };
        // The number of a write that was lost may since have gone to the same command.
        let is_after = event.sent > replied && !matches!(op.fate, Fate::ToldLost(_));
        if is_after || op.action == Action::Chain || !self.may_roll_back(op.sent, replied) {
            self.report.tally.replies_compared += 1;
            if stray != value && !self.is_answer_to_successor(op, stray, at) {
                self.flag_events(Rule::ExactlyOnce, "one write gave two replies", &[at, op.at]);
            }
        }
    }

    /// Whether the session was told that it had lost this write, and before the stray attempt was
    /// answered sent the same command as a new operation, whose reply stands only if it is the same.
    fn is_answer_to_successor(&self, lost: Op, stray: Value, at: At) -> bool {
        let Fate::ToldLost(told) = lost.fate else { return false };
        let (workload, replied) = (&self.history.workload, self.event(at).replied);
        let since = &self.history.sessions[at.session as usize].events[told.event as usize..];
        matches!(since[0].outcome, Outcome::Rollback(_))
            && since.iter().filter(|event| event.sent <= replied).any(|event| {
                let Ask::Do(id) = event.ask else { return false };
                let next = self.op(self.find(id).expect("it has been replayed"));
                let is_lost_too = matches!(next.fate, Fate::ToldLost(_));
                event.outcome != since[0].outcome
                    && workload.command(id) == workload.command(lost.id)
                    && (is_lost_too || next.answer.is_none_or(|(_, value)| value == stray))
            })
    }
}
