//! Renaming a large collection, and the expiry of more fields than one command can remove.

use tidemark_command::Reply;

use super::{Shard, bulk, load, words};
use crate::{Limits, MAX_WORK, Refusal};

/// Its hash `h` has the field `kept`, and 5,000 others that have just expired.
fn after_a_mass_expiry() -> Shard {
    let mut shard = Shard::new(0);
    shard.say("hset h kept 1");
    shard.say("rpush l h");
    (0..4999).for_each(|n| _ = shard.say(&format!("hsetex h pxat 9 fields 1 f{n} 5")));
    shard.say("hsetex h pxat 10 fields 1 last 5");
    shard.changes.seal();
    Shard { now_ms: 10, ..shard }
}

#[test]
fn no_command_sees_an_expired_field_and_one_that_names_its_fields_does_little_work() {
    let (mut shard, one) = (after_a_mass_expiry(), |reply| Reply::Array(vec![reply]));
    let before = shard.store.digest();
    for (line, expected, names_its_fields) in [
        ("hget h last", Reply::Nil, true),
        ("hexists h last", Reply::Int(0), true),
        ("hdel h last", Reply::Int(0), true),
        ("hset h last 1", Reply::Int(1), true),
        ("hsetnx h last 1", Reply::Int(1), true),
        ("hincrby h last 1", Reply::Int(1), true),
        ("hincrbyfloat h last 1", bulk("1"), true),
        ("hdebit h last 0", Reply::Int(0), true),
        ("hpersist h fields 1 last", one(Reply::Int(-2)), true),
        ("hgetex h px 9 fields 1 last", one(Reply::Nil), true),
        ("hsetex h fxx fields 1 last 1", Reply::Int(0), true),
        ("hlen h", Reply::Int(1), false),
        ("hkeys h", one(bulk("kept")), false),
        ("hrandfield h 9", one(bulk("kept")), false),
    ] {
        let (execution, reply) = shard.execute_within(&words(line), Limits::NONE);
        assert_eq!(Reply::decode(&reply).unwrap().0, expected, "{line}");
        assert_eq!(execution.work < 500_000, names_its_fields, "{line}");
        shard.store.undo(shard.changes.seal().1);
        assert_eq!(shard.store.digest(), before);
    }
}

#[test]
fn expired_fields_go_a_few_at_a_time_with_no_command_and_the_last_takes_the_key() {
    let mut shard = after_a_mass_expiry();
    shard.say("hpexpire h 1 fields 1 kept");
    shard.say("rename h moved");
    shard.now_ms += 1;
    let steps = (0..).take_while(|_| shard.expire(64)).count();
    assert!((60..80).contains(&steps), "{steps}");
    assert_eq!((shard.store.len(), shard.store.next_expiry()), (1, None));
}

#[test]
fn a_field_that_was_seen_to_expire_stays_gone_when_the_clock_goes_back() {
    let mut shard = Shard::new(0);
    shard.say("hsetex h px 5 fields 2 a 1 b 2");
    shard.say("hpersist h fields 1 b");
    shard.now_ms = 6;
    assert_eq!(shard.say("hget h a"), Reply::Nil);
    let mut loaded = Shard { store: load(1, &[&shard.changes.seal().0]), ..Shard::new(1) };
    assert_eq!(loaded.say("hkeys h"), Reply::Array(vec![bulk("b")]));
}

#[test]
fn at_the_memory_limit_a_fields_deadline_can_move_but_none_can_be_added() {
    let mut shard = Shard::new(0);
    shard.say("hset small a 1");
    shard.say("hsetex timed px 9 fields 1 a 1");
    let bytes = shard.store.memory_bytes();
    let limits = Limits { memory_bytes: bytes - 1, ..Limits::NONE };
    let mut refusal = |line| shard.execute_within(&words(line), limits).0.refusal;
    assert_eq!(refusal("hexpire small 9 fields 1 a"), Some(Refusal::Memory));
    assert_eq!(refusal("hgetex small ex 9 fields 1 a"), Some(Refusal::Memory));
    assert_eq!(refusal("hexpire timed 9 fields 1 a"), None);
    assert_eq!(shard.store.memory_bytes(), bytes);
}

#[test]
fn a_hash_whose_fields_expire_while_it_is_imported_leaves_no_key() {
    for fields in 1..40 {
        let (mut source, mut target) = (Shard::new(fields), Shard { now_ms: 99, ..Shard::new(0) });
        (0..fields).for_each(|n| _ = source.say(&format!("hsetex h px 5 fields 1 field{n} 1")));
        let (mut key, mut is_done) = (source.store.export().next().unwrap(), false);
        while !is_done {
            let mut batch = Vec::new();
            is_done = key.write(&mut batch, 1);
            target.store.import(&batch, &mut target.changes).unwrap();
            target.expire(100);
        }
        assert!(target.store.is_empty());
    }
}

/// At a hundredth of the size and of the limit.
#[test]
fn a_board_of_a_million_is_renamed_with_no_copy_in_memory() {
    let mut shard = Shard::new(0);
    (0..10_000).for_each(|n| _ = shard.say(&format!("zadd now {n} player:{n}")));
    shard.say("pexpire now 500");
    shard.say("set old x");
    let (log, before) = (shard.changes.seal().0, shard.store.digest());
    let limits =
        Limits { work: MAX_WORK / 100, memory_bytes: shard.store.memory_bytes(), ..Limits::NONE };
    assert_eq!(shard.execute_within(&words("rename now old"), limits).0.refusal, None);
    let replies = ["zcard old", "pttl old", "exists now"].map(|line| shard.say(line));
    assert_eq!(replies, [10_000, 500, 0].map(Reply::Int));
    let (redo, undo) = shard.changes.seal();
    assert_eq!(load(1, &[&log, &redo]).digest(), shard.store.digest());
    assert!(undo.bytes() < 100);
    shard.store.undo(undo);
    assert_eq!(shard.store.digest(), before);
}
