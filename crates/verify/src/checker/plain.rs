//! Replays one connection to the fast or the durable port.
//!
//! Plain commands have no session, so no survivor proves that an earlier command survived. The
//! proofs are a result on the durable port, a wait that gave 1, and a time with no fault.

use std::time::Duration;

use tidemark_dpr::Time;

use super::{At, Checker, Fate, OpIndex, Proof, Rule};
use crate::history::{Action, Ask, Outcome, SessionKind, Value};

/// For this long after a rollback, a gateway refuses a wait that may have been sent again.
const RECONNECT_TIME: Duration = Duration::from_secs(60);

/// What a connection was told.
#[derive(Default)]
pub(super) struct Connection {
    /// The commands that were reported committed, each with the reply that said so.
    pub committed: Vec<(OpIndex, At)>,
    /// The writes with a result since the last wait that gave 1, less any on the durable port.
    unsettled: Vec<OpIndex>,
    /// How many of those came before the last `ROLLBACK`, which does not say which were lost.
    suspects: usize,
    /// The waits that got `ROLLBACK` over the same time.
    reports: usize,
    /// Until a wait has given 1, one that may be a repeat awaits every write in the cluster.
    has_confirmed: bool,
    /// Each such wait, and writes of which it takes at least this many to have been lost.
    losses: Vec<(At, Vec<OpIndex>, usize)>,
}

impl Checker<'_> {
    pub(super) fn replay_plain(&mut self, session: u32) -> Connection {
        let mut connection = Connection::default();
        for event in 0..self.history.sessions[session as usize].events.len() as u32 {
            self.step_plain(&mut connection, At { session, event });
        }
        connection
    }

    fn step_plain(&mut self, connection: &mut Connection, at: At) {
        let event = self.event(at);
        let op = if let Ask::Do(id) = event.ask { Some(self.add_op(id, at)) } else { None };
        let may_await_all = self.kind_of(at) == SessionKind::Fast
            && self.history.sessions[at.session as usize].may_be_resuming
            && !connection.has_confirmed;
        let has_unsettled = may_await_all || !connection.unsettled.is_empty();
        match (op, &event.outcome) {
            (Some(op), &Outcome::Value(value)) if value != Value::Garbled => {
                self.ops[op as usize].answer = Some((event.replied, value));
                if self.kind_of(at) == SessionKind::Durable {
                    self.report.tally.final_answers += 1;
                    connection.committed.push((op, at));
                } else if self.op(op).action == Action::Chain {
                    connection.committed.push((op, at));
                } else if self.op(op).action.is_write() {
                    connection.unsettled.push(op);
                }
            }
            (Some(op), Outcome::NotRun) => {
                self.expect_fault(at);
                self.report.tally.not_run += 1;
                self.ops[op as usize].fate = Fate::NotRun;
            }
            (Some(_), Outcome::Unknown) | (None, Outcome::NotRun) => self.expect_fault(at),
            (_, Outcome::Dropped) => {}
            (None, Outcome::Progress { committed: 1, issued: None }) => {
                let covered = connection.unsettled.drain(..).skip(connection.suspects);
                connection.committed.extend(covered.map(|op| (op, at)));
                (connection.suspects, connection.reports) = (0, 0);
                connection.has_confirmed = true;
            }
            (None, Outcome::Progress { committed: 0, issued: None }) if has_unsettled => {}
            (None, Outcome::MayBeParted) if self.may_be_parted(at) => {}
            (None, Outcome::LostWrite) => {
                self.report.tally.losses_told_by_waits += 1;
                connection.suspects = connection.unsettled.len();
                connection.reports += 1;
                connection.losses.push((at, connection.unsettled.clone(), connection.reports));
            }
            _ => self.flag_events(Rule::Protocol, "the contract allows no such reply here", &[at]),
        }
    }

    /// Such a wait is refused only for a recent rollback, for a write that it may have left behind, or
    /// while a fault keeps a shard out of reach.
    fn may_be_parted(&self, at: At) -> bool {
        let event = self.event(at);
        let earlier = Time(0) + (event.sent - Time(0)).saturating_sub(RECONNECT_TIME);
        self.kind_of(at) == SessionKind::Fast
            && (self.may_roll_back(earlier, event.replied)
                || self.faults_between(event.sent, event.replied).next().is_some()
                || self.may_follow_a_loss(at))
    }

    /// Whether it is of a library that resumes, and another such connection may have lost a command.
    fn may_follow_a_loss(&self, at: At) -> bool {
        let sessions = &self.history.sessions;
        let mut of_others = (sessions.iter().zip(0..))
            .filter(|&(log, session)| {
                session != at.session && log.may_be_resuming && log.kind == SessionKind::Fast
            })
            .filter_map(|(log, _)| log.events.iter().find(|it| matches!(it.ask, Ask::Do(_))));
        sessions[at.session as usize].may_be_resuming
            && of_others.any(|first| self.may_roll_back(first.sent, self.event(at).replied))
    }

    /// Nothing is rolled back without a fault. So a command survived if its shard went on to commit
    /// a later one before any fault came. No reply says as much of a read on the fast port.
    pub(super) fn undisturbed_commands(&self) -> Vec<(OpIndex, Proof)> {
        // By shard: when a committed operation was sent, and the first report that covers as much.
        let mut commits: Vec<Vec<(Time, At)>> = vec![Vec::new(); self.by_id.len()];
        for op in &self.ops {
            if let Fate::Survived(Proof::Committed(at)) = op.fate
                && op.action.is_write()
                && op.action != Action::Chain
            {
                commits[op.id.shard.index()].push((op.sent, at));
            }
        }
        for commits in &mut commits {
            commits.sort_unstable_by_key(|&(sent, _)| sent);
            for n in (1..commits.len()).rev() {
                if self.event(commits[n].1).replied < self.event(commits[n - 1].1).replied {
                    commits[n - 1].1 = commits[n].1;
                }
            }
        }
        let proof = |index: OpIndex| {
            let op = self.op(index);
            let (replied, _) = op.answer.filter(|_| self.kind_of(op.at) == SessionKind::Fast)?;
            let commits = &commits[op.id.shard.index()];
            let &(_, at) = commits.get(commits.partition_point(|&(sent, _)| sent <= replied))?;
            let is_calm = !self.may_roll_back(op.sent, self.event(at).replied);
            is_calm.then_some((index, Proof::Undisturbed(at)))
        };
        (0..self.ops.len() as OpIndex).filter_map(proof).collect()
    }

    /// Call it once the survivors are known.
    pub(super) fn check_reported_losses(&mut self, connection: &Connection) {
        for (at, writes, least) in &connection.losses {
            let may_be_lost = |&&index: &&OpIndex| {
                let op = self.op(index);
                !matches!(op.fate, Fate::Survived(_))
                    && self.may_roll_back(op.sent, self.event(*at).replied)
            };
            if writes.iter().filter(may_be_lost).count() < *least {
                self.flag_events(Rule::ToldExactly, "a wait told of no new loss", &[*at]);
            }
        }
    }
}
