//! Searches for an order of one key's surviving operations that respects real time and each
//! session's order, gives every reply that was seen, and ends in the final read.
//!
//! It is Wing and Gong's search, remembering dead ends as Lowe does. A key has at most 32
//! operations, so a set of them is one word, and their replies leave few choices.
//!
//! An expiry is a write that nobody sent. It is put just before the first reply that shows it, so a
//! key that has been seen gone can never be seen again, whatever the clocks do.
//!
//! No reply names the deletion that it saw. So one whose fate is open may be put in or left out.

use std::time::Duration;

use hashbrown::HashSet;
use tidemark_dpr::Time;

use super::survival::times_applied;
use super::{Checker, Fate, KeyOps, Op, OpIndex, Proof, Rule};
use crate::history::{Action, History, Kind, Value, marks_in};

impl Checker<'_> {
    pub(super) fn check_key(&mut self, key: &KeyOps) {
        if !self.check_observations(key) {
            return;
        }
        let matters = |op: &Op| op.action.is_write() || op.answer.is_some();
        let candidate = |&index: &OpIndex| match self.op(index) {
            op @ Op { fate: Fate::Survived(_), .. } => Some(op).filter(matters),
            op @ Op { fate: Fate::Open, action: Action::Take, .. } => Some(op),
            _ => None,
        };
        let ops = key.ops.iter().filter_map(candidate).collect();
        let history = self.history;
        let mut search = Search::new(ops, history, key);
        search.lifetime = history.workload.ttl(key.key).map(|ttl| Lifetime {
            shortest: ttl.saturating_sub(history.clock_error),
            longest: ttl.saturating_add(history.clock_error),
            read_between: history.read_between,
        });
        if search.extend(0, 0, None) {
            return;
        }
        let (done, newest) = search.furthest;
        let summary = format!(
            "no order fits past {} of the key's {} surviving operations",
            done.count_ones(),
            search.ops.len()
        );
        self.flag(Rule::LinearizableKeys, &summary, |checker| {
            let show = |label, n: usize| format!("{label}: {}", checker.show(search.ops[n].at));
            let newest = newest.map(|n| show("the last write that fits", n));
            let stuck = search.ready(done).take(3).map(|n| show("cannot come next", n));
            let rest = (0..search.ops.len()).filter(|&n| done >> n & 1 == 0);
            let fits = rest.filter(|&n| search.before[n] & !done != 0);
            let fits = fits.filter(|&n| search.apply(n, search.furthest_state).is_some());
            let late = fits.take(1).map(|n| show("would fit, but must come later", n));
            newest
                .into_iter()
                .chain(stuck)
                .chain(late)
                .chain([checker.show_final_read(key.key)])
                .collect()
        });
    }

    /// Objects to replies that show a write which never ran, or that a survivor outlived.
    fn check_observations(&mut self, key: &KeyOps) -> bool {
        let is_lost = |&index: &OpIndex| !matches!(self.op(index).fate, Fate::Survived(_));
        let lost: Vec<_> = key.ops.iter().copied().filter(is_lost).collect();
        let mut is_sound = true;
        for &lost in &lost {
            let writer = self.op(lost);
            for &index in &key.ops {
                let op = self.op(index);
                let is_observed = self.writer_named_by(op) == Some(lost)
                    || marks_seen_by(op).is_some_and(|marks| marks & writer.action.mark() != 0);
                let has_survived = matches!(op.fate, Fate::Survived(_));
                if is_observed && (has_survived || self.has_never_run(writer)) {
                    self.object_to_loss(writer, Proof::ObservedBy(index));
                    is_sound = false;
                }
            }
        }
        is_sound
    }

    /// A plain command may get `TRYAGAIN` after a rollback took an attempt that others had seen.
    fn has_never_run(&self, op: Op) -> bool {
        let was_undone = || self.may_roll_back(op.sent, self.event(op.at).replied);
        op.fate == Fate::NotRun && !(self.kind_of(op.at).is_plain() && was_undone())
    }
}

fn marks_seen_by(op: Op) -> Option<i64> {
    match (op.action, op.answer?.1) {
        (Action::Credit(_) | Action::Debit(_) | Action::Balance, Value::Int(balance)) => {
            Some(marks_in(balance))
        }
        (Action::Balance, Value::Nil) => Some(0),
        _ => None,
    }
}

/// A list's length, a wallet's balance, or a register's value. A missing key is zero.
type State = i64;

/// How long after a write its key may go, and must have gone.
#[derive(Clone, Copy)]
struct Lifetime {
    shortest: Duration,
    longest: Duration,
    read_between: (Time, Time),
}

struct Search<'a> {
    /// In the order of their indices, which is each session's own.
    ops: Vec<Op>,
    /// For each operation, the set that must come before it.
    before: Vec<u32>,
    /// The set that may be left out.
    optional: u32,
    kind: Kind,
    last: &'a [Value],
    lifetime: Option<Lifetime>,
    dead_ends: HashSet<(u32, State)>,
    /// The largest set that could be ordered, and its last write.
    furthest: (u32, Option<usize>),
    furthest_state: State,
}

impl<'a> Search<'a> {
    fn new(ops: Vec<Op>, history: &History, key: &KeyOps<'a>) -> Self {
        let (kind, last) = (history.workload.kind(key.key), key.last);
        // A plain command that got `INDOUBT` keeps no order.
        let keeps_order = |op: &Op| {
            op.answer.is_some() || !history.sessions[op.at.session as usize].kind.is_plain()
        };
        let must_precede = |a: usize, b: usize| {
            let (earlier, later) = (&ops[a], &ops[b]);
            let mark = later.action.mark();
            earlier.answer.is_some_and(|(replied, _)| replied < later.sent)
                || (earlier.at.session == later.at.session && a < b && keeps_order(earlier))
                // Only a short cut, for an unanswered write that would otherwise fit anywhere.
                || (later.answer.is_none()
                    && times_applied(*later, last) > 0
                    && marks_seen_by(*earlier).is_some_and(|marks| marks & mark == 0))
        };
        let all = 0..ops.len();
        let before = |b| all.clone().fold(0, |set, a| set | u32::from(must_precede(a, b)) << a);
        let optional =
            all.clone().fold(0, |set, n| set | u32::from(ops[n].fate == Fate::Open) << n);
        let before = all.clone().map(|n| before(n) & !optional).collect();
        let dead_ends = HashSet::new();
        let (lifetime, furthest) = (None, (0, None));
        Search {
            ops,
            before,
            optional,
            kind,
            last,
            lifetime,
            dead_ends,
            furthest,
            furthest_state: 0,
        }
    }

    fn ready(&self, done: u32) -> impl Iterator<Item = usize> + '_ {
        (0..self.ops.len()).filter(move |&n| done >> n & 1 == 0 && self.before[n] & !done == 0)
    }

    /// The reply that an operation must give. One that may have been lost need give none.
    fn seen_by(&self, n: usize) -> Option<Value> {
        self.ops[n].answer.filter(|_| self.optional >> n & 1 == 0).map(|(_, seen)| seen)
    }

    /// Whether the operations not `done` can be ordered from `state`.
    fn extend(&mut self, mut done: u32, state: State, newest: Option<usize>) -> bool {
        // What fits and changes nothing can never be better placed later, unless it is a deletion
        // that may have found something.
        loop {
            let is_idle = |&n: &usize| {
                let may_delete =
                    self.ops[n].action == Action::Take && self.seen_by(n) != Some(Value::Nil);
                !may_delete && self.apply(n, state) == Some(state)
            };
            let Some(n) = self.ready(done).find(is_idle) else { break };
            done |= 1 << n;
        }
        if done.count_ones() >= self.furthest.0.count_ones() {
            (self.furthest, self.furthest_state) = ((done, newest), state);
        }
        if (done | self.optional).count_ones() as usize == self.ops.len() && self.is_final(state) {
            return true;
        }
        if self.dead_ends.contains(&(done, state)) {
            return false;
        }
        let choices = self.ready(done).filter(|&n| !self.overwrites_too_soon(n, done, state));
        let mut choices = choices.fold(0u32, |set, n| set | 1 << n);
        while choices != 0 {
            let n = choices.trailing_zeros() as usize;
            choices &= choices - 1;
            if self.apply(n, state).is_some_and(|next| self.extend(done | 1 << n, next, Some(n))) {
                return true;
            }
        }
        self.dead_ends.insert((done, state));
        false
    }

    /// A register's value never comes back, so all that saw it must come before whatever replaces
    /// it. Without this short cut, a key whose writes were all in flight at once takes too long.
    fn overwrites_too_soon(&self, n: usize, done: u32, state: State) -> bool {
        let mut others = (0..self.ops.len()).filter(|&other| other != n && done >> other & 1 == 0);
        self.kind == Kind::Register
            && others.any(|other| self.seen_by(other) == Some(Value::Int(state)))
    }

    /// The state as a reader found it, who asked and was answered at these times. It has expired
    /// if it must have, or if it may have and the reader saw nothing.
    fn aged(&self, state: State, (sent, replied): (Time, Time), saw_nothing: bool) -> State {
        let Some(lifetime) = self.lifetime else { return state };
        let Some(write) = self.ops.iter().find(|op| op.id.value() == state) else { return state };
        let may_be_gone = replied >= write.sent + lifetime.shortest;
        let must_be_gone = write.answer.is_some_and(|(at, _)| sent > at + lifetime.longest);
        if must_be_gone || (may_be_gone && saw_nothing) { 0 } else { state }
    }

    fn is_final(&self, state: State) -> bool {
        let aged = |it: Lifetime| self.aged(state, it.read_between, self.last.is_empty());
        let state = self.lifetime.map_or(state, aged);
        match (self.kind, self.last) {
            (Kind::List, list) => list.len() as State == state,
            (_, []) => state == 0,
            (_, last) => last == [Value::Int(state)],
        }
    }

    /// The state after operation `n`, if from `state` it would have done what it did.
    fn apply(&self, n: usize, state: State) -> Option<State> {
        let op = self.ops[n];
        let aged = |(replied, seen)| self.aged(state, (op.sent, replied), seen == Value::Nil);
        let state = op.answer.map_or(state, aged);
        let current = if state == 0 { Value::Nil } else { Value::Int(state) };
        let element = |at: State| self.last.get(usize::try_from(at).ok()?).copied();
        let (next, reply) = match op.action {
            Action::Push if element(state) != Some(Value::Int(op.id.value())) => return None,
            Action::Push => (state + 1, Value::Int(state + 1)),
            Action::Length => (state, Value::Int(state)),
            Action::Last => (state, element(state - 1).unwrap_or(Value::Nil)),
            Action::Credit(amount) => (state + amount, Value::Int(state + amount)),
            // The final read says whether a debit succeeded, even if its reply was never seen.
            Action::Debit(amount) if (amount <= state) != (times_applied(op, self.last) > 0) => {
                return None;
            }
            Action::Debit(amount) if amount > state => (state, Value::Insufficient),
            Action::Debit(amount) => (state - amount, Value::Int(state - amount)),
            Action::Balance | Action::Get => (state, current),
            Action::Set => (op.id.value(), Value::Ok),
            Action::Swap => (op.id.value(), current),
            Action::Take => (0, current),
            Action::Chain => unreachable!("chains have keys of their own"),
        };
        self.seen_by(n).is_none_or(|seen| seen == reply).then_some(next)
    }
}
