//! Hand-made histories. Each rule has one that breaks it, beside a near twin that does not.

use std::mem::discriminant;
use std::time::Duration;

use tidemark_dpr::{Rollback, ShardId, Time, WorldLine};

use super::{Rule, check};
use crate::history::Action::*;
use crate::history::SessionKind::{Connection, Native, Token};
use crate::history::Value::{Insufficient, Int, Nil};
use crate::history::*;

mod restores;
mod stock;

const ANY_CREDIT: Action = Credit(0);
const ANY_DEBIT: Action = Debit(0);

/// Requests follow one another a millisecond apart, in the shadow of one fault.
struct Story {
    history: History,
    unused: Vec<OpId>,
    now: Time,
}

impl Story {
    fn new(sessions: &[SessionKind]) -> Story {
        let mut history = History::new(Workload::new(1, 1), Duration::from_secs(1));
        history.sessions = sessions.iter().map(|&kind| SessionLog::new(kind)).collect();
        let (began, ended) = (Time(0), Time(0));
        history.faults.push(Fault { what: "a crash".into(), began, ended, may_roll_back: true });
        let unused = (0..2000).map(|_| history.workload.draw(ShardId(0))).collect();
        Story { history, unused, now: Time(0) }
    }

    /// Operations with these actions, on one fresh key.
    fn on_one_key<const N: usize>(&mut self, actions: [Action; N]) -> [OpId; N] {
        let workload = &self.history.workload;
        let pick = |key: Key| {
            let mut ops: Vec<_> =
                self.unused.iter().filter(|&&op| workload.key(op) == key).collect();
            let picked = actions.iter().map(|action| {
                let is_like =
                    |op: &&OpId| discriminant(&workload.action(**op)) == discriminant(action);
                Some(*ops.remove(ops.iter().position(is_like)?))
            });
            picked.collect::<Option<Vec<_>>>()
        };
        let ops = workload.keys().into_iter().find_map(pick).unwrap();
        self.unused.retain(|&op| workload.key(op) != workload.key(ops[0]));
        ops.try_into().unwrap()
    }

    fn amount(&self, op: OpId) -> i64 {
        let (Credit(amount) | Debit(amount)) = self.history.workload.action(op) else { panic!() };
        amount
    }

    fn say(&mut self, session: usize, ask: Ask, outcome: Outcome) {
        let sent = self.now + Duration::from_micros(500);
        self.now = sent + Duration::from_micros(500);
        self.history.sessions[session].record(sent, self.now, ask, outcome);
    }

    fn run(&mut self, session: usize, op: OpId, value: Value) {
        self.say(session, Ask::Do(op), Outcome::Value(value));
    }

    fn commit(&mut self, session: usize, committed: u64) {
        self.say(session, Ask::Info, Outcome::Progress { committed, issued: None });
    }

    fn roll_back(&mut self, session: usize, kept: u64, issued: u64) {
        self.say(session, Ask::Info, rollback(kept, issued));
    }

    fn sleep(&mut self, ms: u64) {
        self.now = self.now + Duration::from_millis(ms);
    }

    fn ends_with(&mut self, key_of: OpId, values: &[i64]) {
        let (key, values) = (self.history.workload.key(key_of), values.iter().map(|&n| Int(n)));
        self.history.final_reads.push(FinalRead { key, values: values.collect() });
    }

    /// Adds a session that shows the shard committing, and checks.
    fn verdict(mut self) -> Option<Rule> {
        let [probe] = self.on_one_key([Length]);
        self.history.sessions.push(SessionLog::new(Native));
        self.run(self.history.sessions.len() - 1, probe, Int(0));
        self.commit(self.history.sessions.len() - 1, 1);
        self.ends_with(probe, &[]);
        check(&self.history).violations.first().map(|violation| violation.rule)
    }
}

fn rollback(kept: u64, issued: u64) -> Outcome {
    Outcome::Rollback(Rollback { worldline: WorldLine(2), kept, issued })
}

/// `story(false)` must be clean, and `story(true)` must break `rule`.
#[track_caller]
fn guards(rule: Rule, sessions: &[SessionKind], story: impl Fn(&mut Story, bool)) {
    for (is_broken, expected) in [(false, None), (true, Some(rule))] {
        let mut told = Story::new(sessions);
        story(&mut told, is_broken);
        assert_eq!(told.verdict(), expected);
    }
}

#[test]
fn a_committed_write_is_in_the_final_read() {
    guards(Rule::CommittedIsForEver, &[Token], |s, broken| {
        let [push] = s.on_one_key([Push]);
        s.run(0, push, Int(1));
        s.commit(0, 1);
        s.ends_with(push, &[push.value()][..usize::from(!broken)]);
    });
}

#[test]
fn the_answer_to_a_retry_is_a_commit() {
    guards(Rule::CommittedIsForEver, &[Token], |s, broken| {
        let [push] = s.on_one_key([Push]);
        s.say(0, Ask::Do(push), Outcome::Unknown);
        s.say(0, Ask::Retry(push), Outcome::Value(Int(1)));
        s.ends_with(push, &[push.value()][..usize::from(!broken)]);
    });
}

/// Long after the fault, a write is doubted, and its retry is answered.
fn doubt_late(s: &mut Story) {
    let [push] = s.on_one_key([Push]);
    s.sleep(10_000);
    s.say(0, Ask::Do(push), Outcome::Unknown);
    s.say(0, Ask::Retry(push), Outcome::Value(Int(1)));
    s.ends_with(push, &[push.value()]);
}

#[test]
fn only_a_token_from_before_a_rollback_is_doubted_for_it() {
    guards(Rule::Progress, &[Token], |s, broken| {
        doubt_late(s);
        if broken {
            doubt_late(s);
        }
    });
    guards(Rule::Progress, &[Token], |s, broken| {
        s.sleep(10_000);
        if broken {
            s.history.sessions[0].began = s.now;
        }
        doubt_late(s);
    });
}

#[test]
fn a_shard_that_drops_tombstones_doubts_a_session_only_once() {
    guards(Rule::Progress, &[Token], |s, broken| {
        s.sleep(10_000);
        (s.history.may_forget, s.history.sessions[0].began) = (true, s.now);
        doubt_late(s);
        if broken {
            doubt_late(s);
        }
    });
}

#[test]
fn a_tokens_write_that_got_oom_does_not_survive() {
    guards(Rule::ToldExactly, &[Token], |s, broken| {
        let [push] = s.on_one_key([Push]);
        s.run(0, push, Value::OutOfMemory);
        s.commit(0, 1);
        s.ends_with(push, &[push.value()][..usize::from(broken)]);
    });
}

#[test]
fn a_sessions_write_that_was_refused_is_not_seen_even_before_a_rollback() {
    guards(Rule::NotExecuted, &[Native, SessionKind::Fast], |s, broken| {
        let [push, last] = s.on_one_key([Push, Last]);
        s.say(0, Ask::Do(push), if broken { Outcome::NotRun } else { Outcome::Unknown });
        s.history.sessions[0].is_over = true;
        s.now = Time(0);
        s.run(1, last, Int(push.value()));
        s.ends_with(push, &[]);
    });
}

#[test]
fn a_session_that_was_never_told_still_keeps_a_prefix() {
    guards(Rule::ExactPrefix, &[Connection], |s, broken| {
        let ([first], [second]) = (s.on_one_key([Push]), s.on_one_key([Push]));
        s.run(0, first, Int(1));
        s.say(0, Ask::Do(second), Outcome::Unknown);
        s.history.sessions[0].is_over = true;
        s.ends_with(first, &[]);
        s.ends_with(second, &[second.value()][..usize::from(broken)]);
    });
}

#[test]
fn nothing_pipelined_behind_an_unexecuted_command_runs() {
    guards(Rule::ExactPrefix, &[Connection], |s, broken| {
        let ([debit], [credit]) = (s.on_one_key([ANY_DEBIT]), s.on_one_key([ANY_CREDIT]));
        s.say(0, Ask::Do(debit), Outcome::NotRun);
        s.say(0, Ask::Do(credit), Outcome::Unknown);
        s.history.sessions[0].is_over = true;
        s.ends_with(debit, &[]);
        s.ends_with(credit, &[s.amount(credit)][..usize::from(broken)]);
    });
}

#[test]
fn a_halted_session_is_served_nothing_but_info() {
    for failure in [Outcome::NotRun, Outcome::Unknown] {
        guards(Rule::ExactPrefix, &[Connection], |s, broken| {
            let [debit] = s.on_one_key([ANY_DEBIT]);
            s.say(0, Ask::Do(debit), failure.clone());
            s.say(0, Ask::Info, Outcome::Progress { committed: 0, issued: Some(0) });
            if broken {
                s.commit(0, 0)
            } else {
                s.say(0, Ask::Info, Outcome::Halted)
            }
            s.history.sessions[0].is_over = true;
            s.ends_with(debit, &[]);
        });
    }
}

#[test]
fn what_got_halted_never_runs() {
    guards(Rule::NotExecuted, &[Connection], |s, broken| {
        let ([debit], [credit]) = (s.on_one_key([ANY_DEBIT]), s.on_one_key([ANY_CREDIT]));
        s.say(0, Ask::Do(debit), Outcome::Unknown);
        s.say(0, Ask::Do(credit), Outcome::Halted);
        s.history.sessions[0].is_over = true;
        s.ends_with(debit, &[]);
        s.ends_with(credit, &[s.amount(credit)][..usize::from(broken)]);
    });
}

#[test]
fn a_retried_credit_is_applied_once() {
    guards(Rule::ExactPrefix, &[Token], |s, broken| {
        let [credit] = s.on_one_key([ANY_CREDIT]);
        s.say(0, Ask::Do(credit), Outcome::Unknown);
        s.say(0, Ask::Retry(credit), Outcome::Value(Int(s.amount(credit))));
        s.ends_with(credit, &[s.amount(credit) * (1 + i64::from(broken))]);
    });
}

#[test]
fn a_read_does_not_outlive_the_write_that_it_saw() {
    for actions in [[Push, Last], [Set, Get], [ANY_CREDIT, Balance]] {
        guards(Rule::NoOrphan, &[Native, Native], |s, broken| {
            let [write, read] = s.on_one_key(actions);
            let (reply, seen) = match actions[0] {
                Push => (Int(1), write.value()),
                Set => (Value::Ok, write.value()),
                _ => (Int(s.amount(write)), s.amount(write)),
            };
            s.run(0, write, reply);
            s.run(1, read, Int(seen));
            s.roll_back(0, 0, 1);
            if broken {
                s.commit(1, 1)
            } else {
                s.roll_back(1, 0, 1)
            }
            s.ends_with(write, &[]);
        });
    }
}

#[test]
fn an_orphan_is_found_through_sessions_that_were_never_told() {
    guards(Rule::ExactPrefix, &[Connection, Connection], |s, broken| {
        let ([lost], [set, get]) = (s.on_one_key([Push]), s.on_one_key([Set, Get]));
        let [later] = s.on_one_key([Push]);
        s.run(0, lost, Int(1));
        s.run(0, set, Value::Ok);
        s.run(1, get, Int(set.value()));
        s.run(1, later, Int(1));
        s.history.sessions.iter_mut().for_each(|log| log.is_over = true);
        s.ends_with(lost, &[]);
        s.ends_with(set, &[]);
        s.ends_with(later, &[later.value()][..usize::from(broken)]);
    });
}

#[test]
fn what_is_told_lost_is_lost_and_so_is_what_was_in_doubt() {
    for survivor in 0..2 {
        guards(Rule::ToldExactly, &[Token], |s, broken| {
            let ops = s.on_one_key([Push, Push]);
            s.run(0, ops[0], Int(1));
            s.say(0, Ask::Do(ops[1]), Outcome::Unknown);
            s.say(0, Ask::Retry(ops[1]), rollback(0, 1));
            s.ends_with(ops[0], &[ops[survivor].value()][..usize::from(broken)]);
        });
    }
}

#[test]
fn a_rollback_gives_the_exact_numbers_and_is_told_only_to_a_loser() {
    for (kept, issued) in [(1, 3), (2, 2), (0, 2)] {
        guards(Rule::ToldExactly, &[Token], |s, broken| {
            let reads = s.on_one_key([Get, Get]);
            reads.iter().for_each(|&read| s.run(0, read, Nil));
            s.commit(0, 1);
            if broken {
                s.roll_back(0, kept, issued)
            } else {
                s.roll_back(0, 1, 2)
            }
            s.ends_with(reads[0], &[]);
        });
    }
}

#[test]
fn a_session_is_refused_until_it_acknowledges_and_then_numbers_from_kept() {
    guards(Rule::ToldExactly, &[Token], |s, broken| {
        let [lost, refused, next] = s.on_one_key([Push, Push, Push]);
        s.run(0, lost, Int(1));
        s.roll_back(0, 0, 1);
        s.say(0, Ask::Do(refused), if broken { Outcome::Value(Int(1)) } else { rollback(0, 1) });
        s.say(0, Ask::Ack(WorldLine(2)), Outcome::Acked);
        s.run(0, next, Int(1));
        s.say(0, Ask::Info, Outcome::Progress { committed: 1, issued: Some(1) });
        s.ends_with(lost, &[next.value()]);
    });
}

#[test]
fn the_commit_point_never_moves_backward() {
    guards(Rule::ToldExactly, &[Token], |s, broken| {
        let [read] = s.on_one_key([Get]);
        s.run(0, read, Nil);
        s.commit(0, 1);
        s.commit(0, u64::from(!broken));
        s.ends_with(read, &[]);
    });
}

#[test]
fn a_rollback_costs_a_session_one_second_at_most_whether_told_or_not() {
    for is_told in [true, false] {
        guards(Rule::OneSecondAtMost, &[Connection], |s, broken| {
            let [first, last] = s.on_one_key([Push, Push]);
            s.run(0, first, Int(1));
            s.sleep(if broken { 1000 } else { 999 });
            s.run(0, last, Int(2));
            if is_told {
                s.roll_back(0, 0, 2)
            } else {
                s.history.sessions[0].is_over = true
            }
            s.ends_with(first, &[]);
        });
    }
}

#[test]
fn a_read_is_stale_only_if_it_began_after_the_write_ended() {
    guards(Rule::LinearizableKeys, &[Native, Native], |s, broken| {
        let [old, new, read] = s.on_one_key([Set, Set, Get]);
        s.run(0, old, Value::Ok);
        let before = s.now;
        s.run(0, new, Value::Ok);
        s.now = if broken { s.now } else { before };
        s.run(1, read, Int(old.value()));
        s.commit(0, 2);
        s.commit(1, 1);
        s.ends_with(old, &[new.value()]);
    });
}

#[test]
fn a_push_is_where_its_reply_said() {
    guards(Rule::LinearizableKeys, &[Native], |s, broken| {
        let [first, second] = s.on_one_key([Push, Push]);
        s.run(0, first, Int(1));
        s.run(0, second, Int(if broken { 3 } else { 2 }));
        s.commit(0, 2);
        s.ends_with(first, &[first.value(), second.value()]);
    });
}

#[test]
fn pipelined_writes_take_effect_in_order() {
    guards(Rule::LinearizableKeys, &[Connection], |s, broken| {
        let ops = s.on_one_key([Push, Push]);
        ops.iter().for_each(|&op| s.say(0, Ask::Do(op), Outcome::Unknown));
        s.history.sessions[0].is_over = true;
        let order = if broken { [ops[1], ops[0]] } else { ops };
        s.ends_with(ops[0], &order.map(OpId::value));
    });
}

#[test]
fn a_debit_does_not_overdraw() {
    guards(Rule::LinearizableKeys, &[Native], |s, broken| {
        let [debit] = s.on_one_key([ANY_DEBIT]);
        s.run(0, debit, if broken { Int(-s.amount(debit)) } else { Insufficient });
        s.commit(0, 1);
        s.ends_with(debit, &[-s.amount(debit)][..usize::from(broken)]);
    });
}

#[test]
fn a_retry_replays_a_failed_debit_unless_a_rollback_came_between() {
    guards(Rule::ExactlyOnce, &[Token, Native], |s, broken| {
        let [debit, credits @ ..] =
            s.on_one_key([ANY_DEBIT, ANY_CREDIT, ANY_CREDIT, ANY_CREDIT, ANY_CREDIT, ANY_CREDIT]);
        s.history.faults[0].may_roll_back = !broken;
        s.say(0, Ask::Do(debit), Outcome::Dropped);
        s.say(0, Ask::Stray(debit), Outcome::Value(Insufficient));
        let mut balance = 0;
        for credit in credits {
            balance += s.amount(credit);
            s.run(1, credit, Int(balance));
        }
        s.commit(1, 5);
        balance -= s.amount(debit);
        s.say(0, Ask::Retry(debit), Outcome::Value(Int(balance)));
        s.ends_with(debit, &[balance]);
    });
}

#[test]
fn a_late_attempt_at_a_lost_write_may_get_only_the_reply_of_the_same_command_sent_again() {
    guards(Rule::ExactlyOnce, &[Token], |s, broken| {
        s.history.workload =
            Workload::new(1, 1).with(Extras { has_deletions: true, ..Extras::default() });
        s.unused = (0..2000).map(|_| s.history.workload.draw(ShardId(0))).collect();
        let [set, lost, again] = s.on_one_key([Swap, Take, Take]);
        (s.history.faults[0].began, s.history.faults[0].ended) = (Time(2_200_000), Time(2_200_000));
        s.run(0, set, Nil);
        s.run(0, lost, Int(set.value()));
        s.roll_back(0, 0, 2);
        s.say(0, Ask::Ack(WorldLine(2)), Outcome::Acked);
        s.run(0, again, Nil);
        s.say(0, Ask::Stray(lost), Outcome::Value(if broken { Int(7) } else { Nil }));
        s.commit(0, 1);
        s.ends_with(set, &[]);
    });
}

#[test]
fn no_attempt_at_a_named_chain_gets_oom_if_another_gets_an_outcome() {
    guards(Rule::ExactlyOnce, &[Token], |s, broken| {
        s.history.workload =
            Workload::new(1, 1).with(Extras { has_chains: true, ..Extras::default() });
        let workload = &s.history.workload;
        s.unused = (0..2000).map(|_| workload.draw(ShardId(0))).collect();
        let is_fit = |&op: &OpId| {
            workload.naming(op) == Naming::Repeated
                && workload.steps(op).iter().any(|it| it.action == Set)
        };
        let chain = std::iter::repeat_with(|| workload.draw_chain()).find(is_fit).unwrap();
        let keys = workload.steps(chain).into_iter().map(|step| step.key);
        s.history.final_reads.extend(keys.map(|key| FinalRead { key, values: Vec::new() }));
        s.say(0, Ask::Do(chain), Outcome::Dropped);
        let first = if broken { Value::OutOfMemory } else { Insufficient };
        s.say(0, Ask::Stray(chain), Outcome::Value(first));
        s.say(0, Ask::Retry(chain), Outcome::Value(Insufficient));
    });
}

#[test]
fn what_got_tryagain_never_runs() {
    guards(Rule::NotExecuted, &[Token], |s, broken| {
        let [push] = s.on_one_key([Push]);
        s.say(0, Ask::Do(push), Outcome::NotRun);
        s.ends_with(push, &[push.value()][..usize::from(broken)]);
    });
}

#[test]
fn there_is_no_rollback_long_after_a_fault() {
    guards(Rule::NoRollbackWithoutFault, &[Token], |s, broken| {
        let [read] = s.on_one_key([Get]);
        s.sleep(if broken { 6000 } else { 4000 });
        s.run(0, read, Nil);
        s.roll_back(0, 0, 1);
        s.ends_with(read, &[]);
    });
}

#[test]
fn no_request_is_turned_away_long_after_a_fault() {
    guards(Rule::Progress, &[Token], |s, broken| {
        s.sleep(if broken { 6000 } else { 4000 });
        s.say(0, Ask::Info, Outcome::NotRun);
    });
}

#[test]
fn every_session_settles_and_every_key_can_be_read() {
    for is_unreadable in [false, true] {
        guards(Rule::Progress, &[Token], |s, broken| {
            let [read] = s.on_one_key([Get]);
            s.run(0, read, Nil);
            s.commit(0, u64::from(!broken || is_unreadable));
            if !(broken && is_unreadable) {
                s.ends_with(read, &[]);
            }
        });
    }
}

#[test]
fn every_shard_commits_after_the_last_fault() {
    guards(Rule::Progress, &[], |s, broken| {
        s.history.faults[0].ended = Time(u64::from(broken) << 40)
    });
}

/// Operations on a register that lives for 400 ms.
fn on_an_expiring_key<const N: usize>(story: &mut Story, actions: [Action; N]) -> [OpId; N] {
    story.history.workload =
        Workload::new(1, 1).with(Extras { has_expiry: true, ..Extras::default() });
    story.unused = (0..20_000).map(|_| story.history.workload.draw(ShardId(0))).collect();
    loop {
        let ops = story.on_one_key(actions);
        let workload = &story.history.workload;
        if workload.ttl(workload.key(ops[0])) == Some(Duration::from_millis(400)) {
            return ops;
        }
    }
}

#[test]
fn a_key_expires_neither_early_nor_late() {
    for (seen_after_ms, is_seen) in [([390, 410], true), ([410, 390], false)] {
        guards(Rule::LinearizableKeys, &[Token], |s, broken| {
            let [set, get] = on_an_expiring_key(s, [Set, Get]);
            s.run(0, set, Value::Ok);
            s.sleep(seen_after_ms[usize::from(broken)]);
            s.run(0, get, if is_seen { Int(set.value()) } else { Nil });
            s.commit(0, 2);
            s.ends_with(set, &[]);
        });
    }
}

#[test]
fn a_key_once_seen_gone_stays_gone_however_wrong_the_clocks() {
    guards(Rule::LinearizableKeys, &[Token], |s, broken| {
        let [set, first, second] = on_an_expiring_key(s, [Set, Get, Get]);
        s.history.clock_error = Duration::MAX;
        s.run(0, set, Value::Ok);
        s.run(0, first, Nil);
        s.run(0, second, if broken { Int(set.value()) } else { Nil });
        s.commit(0, 3);
        s.ends_with(set, &[]);
    });
}
