//! Holds each moment that was restored from the archive against the history.
//!
//! A restored moment is a committed cut. So it has all that was committed by its time, nothing that
//! was sent later or was lost, and with each operation all that it followed or observed. A chain is
//! whole or absent, and may have been finished by the restore.

use std::time::Duration;

use hashbrown::HashMap;
use tidemark_dpr::Time;

use super::survival::times_applied;
use super::{Checker, Fate, KeyOps, Op, OpIndex, Proof, Rule};
use crate::history::{Action, Key, Kind, Naming, OpId, Restored, Value, marks_in};

/// A cut's time is taken after its commit, and by this much at most unless a fault holds the leader up.
const MAX_TIME_AFTER_COMMIT: Duration = Duration::from_secs(1);
/// A cut's time is rounded, and is by another clock than the history's.
const CLOCK_ERROR: Duration = Duration::from_millis(10);

struct Moment<'a> {
    time: Time,
    reads: HashMap<Key, &'a [Value]>,
}

impl<'a> Moment<'a> {
    fn read(&self, key: Key) -> &'a [Value] {
        self.reads.get(&key).copied().unwrap_or_default()
    }
}

impl Checker<'_> {
    /// Every operation's fate must have been worked out.
    pub(super) fn check_restored(&mut self, restored: &Restored, keys: &[KeyOps]) {
        let reads = restored.reads.iter().map(|it| (it.key, &it.values[..])).collect();
        let moment = Moment { time: restored.time, reads };
        let mut needed = vec![false; self.ops.len()];
        let mut work = self.committed_by(moment.time);
        work.extend(keys.iter().flat_map(|key| self.check_value(&moment, key)));
        work.extend(self.check_whole_chains(&moment));
        while let Some(index) = work.pop() {
            if std::mem::replace(&mut needed[index as usize], true) {
                continue;
            }
            let op = self.op(index);
            work.extend(op.previous.into_iter().chain(self.writer_named_by(op)));
            if self.is_missing(&moment, op) {
                self.object_to(
                    &moment,
                    op,
                    "lacks a write that was committed, or that it depends on",
                );
            }
        }
        for key in keys {
            self.check_register(&moment, key, &needed);
        }
        self.report.tally.restores += 1;
        self.report.tally.restored += needed.iter().filter(|&&it| it).count() as u64;
    }

    fn committed_by(&self, time: Time) -> Vec<OpIndex> {
        let before =
            |time: Time| Time(time.0.saturating_sub(MAX_TIME_AFTER_COMMIT.as_nanos() as u64));
        let faults =
            self.history.faults.iter().filter(|it| it.began <= time && before(time) <= it.ended);
        let surely_by = before(faults.map(|it| it.began).min().unwrap_or(time));
        let is_committed = |op: &Op| matches!(op.fate, Fate::Survived(Proof::Committed(at)) if self.event(at).replied < surely_by);
        self.ops
            .iter()
            .zip(0..)
            .filter(|(op, _)| is_committed(op))
            .map(|(_, index)| index)
            .collect()
    }

    /// Checks that a key holds only what surviving writes gave it in time. Returns those writes, and
    /// the others that they saw.
    fn check_value(&mut self, moment: &Moment, key: &KeyOps) -> Vec<OpIndex> {
        let read = moment.read(key.key);
        let is_present = |&index: &OpIndex| times_applied(self.op(index), read) > 0;
        let mut present: Vec<_> = key.ops.iter().copied().filter(is_present).collect();
        let ops: Vec<_> = present.iter().map(|&index| self.op(index)).collect();
        let is_explained = match self.history.workload.kind(key.key) {
            Kind::List => key.last.starts_with(read),
            Kind::Register => read.len() == ops.len(),
            Kind::Wallet => is_sum(read, ops.iter().map(|op| op.action)),
        };
        if !is_explained {
            self.object_to(moment, self.op(key.ops[0]), "has a value that no writes explain");
        }
        for op in ops {
            if !matches!(op.fate, Fate::Survived(_) | Fate::Open) {
                self.object_to(moment, op, "has a write that was lost");
            } else if op.sent > moment.time + CLOCK_ERROR {
                self.object_to(moment, op, "has a write that was sent later");
            }
            if let (1.., Some((_, Value::Int(balance)))) = (op.action.mark(), op.answer) {
                let is_seen = |it: &&OpIndex| self.op(**it).action.mark() & marks_in(balance) != 0;
                present.extend(key.ops.iter().filter(is_seen));
            }
        }
        present
    }

    /// How often each of a chain's steps shows.
    fn steps_applied(&self, moment: &Moment, op: Op) -> Vec<usize> {
        let op = Op { id: self.history.workload.original(op.id), ..op };
        let steps =
            self.history.workload.steps(op.id).into_iter().filter(|it| it.action != Action::Set);
        steps.map(|it| times_applied(Op { action: it.action, ..op }, moment.read(it.key))).collect()
    }

    /// Returns the chains that stand, but for those sent twice, of which either may have run.
    fn check_whole_chains(&mut self, moment: &Moment) -> Vec<OpIndex> {
        let mut whole = Vec::new();
        for index in self.by_id[self.history.workload.shards()].clone().into_iter().flatten() {
            let (op, times) = (self.op(index), self.steps_applied(moment, self.op(index)));
            if times.iter().all(|&it| it == 1) {
                let is_repeated = self.history.workload.naming(op.id) == Naming::Repeated;
                whole.extend((!is_repeated).then_some(index));
            } else if times.iter().any(|&it| it > 0) {
                self.object_to(moment, op, "has a chain in part, or a step twice");
            }
        }
        whole
    }

    /// Whether the moment would show this operation if it had it, and does not.
    fn is_missing(&self, moment: &Moment, op: Op) -> bool {
        let workload = &self.history.workload;
        match (op.action, op.answer) {
            (Action::Chain, Some((_, Value::Replies(_)))) => {
                self.steps_applied(moment, op).contains(&0)
            }
            (Action::Push | Action::Credit(_) | Action::Debit(_), Some((_, Value::Int(_)))) => {
                times_applied(op, moment.read(workload.key(op.id))) == 0
            }
            _ => false,
        }
    }

    /// No write that the moment needs may have come after the one whose value a register has.
    fn check_register(&mut self, moment: &Moment, key: &KeyOps, needed: &[bool]) {
        if self.history.workload.kind(key.key) != Kind::Register {
            return;
        }
        let writer = match moment.read(key.key) {
            [Value::Int(value)] => OpId::from_value(*value).and_then(|id| self.find(id)),
            _ => None,
        };
        let may_be_taken = |after: Op| {
            let mut takes =
                key.ops.iter().map(|&it| self.op(it)).filter(|it| it.action == Action::Take);
            takes.any(|take| take.sent <= moment.time + CLOCK_ERROR && !precedes(take, after))
        };
        let is_overlooked = |op: &Op| match (op.action, writer) {
            (Action::Set | Action::Swap | Action::Take, Some(writer)) => {
                precedes(self.op(writer), *op)
            }
            (Action::Set | Action::Swap, None) => !may_be_taken(*op),
            _ => false,
        };
        let needed_ops = key.ops.iter().filter(|&&it| needed[it as usize]).map(|&it| self.op(it));
        let has_run = |op: &Op| op.answer.is_some_and(|(_, value)| value != Value::OutOfMemory);
        if let Some(op) = needed_ops.filter(has_run).find(is_overlooked) {
            self.object_to(moment, op, "has a register from before a write that it needs");
        }
    }

    fn object_to(&mut self, moment: &Moment, op: Op, what: &str) {
        let summary = format!("the moment restored at {:.3} s {what}", moment.time.0 as f64 / 1e9);
        self.flag(Rule::ExactRestore, &summary, |checker| {
            let key = checker.key_of(op);
            let read = checker.history.workload.final_read(key);
            vec![checker.show(op.at), format!("restored: {read} -> {:?}", moment.read(key))]
        });
    }
}

fn precedes(earlier: Op, later: Op) -> bool {
    earlier.answer.is_some_and(|(replied, _)| replied < later.sent)
}

fn is_sum(balance: &[Value], writes: impl Iterator<Item = Action>) -> bool {
    let sum: i64 = writes.map(super::chains::amount).sum();
    balance == [Value::Int(sum)] || (balance.is_empty() && sum == 0)
}
