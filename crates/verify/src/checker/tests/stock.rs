//! Histories of stock clients: the fast and durable ports, and connections that break.

use super::*;
use crate::history::SessionKind::{Durable, Fast};

impl Story {
    /// The fault is long past.
    fn calm_down(&mut self) {
        self.sleep(10_000);
    }

    fn with_deletions(&mut self) {
        let extras = Extras { has_deletions: true, ..Extras::default() };
        self.history.workload = Workload::new(1, 1).with(extras);
        self.unused = (0..2000).map(|_| self.history.workload.draw(ShardId(0))).collect();
    }
}

#[test]
fn only_the_fast_port_may_lose_a_write_that_it_answered() {
    guards(Rule::AnswerIsFinal, &[Fast, Durable], |s, broken| {
        let [push] = s.on_one_key([Push]);
        s.run(usize::from(broken), push, Int(1));
        s.ends_with(push, &[]);
    });
}

#[test]
fn only_the_fast_port_may_show_a_write_that_is_then_lost() {
    guards(Rule::NoOrphan, &[Fast, Durable, Fast], |s, broken| {
        let [push, last] = s.on_one_key([Push, Last]);
        s.run(2, push, Int(1));
        s.run(usize::from(broken), last, Int(push.value()));
        s.ends_with(push, &[]);
    });
}

#[test]
fn a_key_that_the_durable_port_showed_deleted_stays_deleted() {
    guards(Rule::LinearizableKeys, &[Durable, Fast], |s, broken| {
        s.with_deletions();
        let [set, take, get] = s.on_one_key([Set, Take, Get]);
        s.run(0, set, Value::Ok);
        s.run(1, take, Int(set.value()));
        s.run(0, get, Nil);
        s.ends_with(set, &[set.value()][..usize::from(broken)]);
    });
}

#[test]
fn a_deletion_whose_fate_is_unknown_may_land_late_but_only_once() {
    guards(Rule::LinearizableKeys, &[Durable], |s, broken| {
        s.with_deletions();
        let [take, first, get, second] = s.on_one_key([Take, Set, Get, Set]);
        s.say(0, Ask::Do(take), Outcome::Unknown);
        s.run(0, first, Value::Ok);
        s.run(0, get, Nil);
        s.run(0, second, Value::Ok);
        s.ends_with(take, &[second.value()][..usize::from(!broken)]);
    });
}

#[test]
fn a_plain_command_that_got_tryagain_may_have_been_seen_but_does_not_survive() {
    guards(Rule::NotExecuted, &[Durable, Fast], |s, broken| {
        let [push, last] = s.on_one_key([Push, Last]);
        s.say(0, Ask::Do(push), Outcome::NotRun);
        s.run(1, last, Int(push.value()));
        s.ends_with(push, &[push.value()][..usize::from(broken)]);
    });
}

#[test]
fn pipelined_plain_commands_keep_their_order_unless_one_got_indoubt() {
    guards(Rule::LinearizableKeys, &[Fast], |s, broken| {
        let [first, second] = s.on_one_key([Push, Push]);
        let outcome = if broken { Outcome::Value(Int(2)) } else { Outcome::Unknown };
        s.history.sessions[0].record(Time(0), Time(1), Ask::Do(first), outcome);
        s.history.sessions[0].record(Time(0), Time(1), Ask::Do(second), Outcome::Value(Int(1)));
        s.ends_with(first, &[second.value(), first.value()]);
    });
}

#[test]
fn a_wait_on_the_fast_port_is_refused() {
    for committed in [0, 1] {
        guards(Rule::Protocol, &[Fast], |s, broken| match broken {
            true => s.commit(0, committed),
            false => s.say(0, Ask::Info, Outcome::WaitRefused),
        });
    }
}

#[test]
fn a_wait_on_the_durable_port_gives_one() {
    for wrong in [Outcome::WaitRefused, Outcome::Progress { committed: 0, issued: None }] {
        guards(Rule::Protocol, &[Durable], |s, broken| match broken {
            true => s.say(0, Ask::Info, wrong.clone()),
            false => s.commit(0, 1),
        });
    }
}

#[test]
fn a_plain_command_is_never_halted_or_told_of_a_rollback() {
    for refusal in [Outcome::Halted, Outcome::WaitRefused, rollback(0, 1)] {
        guards(Rule::Protocol, &[Fast], |s, broken| {
            let [push] = s.on_one_key([Push]);
            s.say(0, Ask::Do(push), if broken { refusal.clone() } else { Outcome::NotRun });
            s.ends_with(push, &[]);
        });
    }
}

#[test]
fn away_from_faults_a_read_on_the_fast_port_is_not_stale() {
    guards(Rule::LinearizableKeys, &[Fast, Durable], |s, broken| {
        if broken {
            s.calm_down();
        }
        let ([push, length], [later]) = (s.on_one_key([Push, Length]), s.on_one_key([Push]));
        s.run(1, push, Int(1));
        s.run(0, length, Int(0));
        s.run(1, later, Int(1));
        s.ends_with(push, &[push.value()]);
        s.ends_with(later, &[later.value()]);
    });
}

#[test]
fn only_an_outage_may_end_a_connection_or_make_a_client_send_again() {
    for (resent, rule) in [(0, Rule::Progress), (1, Rule::ExactlyOnce)] {
        guards(rule, &[], |s, broken| {
            s.history.outages.push((Time(0), Time(1)));
            s.calm_down();
            let (what, last_heard) = ("a client".into(), if broken { s.now } else { Time(0) });
            s.history.disconnections.push(Disconnection {
                what,
                last_heard,
                ended: s.now,
                resent,
                cluster_port: None,
            });
        });
    }
}

#[test]
fn only_a_fault_of_its_own_server_may_end_a_connection_to_a_cluster_port() {
    for flaw in ["too late", "another worker"] {
        guards(Rule::Progress, &[], |s, broken| {
            let has = |it| broken && flaw == it;
            let [own, other] = [6719, 6720].map(|port| ([127, 0, 0, 1], port).into());
            let crash = s.history.faults[0].began;
            s.history.outages.push((crash, crash));
            s.history.ports_hit.push((if has("another worker") { other } else { own }, 0));
            s.calm_down();
            s.history.disconnections.push(Disconnection {
                what: "a client".into(),
                last_heard: if has("too late") { s.now } else { crash },
                ended: s.now,
                resent: 0,
                cluster_port: Some(own),
            });
        });
    }
}

#[test]
fn no_write_that_was_told_lost_may_run_after_all() {
    for culprit in 0..2 {
        guards(Rule::ToldExactly, &[Token], |s, broken| {
            let pushes = [s.on_one_key([Push])[0], s.on_one_key([Push])[0]];
            pushes.iter().for_each(|&push| s.run(0, push, Int(1)));
            s.roll_back(0, 0, 2);
            let late = [pushes[culprit].value()];
            s.ends_with(pushes[culprit], if broken { &late } else { &[] });
            s.ends_with(pushes[1 - culprit], &[]);
        });
    }
}
