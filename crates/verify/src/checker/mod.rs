//! Checks a [`History`] against the promises of `docs/contract.md`, in three passes.
//!
//! 1. `sessions` replays each session's dialogue. That checks the numbers that it was given,
//!    and says which operations were reported committed, and which lost. `plain` does the same
//!    for each connection to the fast or the durable port.
//! 2. `survival` finds the least set that must have survived: what was committed or is in the
//!    final read, and all that those follow in their sessions or observed. None of it may be lost.
//! 3. `keys` searches for a linearization of that set on each key, ending in the final read.
//!
//! A chain is one operation of its session. `chains` holds its steps against the final read.
//! Last, `restores` checks any moments that were restored from the archive.
//!
//! An operation whose fate nothing shows is left out, so the checker raises no false alarm.

mod chains;
mod keys;
mod plain;
mod restores;
mod sessions;
mod survival;
#[cfg(test)]
mod tests;

use std::fmt;
use std::time::Duration;

use tidemark_dpr::{ShardId, Time};

use crate::history::{
    Action, Ask, Disconnection, Event, Fault, History, Key, OpId, SessionKind, Value,
};
use crate::queues::{self, QueueTally};

/// One broken promise tends to break thousands of operations. The rest are only counted.
const MAX_SHOWN_PER_RULE: usize = 3;
/// A process that was killed as an outage ended may take this long to close its connections.
const TIME_TO_DIE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    CommittedIsForEver,
    ExactPrefix,
    NoOrphan,
    ToldExactly,
    OneSecondAtMost,
    LinearizableKeys,
    AnswerIsFinal,
    WholeOrNotAtAll,
    /// The contract's section of that name.
    Messages,
    /// A moment from the archive is a committed cut, of the time that it claims.
    ExactRestore,
    /// An operation takes effect once in all, and a write's retry gives its original reply.
    ExactlyOnce,
    /// What got `TRYAGAIN` never runs.
    NotExecuted,
    NoRollbackWithoutFault,
    /// Away from faults every request is served, and at the end everything commits.
    Progress,
    /// A reply that the contract does not allow at that point.
    Protocol,
}

impl Rule {
    /// Whether a machine that stalls could break it by itself.
    fn is_of_timing(self) -> bool {
        matches!(self, Rule::Progress | Rule::NoRollbackWithoutFault)
    }
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub rule: Rule,
    pub summary: String,
    /// The few requests that show it, one a line.
    pub evidence: Vec<String>,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.rule, self.summary)?;
        self.evidence.iter().try_for_each(|line| write!(f, "\n    {line}"))
    }
}

/// How much a run put the promises to the test.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub operations: u64,
    pub survived: u64,
    /// Answered, and then lost.
    pub lost: u64,
    pub rollbacks_told: u64,
    /// Requests refused again between a `ROLLBACK` and its `ACK`.
    pub refusals: u64,
    pub not_run: u64,
    pub retries_answered: u64,
    /// Pairs of replies to one write that had to be equal.
    pub replies_compared: u64,
    /// Never answered, yet shown to have survived.
    pub survived_unanswered: u64,
    pub keys: u64,
    /// Results on the durable port.
    pub final_answers: u64,
    pub whole_chains: u64,
    /// Those that the cluster finished although no client was given their reply.
    pub whole_chains_unanswered: u64,
    /// Answered with a failed condition.
    pub refused_chains: u64,
    /// Moments from the archive, and the operations that they were shown to hold.
    pub restores: u64,
    pub restored: u64,
    pub queues: QueueTally,
    /// The most time between the first reply and the last send that one rollback cost a session.
    pub longest_loss_ms: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Report {
    pub violations: Vec<Violation>,
    pub violations_not_shown: u64,
    pub tally: Tally,
}

impl Report {
    pub fn is_clean(&self) -> bool {
        self.violations.is_empty()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Tally { operations, keys, survived, survived_unanswered, lost, not_run, .. } =
            self.tally;
        let Tally { rollbacks_told, refusals, retries_answered, replies_compared, .. } = self.tally;
        writeln!(
            f,
            "{operations} operations on {keys} keys: {survived} survived ({survived_unanswered} \
             unanswered), {lost} answered and lost, {not_run} not run\n\
             {rollbacks_told} rollbacks told (longest loss {} ms), {refusals} refusals before ACK, \
             {retries_answered} retries answered, {replies_compared} replayed replies compared",
            self.tally.longest_loss_ms
        )?;
        writeln!(f, "{} results on the durable port", self.tally.final_answers)?;
        let Tally { whole_chains, whole_chains_unanswered, refused_chains, .. } = self.tally;
        if whole_chains + refused_chains > 0 {
            writeln!(
                f,
                "{whole_chains} chains whole ({whole_chains_unanswered} unanswered), \
                 {refused_chains} refused by a condition"
            )?;
        }
        if let Tally { restores: restores @ 1.., restored, .. } = self.tally {
            writeln!(f, "{restores} moments restored, with {restored} operations in all")?;
        }
        write!(f, "{}", self.tally.queues)?;
        self.violations.iter().try_for_each(|violation| writeln!(f, "{violation}"))?;
        match self.violations.len() as u64 + self.violations_not_shown {
            0 => f.write_str("no violation"),
            // Every rule that was broken has a violation among those shown.
            count if self.violations.iter().all(|violation| violation.rule.is_of_timing()) => {
                write!(f, "{count} VIOLATIONS, all of timing")
            }
            count => write!(f, "{count} VIOLATIONS"),
        }
    }
}

/// Takes time near linear in the length of the history.
pub fn check(history: &History) -> Report {
    let mut checker = Checker {
        history,
        ops: Vec::new(),
        by_id: vec![Vec::new(); history.workload.shards() + 1],
        report: Report::default(),
    };
    let (mut endings, mut connections) = (Vec::new(), Vec::new());
    for (n, log) in (0..).zip(&history.sessions) {
        match log.kind.is_plain() {
            true => connections.push(checker.replay_plain(n)),
            false => endings.push(checker.replay(n)),
        }
    }
    let keys = checker.group_by_key();
    checker.find_survivors(&endings, &connections, &keys);
    keys.iter().for_each(|key| checker.check_key(key));
    history.restores.iter().for_each(|it| checker.check_restored(it, &keys));
    checker.check_every_shard_commits();
    history.disconnections.iter().for_each(|it| checker.check_disconnection(it));
    let (violations, queues) = queues::check(history);
    for Violation { rule, summary, evidence } in violations {
        checker.flag(rule, &summary, |_| evidence);
    }
    let tally = &mut checker.report.tally;
    tally.queues = queues;
    (tally.operations, tally.keys) = (checker.ops.len() as u64, keys.len() as u64);
    checker.report
}

/// An index into [`Checker::ops`]. Within a session, a later operation has a higher one.
type OpIndex = u32;

/// An event of the history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct At {
    session: u32,
    event: u32,
}

/// An operation, with all its attempts taken as one.
#[derive(Clone, Copy)]
struct Op {
    id: OpId,
    action: Action,
    /// The attempt that counts.
    at: At,
    sent: Time,
    answer: Option<(Time, Value)>,
    /// The operation of its session that it cannot survive without.
    previous: Option<OpIndex>,
    fate: Fate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    Open,
    Survived(Proof),
    NotRun,
    /// By this `ROLLBACK`, or by the `OOM` that it got with a token.
    ToldLost(At),
    /// A write that the final read would show, had it survived.
    Absent,
}

/// How an operation is known to have survived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Proof {
    Committed(At),
    /// No fault came between it and this report that a later write to its shard was committed.
    Undisturbed(At),
    InFinalRead,
    Precedes(OpIndex),
    ObservedBy(OpIndex),
}

/// The operations on one key, and its final value.
struct KeyOps<'a> {
    key: Key,
    ops: Vec<OpIndex>,
    last: &'a [Value],
}

struct Checker<'a> {
    history: &'a History,
    ops: Vec<Op>,
    /// By shard and serial. The last are chains.
    by_id: Vec<Vec<Option<OpIndex>>>,
    report: Report,
}

impl<'a> Checker<'a> {
    fn op(&self, index: OpIndex) -> Op {
        self.ops[index as usize]
    }

    fn find(&self, id: OpId) -> Option<OpIndex> {
        *self.by_id.get(id.shard.index())?.get(id.serial as usize)?
    }

    fn event(&self, at: At) -> &'a Event {
        &self.history.sessions[at.session as usize].events[at.event as usize]
    }

    fn kind_of(&self, at: At) -> SessionKind {
        self.history.sessions[at.session as usize].kind
    }

    /// Adds an operation that follows no other, and of which nothing is known yet.
    fn add_op(&mut self, id: OpId, at: At) -> OpIndex {
        let index = self.ops.len() as OpIndex;
        let serials = &mut self.by_id[id.shard.index()];
        serials.resize(serials.len().max(id.serial as usize + 1), None);
        assert!(serials[id.serial as usize].replace(index).is_none(), "{id:?} was begun twice");
        let (action, sent) = (self.history.workload.action(id), self.event(at).sent);
        self.ops.push(Op { id, action, at, sent, answer: None, previous: None, fate: Fate::Open });
        index
    }

    /// The faults that could have had an effect between two times.
    fn faults_between(&self, from: Time, to: Time) -> impl Iterator<Item = &'a Fault> + use<'a> {
        let History { faults, recovery, .. } = self.history;
        faults.iter().filter(move |fault| fault.began <= to && from <= fault.ended + *recovery)
    }

    fn may_roll_back(&self, from: Time, to: Time) -> bool {
        self.faults_between(from, to).any(|fault| fault.may_roll_back)
    }

    /// A stock client may send a command again only after its connection really broke.
    fn check_disconnection(&mut self, disconnection: &Disconnection) {
        let &Disconnection { ref what, last_heard, ended, resent, cluster_port } = disconnection;
        let explains = |&(from, to): &(Time, Time)| from <= ended && last_heard <= to + TIME_TO_DIE;
        let History { faults, outages, ports_hit, .. } = self.history;
        let is_excused = match cluster_port {
            Some(port) => ports_hit.iter().any(|&(hit, index)| {
                hit == port && explains(&(faults[index].began, faults[index].ended))
            }),
            None => outages.iter().any(explains),
        };
        if is_excused {
            return;
        }
        let (rule, summary) = match resent {
            0 => (Rule::Progress, "a connection was lost, with no outage to excuse it"),
            _ => (Rule::ExactlyOnce, "a client sent commands again, with no outage to excuse it"),
        };
        let [last_heard, ended] = [last_heard, ended].map(|time| time.0 as f64 / 1e9);
        let line = format!("{last_heard:.6}..{ended:.6} s  {what}; {resent} sent again");
        self.flag(rule, summary, |_| vec![line]);
    }

    fn check_every_shard_commits(&mut self) {
        let calm = self.history.faults.iter().map(|fault| fault.ended).max().unwrap_or_default();
        let mut has_committed = vec![false; self.by_id.len()];
        for op in self.ops.iter().filter(|op| op.sent >= calm) {
            has_committed[op.id.shard.index()] |=
                matches!(op.fate, Fate::Survived(Proof::Committed(_)));
        }
        for shard in
            ShardId::all(self.history.workload.shards()).filter(|id| !has_committed[id.index()])
        {
            let summary = format!("shard {shard} committed nothing sent after the faults ended");
            self.flag(Rule::Progress, &summary, |_| Vec::new());
        }
    }

    fn flag(&mut self, rule: Rule, summary: &str, evidence: impl FnOnce(&Self) -> Vec<String>) {
        let shown = self.report.violations.iter().filter(|shown| shown.rule == rule).count();
        if shown < MAX_SHOWN_PER_RULE {
            let violation = Violation { rule, summary: summary.into(), evidence: evidence(self) };
            self.report.violations.push(violation);
        } else {
            self.report.violations_not_shown += 1;
        }
    }

    fn flag_events(&mut self, rule: Rule, summary: &str, events: &[At]) {
        self.flag(rule, summary, |checker| events.iter().map(|&at| checker.show(at)).collect());
    }

    fn show(&self, at: At) -> String {
        let Event { sent, replied, ask, outcome } = self.event(at);
        let command = |id| self.history.workload.command(id);
        let ask = match *ask {
            Ask::Do(id) => command(id).to_string(),
            Ask::Retry(id) => format!("RETRY {}", command(id)),
            Ask::Stray(id) => format!("(stray attempt) {}", command(id)),
            Ask::Info => "INFO".into(),
            Ask::Ack(worldline) => format!("ACK {worldline}"),
        };
        let kind = self.kind_of(at);
        let [sent, replied] = [sent, replied].map(|time| time.0 as f64 / 1e9);
        let At { session, event } = at;
        format!("{sent:.6}..{replied:.6} s  {kind:?} {session} #{event}: {ask} -> {outcome}")
    }

    fn show_final_read(&self, key: Key) -> String {
        let read = self.history.final_reads.iter().find(|read| read.key == key);
        let values: Vec<_> = read.iter().flat_map(|r| &r.values).map(Value::to_string).collect();
        format!("final read: {} -> [{}]", self.history.workload.final_read(key), values.join(" "))
    }
}
