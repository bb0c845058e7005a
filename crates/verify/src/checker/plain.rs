//! Replays one connection to the fast or the durable port.
//!
//! Plain commands have no session, so no survivor proves that an earlier command survived. The
//! proofs are a result on the durable port, a chain's result, and a time with no fault.

use tidemark_dpr::Time;

use super::{At, Checker, Fate, OpIndex, Proof, Rule};
use crate::history::{Action, Ask, Outcome, SessionKind, Value};

/// What a connection was told.
#[derive(Default)]
pub(super) struct Connection {
    /// The commands that were reported committed, each with the reply that said so.
    pub committed: Vec<(OpIndex, At)>,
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
        let is_durable = self.kind_of(at) == SessionKind::Durable;
        match (op, &event.outcome) {
            (Some(op), &Outcome::Value(value)) if value != Value::Garbled => {
                self.ops[op as usize].answer = Some((event.replied, value));
                if is_durable {
                    self.report.tally.final_answers += 1;
                    connection.committed.push((op, at));
                } else if self.op(op).action == Action::Chain {
                    connection.committed.push((op, at));
                }
            }
            (Some(op), Outcome::NotRun) => {
                self.expect_fault(at);
                self.report.tally.not_run += 1;
                self.ops[op as usize].fate = Fate::NotRun;
            }
            (Some(_), Outcome::Unknown) | (None, Outcome::NotRun) => self.expect_fault(at),
            (_, Outcome::Dropped) => {}
            (None, Outcome::Progress { committed: 1, issued: None }) if is_durable => {}
            (None, Outcome::WaitRefused) if !is_durable => {}
            _ => self.flag_events(Rule::Protocol, "the contract allows no such reply here", &[at]),
        }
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
}
