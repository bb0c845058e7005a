//! Single rules, each shown by a short story.

use std::collections::BTreeSet;

use tidemark_command::Reply;
use tidemark_dpr::WallTime;

use super::{Shard, bulk, encode, words};
use crate::Store;

fn is_error(reply: &Reply, code: &str) -> bool {
    matches!(reply, Reply::Error(text) if text.starts_with(code))
}

#[test]
fn a_debit_never_overdraws() {
    let mut shard = Shard::new(0);
    shard.say("set gold 10");
    shard.say("hset bag gems 10");
    for debit in ["debit gold", "hdebit bag gems"] {
        assert!(is_error(&shard.say(&format!("{debit} 11")), "INSUFFICIENT"));
        assert!(is_error(&shard.say(&format!("{debit} -1")), "ERR"));
        assert_eq!(shard.say(&format!("{debit} 10")), Reply::Int(0));
    }
    assert!(is_error(&shard.say("debit nobody 1"), "INSUFFICIENT"));
    assert_eq!(shard.store.len(), 2);
}

#[test]
fn ifeq_sets_only_over_the_expected_value() {
    let mut shard = Shard::new(0);
    assert_eq!(shard.say("set k 2 ifeq 1"), Reply::Nil);
    shard.say("set k 1");
    assert_eq!(shard.say("set k 2 ifeq 01"), Reply::Nil);
    assert_eq!(shard.say("set k 2 ifeq 1"), Reply::Status("OK".into()));
    assert_eq!(shard.say("set k 3 ifeq 1 get"), bulk("2"));
    assert_eq!(shard.say("get k"), bulk("2"));
}

#[test]
fn decimal_fractions_add_exactly() {
    let mut shard = Shard::new(0);
    shard.say("set k 9007199254740993.1");
    assert_eq!(shard.say("incrbyfloat k 0.2"), bulk("9007199254740993.3"));
}

#[test]
fn an_error_inside_a_transaction_stops_nothing() {
    let parts = [b"exec".to_vec(), words("incr k"), words("lpop k"), words("incr k")];
    let Reply::Array(replies) = Shard::new(0).execute(&encode(&parts)) else { panic!() };
    assert!(is_error(&replies[1], "WRONGTYPE"));
    assert_eq!(replies[2], Reply::Int(2));
}

#[test]
fn a_key_seen_to_expire_stays_gone_when_the_clock_goes_back() {
    let mut shard = Shard::new(0);
    shard.say("set k v pxat 100");
    shard.now_ms = 100;
    assert_eq!(shard.say("get k"), Reply::Nil);
    let mut restarted = Shard::new(1);
    restarted.store.apply(&shard.changes.seal().0).unwrap();
    assert_eq!(restarted.say("get k"), Reply::Nil);
}

#[test]
fn refreshing_a_deadline_takes_no_memory_and_expiry_gives_it_all_back() {
    let mut shard = Shard::new(0);
    let mut sizes = BTreeSet::new();
    for round in 0..10 {
        (0..1000).for_each(|key| _ = shard.say(&format!("set {key} v pxat {}", 100 + round)));
        sizes.insert(shard.store.memory_bytes());
    }
    assert_eq!(sizes.len(), 1);
    shard.now_ms = 108;
    while shard.expire(7) {}
    assert_eq!((shard.store.len(), shard.store.next_expiry()), (1000, Some(WallTime(109))));
    shard.now_ms = 109;
    assert!(shard.expire(999));
    assert!(!shard.expire(999));
    assert_eq!((shard.store.len(), shard.store.next_expiry()), (0, None));
    assert!(shard.store.memory_bytes() < sizes.first().unwrap() / 4);
}

#[test]
fn a_large_value_is_neither_copied_nor_freed_by_the_thread_that_deletes_it() {
    let mut shard = Shard::new(0);
    (0..5000).for_each(|member| _ = shard.say(&format!("zadd board 0 {member}")));
    let (filling, _) = shard.changes.seal();
    shard.say("del board");
    let (deleting, undo) = shard.changes.seal();
    assert!(undo.is_heavy() && deleting.len() < 10);
    let mut copy = Store::new(1);
    copy.apply(&[filling, deleting].concat()).unwrap();
    assert!(copy.take_garbage().is_some() && copy.take_garbage().is_none());
}

#[test]
fn a_snapshot_step_keeps_to_its_budget_inside_large_collections() {
    let mut shard = Shard::new(0);
    for line in ["zadd z 0", "hset h f", "sadd s", "rpush l"] {
        (0..3000)
            .for_each(|n| _ = shard.say(&format!("{line} {n}").replace("f ", &format!("{n} "))));
    }
    let (mut cursor, mut done) = (shard.begin_snapshot(), false);
    while !done {
        let mut step = Vec::new();
        done = shard.store.snapshot_step(&mut cursor, &mut step, 200);
        assert!(step.len() < 260, "{}", step.len());
    }
}

#[test]
fn a_collection_that_looks_empty_during_replay_keeps_its_deadline() {
    let mut shard = Shard::new(0);
    shard.say("zadd z 1 a");
    shard.say("pexpireat z 500");
    shard.changes.seal();
    for line in ["zadd z 1 b", "zrem z b", "zadd z 1 c", "zrem z a", "zadd z 1 b", "zrem z c"] {
        shard.say(line);
    }
    // The snapshot holds only b, which the redo removes before it adds anything else.
    let mut snapshot = Vec::new();
    assert!(shard.store.snapshot_step(&mut shard.begin_snapshot(), &mut snapshot, 1000));
    let mut loaded = Shard::new(1);
    loaded.store.apply(&[snapshot, shard.changes.seal().0].concat()).unwrap();
    assert_eq!(loaded.say("pexpiretime z"), Reply::Int(500));
}

#[test]
fn a_scan_sees_every_lasting_key_while_the_table_grows_and_shrinks() {
    let mut shard = Shard::new(0);
    (0..300).for_each(|key| _ = shard.say(&format!("set lasting{key} v")));
    let (mut cursor, mut seen) = (0, BTreeSet::new());
    for page in 0.. {
        let Reply::Array(reply) = shard.say(&format!("scan {cursor} match l*")) else { panic!() };
        let [Reply::Bulk(next), Reply::Array(keys)] = &reply[..] else { panic!() };
        seen.extend(keys.iter().map(|key| format!("{key:?}")));
        cursor = str::from_utf8(next).unwrap().parse::<u64>().unwrap();
        assert!(cursor < 1 << 39, "a gateway with the most shards has no room for {cursor}");
        if cursor == 0 {
            break;
        }
        let verb = if page % 7 < 3 { "incr" } else { "del" };
        (0..900).for_each(|key| _ = shard.say(&format!("{verb} {key}")));
    }
    assert_eq!(seen.len(), 300);
}

#[test]
fn chance_can_pick_every_member_and_never_picks_one_twice() {
    let mut shard = Shard::new(0);
    (0..100)
        .for_each(|n| _ = (shard.say(&format!("sadd s {n}")), shard.say(&format!("zadd z 0 {n}"))));
    for line in ["srandmember s 5", "zrandmember z 5"] {
        let mut seen = BTreeSet::new();
        for _ in 0..1000 {
            let Reply::Array(picks) = shard.say(line) else { panic!() };
            let picks: BTreeSet<_> = picks.iter().map(|pick| format!("{pick:?}")).collect();
            assert_eq!(picks.len(), 5);
            seen.extend(picks);
        }
        assert_eq!(seen.len(), 100);
    }
}

#[test]
fn ranks_stay_exact_while_a_tall_tree_grows_and_is_emptied_from_either_end_or_at_random() {
    let name = |n: usize| format!("{}{n}", ["", "player:", "a-much-longer-prefix:"][n % 3]);
    for stride in [1, 2999, 1237] {
        let mut shard = Shard::new(0);
        let mut left: Vec<_> = (0..3000).map(|n| (n % 5, name(n))).collect();
        left.iter().for_each(|(score, name)| _ = shard.say(&format!("zadd z {score} {name}")));
        left.sort();
        let sorted = left.clone();
        for step in 0..3000 {
            let item = &sorted[step * stride % 3000];
            let rank = left.binary_search(item).unwrap();
            assert_eq!(shard.say(&format!("zrank z {}", item.1)), Reply::Int(rank as i64));
            assert_eq!(
                shard.say(&format!("zrange z {rank} {rank}")),
                Reply::Array(vec![bulk(&item.1)])
            );
            shard.say(&format!("zrem z {}", left.remove(rank).1));
        }
        assert!(shard.store.is_empty());
    }
}

#[test]
fn an_unknown_option_is_quoted_as_redis_would() {
    let reply = Shard::new(0).say("expire k 1 l'été\r\n!");
    assert_eq!(reply, Reply::Error("ERR Unsupported option l'été  !".into()));
}

#[test]
fn a_version_knows_which_keys_it_changed_however_often_it_is_asked() {
    let has_changed = |shard: &mut Shard, line: &str| {
        shard.changes.has_changed(tidemark_command::Command::parse(&super::words(line)).unwrap().0)
    };
    let mut shard = Shard::new(1);
    for line in
        ["set cold 1", "set gone 1", "setrange large 5000 x", "set brief 1 px 5", "rpush l a"]
    {
        shard.say(line);
    }
    shard.changes.seal();
    shard.now_ms += 10;
    for (change, key) in [
        ("del gone", "gone"),
        ("del large", "large"),
        ("get brief", "brief"),
        ("rpush l b", "l"),
        ("rpush l c", "l"),
        ("lmove l m left left", "m"),
    ] {
        shard.say(change);
        assert!(has_changed(&mut shard, &format!("mget cold {key}")), "{change}");
        assert!(has_changed(&mut shard, &format!("zunion 2 cold {key}")), "{change}");
        assert!(!has_changed(&mut shard, "mget cold never"), "{change}");
    }
    shard.say("flushall");
    assert!(has_changed(&mut shard, "get cold"));
}

#[test]
fn a_zero_score_with_a_negative_weight_keeps_its_sign_as_in_redis() {
    let is_negative = |reply| matches!(reply, Reply::Double(x) if x == 0.0 && x.is_sign_negative());
    let mut shard = Shard::new(0);
    shard.say("zadd z 0 m");
    let Reply::Pairs(mut pairs) = shard.say("zunion 1 z weights -1 withscores") else { panic!() };
    assert!(is_negative(pairs.remove(0).1));
    assert_eq!(shard.say("zunionstore z 1 z weights -1"), Reply::Int(1));
    assert!(!is_negative(shard.say("zscore z m")), "Redis packs this set, and drops the sign");
    shard.say(&format!("zadd z 1 {}", "m".repeat(65)));
    assert_eq!(shard.say("zunionstore z 1 z weights -1"), Reply::Int(2));
    assert!(is_negative(shard.say("zscore z m")));
}

#[test]
fn a_scan_of_a_sorted_set_that_was_once_large_spells_a_score_as_redis_does() {
    let mut shard = Shard::new(0);
    let long = "m".repeat(65);
    shard.say(&format!("zadd z 1e17 a 0 {long}"));
    assert_eq!(shard.say(&format!("zrem z {long}")), Reply::Int(1));
    shard.say("zadd z -0 a");
    let page = Reply::Array(vec![bulk("0"), Reply::Array(vec![bulk("a"), bulk("-0")])]);
    assert_eq!(shard.say("zscan z 0"), page);
}

#[test]
fn signed_zeros_and_a_sets_history_are_the_same_after_undo_recovery_and_restore() {
    let (mut shard, long) = (Shard::new(0), "m".repeat(65));
    shard.say(&format!("zadd z 1e17 big 1 {long} 0 a -0 b 0 c -0 d"));
    shard.say("zadd small 1e17 big");
    let (first, _) = shard.changes.seal();
    let before = shard.store.digest();
    shard.say(&format!("zrem z {long}"));
    let (second, undo) = shard.changes.seal();

    let (mut snapshot, mut restored) = (Vec::new(), Store::new(1));
    shard.store.snapshot_step(&mut shard.begin_snapshot(), &mut snapshot, usize::MAX >> 1);
    for mut key in shard.store.export() {
        let mut effects = Vec::new();
        assert!(key.write(&mut effects, usize::MAX >> 1));
        restored.import(&effects, &mut Default::default()).unwrap();
    }
    let scan = ["a", "0", "b", "-0", "c", "0", "d", "-0", "big", "100000000000000000"];
    let page = Reply::Array(vec![bulk("0"), Reply::Array(scan.map(bulk).into())]);
    let stores = [&[&first[..], &second][..], &[&snapshot], &[&snapshot, &second]];
    for store in stores.map(|parts| super::load(2, parts)).into_iter().chain([restored]) {
        assert_eq!(store.digest(), shard.store.digest());
        assert_eq!(Shard { store, ..Shard::new(0) }.say("zscan z 0"), page);
    }
    shard.store.undo(undo);
    assert_eq!(shard.store.digest(), before);

    shard.say(&format!("zadd small 1 {long}"));
    shard.say(&format!("zrem small {long}"));
    shard.store.undo(shard.changes.seal().1);
    let in_full = Reply::Array(["big", "100000000000000000"].map(bulk).into());
    assert_eq!(shard.say("zscan small 0"), Reply::Array(vec![bulk("0"), in_full]));
}

#[test]
fn a_fraction_is_added_exactly_however_it_is_written() {
    for (amount, sum) in [
        ("1.2345678901234567891e19", "12345678901234567891"),
        ("-123456789012345678901E-10", "-12345678901.2345678901"),
        ("+.5e+1", "5"),
        ("0.0012345678901234567", "0.00123456789012346"),
        ("6e-18", "0.00000000000000001"),
        ("6e-19", "0"),
        ("0e99999999999", "0"),
    ] {
        for command in ["INCRBYFLOAT key", "HINCRBYFLOAT key field"] {
            assert_eq!(Shard::new(1).say(&format!("{command} {amount}")), bulk(sum), "{amount}");
        }
    }
}
