//! Which steps a chain may have.

use tidemark_command::SPECS;
use tidemark_store::MAX_WORK;

use super::holds::{Bank, LAST, assert_error, assert_whole};
use super::*;

/// Every form that is documented as simple.
const SIMPLE: &str = "debit a 0;hdebit a f 0;incr a;decr a;incrby a 1;decrby a 1;hincrby a f 1;\
    zincrby a 1.5 m;set a v;set a v EX 9;set a v px 9;set a v keepttl;setex a 9 v;psetex a 9 v;\
    mset a v {a}2 v;del a {a}2;unlink a;expire a 9;pexpire a 9;persist a;hset a f v g v;hmset a f v;\
    hdel a f g;sadd a m n;srem a m n;zadd a 1 m inf n;zrem a m n;lpush a v;rpush a v w;xadd a * f v;\
    publish a v;spublish a v";

impl Bank {
    /// Returns the error.
    #[track_caller]
    fn assert_refused_whole(&mut self, step: &str) -> String {
        let state = |bank: &mut Bank| {
            [SHARD, ShardId(1), LAST]
                .map(|id| (bank.shard(id).store.digest(), bank.shard(id).chain_counts().begun))
        };
        let before = state(self);
        let reply = self.chain(&format!("debit b 30;incr c;{step}"));
        let Some(Reply::Error(error)) = reply else { panic!("{step}: {reply:?}") };
        assert_eq!(state(self), before, "{step}");
        error
    }
}

#[test]
fn every_command_is_a_simple_step_or_refuses_its_chain_whole() {
    for step in SIMPLE.split(';') {
        assert_whole(Bank::new().chain(&format!("debit b 30;{step};incr c")));
    }
    let is_listed = |name| SIMPLE.split(';').any(|step| step.split(' ').next() == Some(name));
    let mut bank = Bank::new();
    for spec in SPECS.iter().filter(|spec| !is_listed(spec.name)) {
        let args = " 1".repeat(spec.arity.unsigned_abs() as usize - 1);
        let error = bank.assert_refused_whole(&format!("{}{args}", spec.name));
        assert!(error.contains(&format!("'{}'", spec.name)), "{}: {error}", spec.name);
    }
    assert_eq!(bank.gold(), Some(Reply::Int(100)));
}

#[test]
fn an_option_that_is_not_simple_refuses_its_chain_and_says_what_to_do() {
    let mut bank = Bank::new();
    for (steps, advice) in [
        ("rename a {a}2;smove a {a}2 m;spop a;ltrim a 0 9", "SADD, SREM"),
        ("set a v nx;set a v XX;set a v ex 9 get;set a v ifeq v;expire a 9 gt", "leave out"),
        ("zadd a nx 1 m;zadd a xx 1 m;zadd a GT 1 m;zadd a lt 1 m;zadd a incr 1 m", "leave out"),
        ("xadd a 1-1 f v;xadd a 1-* f v;xadd a maxlen 9 * f v;xadd a nomkstream * f v", "* for"),
        ("set a v pxat 9;expireat a 9;pexpire a 9223372036854775000", "a time to live"),
        ("set a v ex 9223372036854775;setex a 9223372036854775 v", "a time to live"),
        ("zincrby a inf m;zincrby a -inf m", "use ZADD"),
        (&format!("publish {} v", "a".repeat(1025)), "at most 1 KiB"),
    ] {
        for step in steps.split(';') {
            let name = step.split(' ').next().unwrap();
            let error = bank.assert_refused_whole(step);
            let end = format!("in command 3 ('{name}'); none of the chain ran");
            assert!(error.contains(advice) && error.ends_with(&end), "{step}: {error}");
        }
    }
}

#[test]
fn checking_the_largest_chain_takes_no_more_work_than_one_request_may() {
    let keys = " ".repeat(1_040_000);
    for (step, error) in [
        (format!("del{keys}"), "too much work"),
        (format!("zinterstore  1039998{}", &keys[2..]), "simple"),
    ] {
        let (mut bank, mut most_work) = (Bank::new(), 0);
        bank.call(&format!("chain incr b{}", format!(";{step}").repeat(16)));
        for _ in 0..20 {
            most_work = most_work.max(bank.rig.worker.requests.budget.work_in_turn());
            bank.pass_ms(500);
        }
        assert_error(bank.closed.pop(), error);
        // What is undone counts twice.
        assert!((1..=2 * MAX_WORK).contains(&most_work), "{most_work}");
        assert_eq!(bank.gold(), Some(Reply::Int(100)));
    }
}
