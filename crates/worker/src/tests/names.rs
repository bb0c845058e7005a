//! What the home of a `CHAIN ONCE` keeps for it.

use tidemark_command::Command;
use tidemark_dpr::{WallTime, probe};

use super::holds::{Bank, LAST, assert_error, assert_whole};
use super::*;

/// The tag `c` is on this shard.
const HOME: ShardId = ShardId(1);

#[test]
fn an_outcome_waits_for_a_chain_that_holds_its_key_even_if_it_is_a_failure() {
    for amount in [1, 1000] {
        let mut bank = Bank::new();
        bank.stall("debit b 30;incr a;incr c");
        assert_eq!(bank.chain(&format!("once c;debit b {amount}")), None);
        (0..3).for_each(|_| bank.pass_ms(5));
        assert_eq!(bank.closed.len(), 2);
        assert_whole(Some(bank.closed.remove(0)));
        assert_eq!(bank.call(&format!("chain once c;debit b {amount}")), bank.closed.pop());
    }
}

#[test]
fn a_chain_whose_steps_are_all_elsewhere_keeps_its_holds_when_it_is_driven_again() {
    let rival_waits = || {
        let mut bank = Bank::new();
        bank.stall("once c;debit b 30;incr a;rpush {b}1 sword");
        bank.place(LAST, NodeId(0), Phase::Leaving { to: NodeId(1) });
        bank.commit();
        bank.rig.roll_back();
        (0..3).for_each(|_| bank.pass_ms(200));
        if bank.call("set {b}1 junk").is_some() {
            return false;
        }
        bank.place(LAST, NodeId(0), Phase::Serving);
        (0..3).for_each(|_| bank.pass_ms(200));
        assert_whole(bank.call("chain once c;debit b 30;incr a;rpush {b}1 sword"));
        true
    };
    assert!(rival_waits());
    if cfg!(debug_assertions) {
        assert!(!probe::observe(Some("chains: the home logs no beginning"), rival_waits).0);
    }
}

#[test]
fn a_chain_whose_first_debit_fails_after_its_checks_keeps_its_holds_until_that_is_committed() {
    let mut bank = Bank::new();
    bank.call("set a 30");
    bank.stall("once c;debit a 30;incrby b 30");
    bank.call("debit a 1");
    (0..3).for_each(|_| bank.pass_ms(200));
    assert_error(bank.closed.pop(), "INSUFFICIENT");
    assert_eq!(bank.call("set b word"), None);
    bank.commit();
    (0..2).for_each(|_| bank.pass_ms(200));
    assert!(bank.call("set b word").is_some());
}

#[test]
fn an_open_chain_keeps_its_name_through_a_move_and_a_flush() {
    const ORDER: &str = "once c;debit b 30;incrby a 30";
    let mut bank = Bank::new();
    bank.stall(ORDER);
    bank.place(LAST, NodeId(0), Phase::Leaving { to: NodeId(1) });
    bank.move_away_and_back(HOME);
    bank.place(HOME, NodeId(0), Phase::Serving);
    assert_eq!(bank.call("del c"), None);
    assert!(bank.call("flushall;exists {c}other").is_some());
    assert_eq!(bank.call(&format!("chain {ORDER}")), None);
    assert_eq!(bank.shard(HOME).chain_counts().begun, 1);
    bank.place(LAST, NodeId(0), Phase::Serving);
    (0..3).for_each(|_| bank.pass_ms(200));
    assert_whole(bank.call(&format!("chain {ORDER}")));
    assert_eq!(bank.gold(), Some(Reply::Int(70)));
}

#[test]
fn nothing_reads_or_takes_the_key_of_an_open_order() {
    let mut bank = Bank::new();
    bank.stall("once c;debit b 30;incrby a 30");
    for line in ["get c", "exists c", "set c cancelled nx", "mget {c}1 c", "get {c}1;ttl c"] {
        assert_eq!(bank.call(line), None, "{line}");
    }
    assert_eq!(bank.call("exists {c}1"), Some(Reply::Int(0)));
    (0..3).for_each(|_| bank.pass_ms(200));
    assert_whole(bank.closed.pop());
    assert_eq!(bank.call("exists c"), Some(Reply::Int(1)));
}

#[test]
fn a_name_lives_its_seconds_by_the_uptime_unless_a_client_gives_it_a_deadline() {
    let mut bank = Bank::new();
    let set_uptime = |bank: &mut Bank, seconds: i64| {
        bank.rig.view.uptime.now.0 = 1000 * seconds;
        bank.rig.announce();
        let Worker { ageing, cx, .. } = &mut bank.rig.worker;
        ageing.review(cx, bank.now);
    };
    // A step of the worker's own clock would end its lease, so this asks the store.
    let ttl_on = |day: u64, bank: &mut Bank, key: &str| {
        let (mut command, mut reply) = (Vec::new(), Vec::new());
        encode_command(&mut command, &[b"ttl", key.as_bytes()]);
        let (command, now) = (Command::parse(&command).unwrap().0, WallTime(day * 86_400_000));
        bank.shard(HOME).store.execute(command, now, &mut Default::default(), &mut reply);
        Reply::decode(&reply).unwrap().0
    };
    set_uptime(&mut bank, 1000);
    for key in ["c", "{c}chosen", "{c}restored"] {
        assert_whole(bank.chain(&format!("once {key};incr b")));
    }
    assert_eq!(bank.call("expire {c}chosen 5"), Some(Reply::Int(1)));
    set_uptime(&mut bank, 1002);
    assert_eq!(ttl_on(1, &mut bank, "c"), Reply::Int(598));
    bank.shard(HOME).store.expire(WallTime(2 * 86_400_000), &mut Default::default(), 100);
    assert_eq!(bank.call("exists c {c}chosen {c}restored"), Some(Reply::Int(2)));
    assert_whole(bank.call("chain once c;incr b"));
    assert_eq!(bank.gold(), Some(Reply::Int(103)));
    set_uptime(&mut bank, 1600);
    assert_eq!(ttl_on(3, &mut bank, "c"), Reply::Int(-2));
    set_uptime(&mut bank, 0);
    assert_eq!(ttl_on(3, &mut bank, "{c}restored"), Reply::Int(-2));
}

#[test]
fn a_tokens_order_gets_no_outcome_once_it_has_got_oom() {
    let has_one_answer = || {
        let mut bank = Bank::new();
        bank.rig.worker.cx.config.tuning.refusal_reserve_bytes = 0;
        bank.rig.worker.limit_memory(Some(0));
        let (first, buyer) = (bank.call("chain once c;incr b"), bank.rig.session);
        bank.rig.worker.limit_memory(None);
        bank.rig.stamp = Stamp(2);
        assert_whole(bank.chain("once c;incr b"));
        (bank.rig.session.0, bank.rig.stamp) = (buyer.0 - 1, Stamp(1));
        let second = bank.call("chain once c;incr b");
        second.is_some() && (first.is_none() || first == second)
    };
    assert!(has_one_answer());
    if cfg!(debug_assertions) {
        assert!(
            !probe::observe(Some("chains: an order's OOM leaves no receipt"), has_one_answer).0
        );
    }
}

#[test]
fn a_late_attempt_at_a_repeat_does_not_run_once_the_key_has_gone() {
    for limit in [None, Some(0)] {
        let mut bank = Bank::new();
        assert_whole(bank.chain("once c;incr b"));
        bank.rig.worker.limit_memory(limit);
        assert_whole(bank.call("chain once c;incr b"));
        let repeater = bank.rig.session;
        bank.rig.worker.limit_memory(None);
        bank.rig.stamp = Stamp(2);
        assert_eq!(bank.call("del c"), Some(Reply::Int(1)));
        (bank.rig.session.0, bank.rig.stamp) = (repeater.0 - 1, Stamp(1));
        bank.call("chain once c;incr b");
        assert_eq!(bank.shard(HOME).chain_counts().begun, 1);
    }
}
