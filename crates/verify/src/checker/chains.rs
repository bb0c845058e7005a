//! Promise 8: in the final read, every step of a chain stands exactly once, or none does.
//!
//! A chain's reply is committed, so it must agree with that read. Each balance in it names the chains
//! that had got as far as that wallet, which shows the order in which steps were seen.
//!
//! A `CHAIN ONCE` and its repeat count as one chain, and must have one answer.

use hashbrown::HashMap;
use tidemark_dpr::Time;

use super::{Checker, Fate, Op, OpIndex, Rule};
use crate::history::{Action, ChainStep, Key, Naming, Value, marks_in};

struct Chain {
    index: OpIndex,
    /// The first attempt to be answered, with the time of the first to be sent.
    op: Op,
    steps: Vec<ChainStep>,
    /// One for each step, if it was answered with those.
    replies: Vec<Value>,
    is_whole: bool,
}

impl Chain {
    fn is_in_conflict(&self) -> bool {
        matches!(self.op.answer, Some((_, Value::Conflict)))
    }

    fn has_outcome(&self) -> bool {
        self.is_whole || (self.op.answer.is_some() && !self.is_in_conflict())
    }

    fn action_on(&self, key: Key) -> Option<Action> {
        self.steps.iter().find(|step| step.key == key).map(|step| step.action)
    }

    /// The wallets that it changed, in order, with the balances that it left.
    fn balances(&self) -> impl Iterator<Item = (Key, i64)> + Clone {
        self.steps.iter().zip(&self.replies).filter_map(|(step, reply)| match *reply {
            Value::Int(balance) if step.action.mark() != 0 => Some((step.key, balance)),
            _ => None,
        })
    }

    /// Whether a balance of this wallet has one of its steps in it.
    fn is_in(&self, key: Key, balance: i64) -> bool {
        self.action_on(key).is_some_and(|action| marks_in(balance) & action.mark() != 0)
    }
}

pub(super) fn amount(action: Action) -> i64 {
    match action {
        Action::Credit(amount) => amount,
        Action::Debit(amount) => -amount,
        _ => 0,
    }
}

type FinalReads<'a> = HashMap<Key, &'a [Value]>;

impl Checker<'_> {
    /// Returns the chains that the final read shows, and marks those that it shows to be gone.
    pub(super) fn check_chains(&mut self) -> Vec<OpIndex> {
        let (history, mut present) = (self.history, Vec::new());
        let indices: Vec<_> =
            self.by_id[history.workload.shards()].iter().flatten().copied().collect();
        if indices.is_empty() {
            return present;
        }
        let reads: FinalReads =
            history.final_reads.iter().map(|it| (it.key, &it.values[..])).collect();
        let group_of = |index: &OpIndex| history.workload.group_of(self.op(*index).id);
        let groups: Vec<_> = indices.chunk_by(|a, b| group_of(a) == group_of(b)).collect();
        for group in groups {
            let original = |index: &OpIndex| history.workload.original(self.op(*index).id);
            let attempts: Vec<_> = group.chunk_by(|a, b| original(a) == original(b)).collect();
            let chains: Vec<_> = attempts
                .iter()
                .filter_map(|it| self.read_chain(it, &reads, &mut present))
                .collect();
            self.check_totals(&chains, &reads);
            for chain in &chains {
                self.check_reply(chain, &chains, &reads);
                present.extend(self.check_name(chain, &chains));
            }
        }
        present
    }

    /// Stands for all the attempts at one chain.
    fn merge_attempts(&mut self, attempts: &[OpIndex]) -> (OpIndex, Op) {
        let replied = |&index: &OpIndex| self.op(index).answer.map_or(Time(u64::MAX), |it| it.0);
        let first = attempts.iter().copied().min_by_key(replied).expect("there is one");
        let mut op = Op { id: self.history.workload.original(self.op(first).id), ..self.op(first) };
        for &index in attempts {
            let other = self.op(index);
            op.sent = op.sent.min(other.sent);
            if other.answer.zip(op.answer).is_some_and(|(a, b)| a.1 != b.1) {
                self.flag_events(
                    Rule::ExactlyOnce,
                    "one name gave two outcomes",
                    &[op.at, other.at],
                );
            }
        }
        (first, op)
    }

    /// Returns the chain whose outcome a `CONFLICT` has shown.
    fn check_name(&mut self, chain: &Chain, group: &[Chain]) -> Option<OpIndex> {
        let is_contested = self.history.workload.naming(chain.op.id) == Naming::Contested;
        let rival =
            group.iter().find(|it| is_contested && it.op.id.serial == chain.op.id.serial ^ 1);
        if chain.has_outcome() && rival.is_some_and(Chain::has_outcome) {
            self.object(chain, rival, "two chains with one name have outcomes");
        } else if chain.is_in_conflict() {
            match rival.filter(|it| !it.is_in_conflict()) {
                Some(rival) if !chain.is_whole => return Some(rival.index),
                _ => self.object(chain, rival, "a chain got CONFLICT, and no other has its name"),
            }
        }
        None
    }

    fn read_chain(
        &mut self,
        attempts: &[OpIndex],
        reads: &FinalReads,
        present: &mut Vec<OpIndex>,
    ) -> Option<Chain> {
        let ((index, op), workload) = (self.merge_attempts(attempts), &self.history.workload);
        let (steps, mut times) = (workload.steps(op.id), Vec::new());
        for &ChainStep { key, action } in steps.iter().filter(|step| step.action != Action::Set) {
            let Some(last) = reads.get(&key) else {
                self.flag_events(
                    Rule::Progress,
                    "a chain's key could not be read at the end",
                    &[op.at],
                );
                return None;
            };
            times.push(super::survival::times_applied(Op { action, ..op }, last));
        }
        let replies = match op.answer {
            Some((_, Value::Replies(digest))) => workload.replies(digest),
            _ => Vec::new(),
        };
        let chain = Chain { index, op, steps, replies, is_whole: times.iter().all(|&it| it == 1) };
        let is_refused = matches!(op.answer, Some((_, Value::Insufficient)));
        if times.iter().any(|&it| it > 1) {
            self.object(&chain, None, "a step or a pay-back of a chain ran more than once");
        } else if !chain.is_whole && times.contains(&1) {
            self.object(&chain, None, "a chain stands in part");
        } else if chain.is_whole && chain.steps.iter().any(|step| step.action == Action::Set) {
            self.object(&chain, None, "a chain ran although one of its commands must fail");
        } else if chain.is_whole && is_refused {
            self.object(&chain, None, "a chain ran although its reply was a failed condition");
        } else if !chain.is_whole && !chain.replies.is_empty() && op.fate == Fate::Open {
            self.ops[index as usize].fate = Fate::Absent;
        }
        // If several may have run it, nothing shows which one did.
        let may_have_run =
            |it: &&OpIndex| !matches!(self.op(**it).fate, Fate::NotRun | Fate::ToldLost(_));
        let mut suspects = attempts.iter().filter(may_have_run);
        if let (true, first, None) = (chain.is_whole, suspects.next(), suspects.next()) {
            present.push(*first.unwrap_or(&index));
        }
        let tally = &mut self.report.tally;
        tally.whole_chains += u64::from(chain.is_whole);
        tally.refused_chains += u64::from(is_refused);
        tally.whole_chains_unanswered += u64::from(chain.is_whole && op.answer.is_none());
        Some(chain)
    }

    /// No coin is made or lost.
    fn check_totals(&mut self, chains: &[Chain], reads: &FinalReads) {
        let total = |key| {
            let whole = chains.iter().filter(|chain| chain.is_whole);
            whole.filter_map(|chain| chain.action_on(key)).map(amount).sum()
        };
        let is_wrong = |step: &ChainStep| match reads[&step.key] {
            _ if step.action.mark() == 0 => false,
            [] => total(step.key) != 0,
            last => last != [Value::Int(total(step.key))],
        };
        if let Some(chain) = chains.iter().find(|chain| chain.steps.iter().any(is_wrong)) {
            self.object(chain, None, "a wallet is not the sum of the chains that are whole");
        }
    }

    fn check_reply(&mut self, chain: &Chain, group: &[Chain], reads: &FinalReads) {
        let is_true = |(step, &reply): (&ChainStep, &Value)| match (step.action, reply) {
            (Action::Push, Value::Int(length)) => {
                reads[&step.key].get((length as usize).wrapping_sub(1))
                    == Some(&Value::Int(chain.op.id.value()))
            }
            (_, Value::Int(balance)) => {
                let seen = group.iter().filter(|other| other.is_in(step.key, balance));
                let sum: i64 = seen.filter_map(|other| other.action_on(step.key)).map(amount).sum();
                balance == sum && balance >= 0 && chain.is_in(step.key, balance)
            }
            _ => false,
        };
        if chain.replies.is_empty() || !chain.is_whole {
            return;
        }
        if chain.replies.len() != chain.steps.len()
            || !chain.steps.iter().zip(&chain.replies).all(is_true)
        {
            return self.object(chain, None, "a chain's reply is not that of the steps that stand");
        }
        for other in group.iter().filter(|other| other.index != chain.index) {
            if let Some(summary) = misorder(chain, other) {
                self.object(chain, Some(other), summary);
            }
        }
    }

    fn object(&mut self, chain: &Chain, other: Option<&Chain>, summary: &str) {
        self.flag(Rule::WholeOrNotAtAll, summary, |checker| {
            let show = |it: &Chain| format!("{} {:?}", checker.show(it.op.at), it.replies);
            let reads = chain.steps.iter().map(|step| checker.show_final_read(step.key));
            [chain].into_iter().chain(other).map(show).chain(reads).collect()
        });
    }
}

/// What is wrong with the steps of `other` that a whole chain's reply shows, if anything is.
fn misorder(chain: &Chain, other: &Chain) -> Option<&'static str> {
    let was_over = other.op.answer.is_some_and(|(replied, _)| replied < chain.op.sent);
    let mut has_seen_credit = false;
    for (key, balance) in chain.balances() {
        let Some(action) = other.action_on(key) else { continue };
        let (is_seen, is_credit) = (other.is_in(key, balance), matches!(action, Action::Credit(_)));
        let theirs = other.balances().find(|&(their_key, _)| their_key == key);
        if is_seen && is_credit && !other.is_whole {
            return Some("a chain saw a credit that is gone");
        } else if has_seen_credit && !is_credit && !is_seen {
            return Some("a chain saw a credit before its debit");
        } else if was_over && is_seen != other.is_whole {
            return Some("a chain did not see the outcome of one that had been answered");
        } else if theirs.is_some_and(|(_, theirs)| chain.is_in(key, theirs) == is_seen) {
            return Some("two chains' steps on one wallet are in no order");
        }
        has_seen_credit |= is_seen && is_credit;
    }
    None
}
