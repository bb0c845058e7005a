//! Works out which operations must have survived, and objects if any of them is known to be lost.

use hashbrown::HashMap;
use tidemark_dpr::Time;

use super::plain::Connection;
use super::sessions::Dialogue;
use super::{Checker, Fate, KeyOps, Op, OpIndex, Proof, Rule};
use crate::history::{Action, Key, Kind, OpId, SessionKind, Value, marks_in};

impl<'a> Checker<'a> {
    /// Leaves out, and objects to, any key that has no final read.
    pub(super) fn group_by_key(&mut self) -> Vec<KeyOps<'a>> {
        let history = self.history;
        let reads: HashMap<_, _> = history.final_reads.iter().map(|r| (r.key, &r.values)).collect();
        let ops = self.ops.iter().zip(0..).filter(|(op, _)| !history.workload.is_chain(op.id));
        let mut keyed: Vec<_> =
            ops.map(|(op, index)| (history.workload.key(op.id), index)).collect();
        keyed.sort_unstable();
        let mut groups = Vec::new();
        for group in keyed.chunk_by(|a, b| a.0 == b.0) {
            let (key, ops) = (group[0].0, group.iter().map(|&(_, op)| op).collect());
            match reads.get(&key) {
                Some(last) => groups.push(KeyOps { key, ops, last }),
                None => self.flag(Rule::Progress, "a key could not be read at the end", |_| {
                    vec![format!("shard {}: {}", key.shard, history.workload.final_read(key))]
                }),
            }
        }
        groups
    }

    pub(super) fn find_survivors(
        &mut self,
        endings: &[Dialogue],
        connections: &[Connection],
        keys: &[KeyOps],
    ) {
        let mut present = self.check_chains();
        present.extend(keys.iter().flat_map(|key| self.sort_out_writes(key)));
        // Commits go first, so that a loss is blamed on the strongest promise that it breaks.
        let mut work = Vec::new();
        for ending in endings {
            let mut from = 0;
            for &(committed, at) in &ending.commits {
                for &op in &ending.answered[from..committed as usize] {
                    self.survive(op, Proof::Committed(at), &mut work);
                }
                from = committed as usize;
            }
        }
        for &(op, at) in connections.iter().flat_map(|connection| &connection.committed) {
            self.survive(op, Proof::Committed(at), &mut work);
        }
        for (op, proof) in self.undisturbed_commands() {
            self.survive(op, proof, &mut work);
        }
        present.into_iter().for_each(|op| self.survive(op, Proof::InFinalRead, &mut work));
        while let Some(index) = work.pop() {
            let op = self.op(index);
            if let Some(previous) = op.previous {
                self.survive(previous, Proof::Precedes(index), &mut work);
            }
            if let Some(writer) = self.writer_named_by(op) {
                self.survive(writer, Proof::ObservedBy(index), &mut work);
            }
        }
        endings.iter().for_each(|ending| self.check_untold_loss(ending));
    }

    /// Returns the writes that the final read shows, and marks those that it shows to be gone.
    fn sort_out_writes(&mut self, key: &KeyOps) -> Vec<OpIndex> {
        let kind = self.history.workload.kind(key.key);
        let mut present = Vec::new();
        for &index in &key.ops {
            let op = self.op(index);
            let times = times_applied(op, key.last);
            if times > 1 {
                self.flag(Rule::ExactPrefix, "a write was applied more than once", |checker| {
                    vec![checker.show(op.at), checker.show_final_read(key.key)]
                });
            }
            let would_show = match op.action {
                Action::Debit(_) => matches!(op.answer, Some((_, Value::Int(_)))),
                action => action.is_write() && kind != Kind::Register,
            };
            if times > 0 {
                present.push(index);
            } else if would_show && op.fate == Fate::Open {
                self.ops[index as usize].fate = Fate::Absent;
            }
        }
        present
    }

    /// The write whose id is in this operation's reply.
    pub(super) fn writer_named_by(&self, op: Op) -> Option<OpIndex> {
        match (op.action, op.answer?) {
            (Action::Last | Action::Swap | Action::Take | Action::Get, (_, Value::Int(value))) => {
                self.find(OpId::from_value(value)?)
            }
            _ => None,
        }
    }

    fn survive(&mut self, index: OpIndex, proof: Proof, work: &mut Vec<OpIndex>) {
        let op = self.op(index);
        match op.fate {
            Fate::Survived(_) => {}
            Fate::Open => {
                self.ops[index as usize].fate = Fate::Survived(proof);
                self.report.tally.survived += 1;
                self.report.tally.survived_unanswered += u64::from(op.answer.is_none());
                work.push(index);
            }
            _ => self.object_to_loss(op, proof),
        }
    }

    /// `op` is lost, though by `proof` it survived.
    pub(super) fn object_to_loss(&mut self, op: Op, proof: Proof) {
        let (rule, summary) = match (op.fate, proof) {
            (_, Proof::Committed(at)) if self.kind_of(at) == SessionKind::Durable => {
                (Rule::AnswerIsFinal, "a write that the durable port answered is gone")
            }
            (_, Proof::Undisturbed(_)) => {
                (Rule::NoRollbackWithoutFault, "a write is gone, with no fault to excuse it")
            }
            (_, Proof::Committed(_)) => (Rule::CommittedIsForEver, "a committed write is gone"),
            (_, Proof::Precedes(_)) => (Rule::ExactPrefix, "a session's survivors have a gap"),
            (Fate::NotRun, _) => (Rule::NotExecuted, "an operation that got TRYAGAIN ran"),
            (_, Proof::ObservedBy(_)) => (Rule::NoOrphan, "a survivor observed a lost write"),
            (_, Proof::InFinalRead) => (Rule::ToldExactly, "a write that was told lost survived"),
        };
        self.flag(rule, summary, |checker| {
            let mut lines = vec![checker.show(op.at)];
            match op.fate {
                Fate::ToldLost(at) if at != op.at => lines.push(checker.show(at)),
                Fate::Absent => lines.push(checker.show_final_read(checker.key_of(op))),
                _ => {}
            }
            checker.explain(op, proof, &mut lines);
            lines
        });
    }

    pub(super) fn key_of(&self, op: Op) -> Key {
        let workload = &self.history.workload;
        if workload.is_chain(op.id) { workload.steps(op.id)[0].key } else { workload.key(op.id) }
    }

    /// Follows a proof back to the commit or final read on which it rests.
    fn explain(&self, mut op: Op, mut proof: Proof, lines: &mut Vec<String>) {
        loop {
            let (relation, next) = match proof {
                Proof::Committed(at) => return lines.push(format!("committed: {}", self.show(at))),
                Proof::Undisturbed(at) => {
                    return lines.push(format!("a later write committed: {}", self.show(at)));
                }
                Proof::InFinalRead => return lines.push(self.show_final_read(self.key_of(op))),
                Proof::Precedes(next) => ("followed by", next),
                Proof::ObservedBy(next) => ("observed by", next),
            };
            let was_in_session = matches!(proof, Proof::Precedes(_));
            op = self.op(next);
            let Fate::Survived(its_proof) = op.fate else { return };
            proof = its_proof;
            if !(was_in_session && matches!(proof, Proof::Precedes(_))) {
                lines.push(format!("{relation}: {}", self.show(op.at)));
            }
        }
    }

    /// A session that ended without being told still lost no more than the bound allows.
    fn check_untold_loss(&mut self, ending: &Dialogue) {
        let uncommitted = &ending.answered[ending.committed() as usize..];
        if let Some(first) = uncommitted.iter().position(|&op| self.op(op).fate == Fate::Absent) {
            self.check_loss(&uncommitted[first..], Time(u64::MAX));
        }
    }
}

/// How often a key's final value shows that `op` took effect.
pub(super) fn times_applied(op: Op, last: &[Value]) -> usize {
    match (op.action, last) {
        (Action::Push | Action::Set | Action::Swap, _) => {
            last.iter().filter(|&&value| value == Value::Int(op.id.value())).count()
        }
        (Action::Credit(_) | Action::Debit(_), &[Value::Int(balance)]) => {
            (marks_in(balance) / op.action.mark() % 4) as usize
        }
        _ => 0,
    }
}
