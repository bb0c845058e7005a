//! What is pushed back ends up as it would have if it had never been popped.

use tidemark_command::annex::Annex;
use tidemark_command::popped::{ClaimTerms, Popped};
use tidemark_dpr::{Version, WorldLine};

use super::*;

fn note_of(shard: &mut Shard, pop: &str) -> Vec<u8> {
    let (mut pop, mut replies) = (words(pop), Vec::new());
    Annex::attach_pop_note(&mut pop, &[]);
    let (command, now) = (Command::parse(&pop).unwrap().0, WallTime(shard.now_ms));
    shard.store.execute(command, now, &mut shard.changes, &mut replies);
    let (_, rest) = Reply::decode(&replies).unwrap();
    let Ok((Reply::Bulk(note), [])) = Reply::decode(rest) else { panic!("it has no note") };
    note
}

/// Runs a pop, and returns the push that undoes it.
fn pop(shard: &mut Shard, pop: &str, push: &str) -> Vec<u8> {
    let mut push = words(push);
    Annex::attach_pop_note(&mut push, &note_of(shard, pop));
    push
}

/// Hands the shard to an owner that has only its snapshot.
fn fail_over(shard: &mut Shard, version: u64) {
    let snapshot = super::snapshot_at_rest(&shard.store, 4096);
    (shard.store, shard.changes) = (load(version + 7, &[&snapshot]), Changes::default());
    shard.store.begin_version(Version(version));
}

fn loans(shard: &Shard) -> usize {
    shard.store.export().filter(|key| key.database().is_internal()).count()
}

fn play(shard: &mut Shard, lines: &str) {
    for line in lines.split(';') {
        match line.parse::<u64>() {
            Ok(ms) => shard.now_ms += ms,
            Err(_) => _ = shard.say(line),
        }
        while shard.expire(100) {}
    }
}

#[test]
fn an_element_that_is_put_back_meets_the_fate_that_it_would_have() {
    let (list, zset) = (("blpop k 0", "lpush k a"), ("bzpopmin k 0", "zadd k nx 1 a"));
    for (setup, (taking, undoing), meanwhile) in [
        ("rpush k a b", list, "rpush k c;del other"),
        ("rpush k a", list, "del k"),
        ("rpush k a", list, "flushall"),
        ("rpush k a b", list, "flushdb;rpush k c"),
        ("rpush k a b", list, "expire k 0"),
        ("rpush k a b", list, "rename k j;rpush k c;rename j i"),
        ("rpush k a b;rpush j c", list, "rename j k"),
        ("rpush k a b", list, "ltrim k 1 0"),
        ("rpush k a b", list, "ltrim k 0 99"),
        ("rpush k a", list, "lrem k 0 a"),
        ("rpush k a b a", list, "lrem k -1 a"),
        ("rpush k a a b", ("blmpop 0 1 k left count 2", "lpush k a a"), "lrem k 1 a"),
        ("rpush k a;pexpire k 100", list, "50"),
        ("rpush k a;pexpire k 100", list, "150"),
        ("rpush k a b;pexpire k 100", list, "150;rpush k c;pexpire k 100"),
        ("rpush k a b;pexpire k 100", list, "pexpire k 500;rpop k;150"),
        ("rpush k a b;pexpire k 100", list, "persist k;150"),
        ("rpush k a b", list, "pexpire k 100;150"),
        ("zadd k 1 a;pexpire k 100", zset, "zrem k b"),
        ("zadd k 1 a 2 b", zset, "zadd k 3 a"),
        ("zadd k 1 a 2 b", zset, "zrem k a"),
        ("zadd k 1 a 2 b", zset, "zadd k 3 a;zpopmax k"),
        ("zadd k 1 a 2 b", zset, "zadd k 3 a;zremrangebyscore k 3 3"),
        ("zadd k 1 a 2 b;zadd j 3 c;pexpire k 100", zset, "zunionstore k 2 k j;150"),
        ("zadd k 1 a 2 b;zadd j 2 b", zset, "zdiffstore k 2 k j"),
        ("zadd k 1 a 2 b;zadd j 3 c", zset, "zunionstore k 1 j"),
        ("zadd k 1 a 2 b", zset, "zrangestore k k 0 -1"),
        ("zadd k 1 a 2 b", zset, "rename k j;zadd k 5 a"),
        ("zadd k 1 a 2 b 3 c", ("bzmpop 0 1 k max count 2", "zadd k nx 2 b 3 c"), "zrem k c"),
        ("rpush k a c b", list, "sort k alpha store k"),
        ("rpush k a b;rpush {k}j c", list, "sort {k}j alpha store k"),
        ("rpush k a b", list, "rename k j;del k"),
        ("rpush k a b", list, "rename k j;del j"),
        ("rpush k a", list, "set k 1"),
        ("zadd k 1 a 2 b", zset, "zremrangebyscore k 0 1"),
        ("zadd k 1 a 2 b", zset, "zremrangebyscore k (1 2"),
        ("zadd k 1 a 2 b", ("bzmpop 0 1 k min", zset.1), "zremrangebyrank k 0 -1"),
    ] {
        let mut untouched = Shard::new(1);
        play(&mut untouched, &format!("{setup};{meanwhile}"));
        for between in [|_: &mut Shard, _| {}, fail_over] {
            let mut popped = Shard::new(1);
            play(&mut popped, setup);
            let push = pop(&mut popped, taking, undoing);
            between(&mut popped, 1);
            play(&mut popped, meanwhile);
            between(&mut popped, 2);
            // A second one finds nothing on loan.
            (0..2).for_each(|_| _ = popped.execute(&push));
            assert_eq!(popped.store.digest(), untouched.store.digest(), "{setup}; {meanwhile}");
            assert_eq!(loans(&popped), 0, "{setup}; {meanwhile}");
        }
    }
}

#[test]
fn elements_return_to_their_order_whichever_comes_back_first() {
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let mut shard = Shard::new(1);
        shard.say("lpush k 1 2 3 4 5");
        let before = shard.store.digest();
        let pushes = [
            pop(&mut shard, "brpop k 0", "rpush k 1"),
            pop(&mut shard, "blmpop 0 1 k right count 2", "rpush k 3 2"),
            pop(&mut shard, "brpop k 0", "rpush k 4"),
        ];
        order.into_iter().for_each(|at| _ = shard.execute(&pushes[at]));
        assert_eq!(shard.store.digest(), before, "{order:?}");
        assert_eq!(loans(&shard), 0, "{order:?}");
    }
}

#[test]
fn a_removal_that_came_before_the_pop_or_does_not_stand_drops_nothing() {
    let mut shard = Shard::new(1);
    play(&mut shard, "flushall;del k;rpush k a");
    let push = pop(&mut shard, "blpop k 0", "lpush k a");
    shard.execute(&in_database(1, &words("flushdb")));
    let removal = words("del k");
    let (request, changes) = ((Command::parse(&removal).unwrap().0, []), &mut shard.changes);
    shard.store.execute_if(request, WallTime(1), changes, &mut Vec::new(), Limits::NONE, |_| false);
    shard.changes = Changes::default();
    shard.say("del k");
    shard.store.undo(shard.changes.seal().1);
    shard.execute(&push);
    assert_eq!(shard.say("lpop k"), bulk("a"));
}

#[test]
fn a_new_owner_restores_the_deadline_and_heeds_its_own_removals() {
    for (meanwhile, left_ms) in [("del j", 100), ("del k", -2), ("flushall", -2)] {
        let mut shard = Shard::new(1);
        play(&mut shard, "rpush k a;pexpire k 100");
        let push = pop(&mut shard, "blpop k 0", "lpush k a");
        fail_over(&mut shard, 1);
        shard.say(meanwhile);
        shard.execute(&push);
        assert_eq!(shard.say("pttl k"), Reply::Int(left_ms));
    }
}

#[test]
fn a_new_owner_heeds_a_removal_that_the_last_one_ran() {
    let mut shard = Shard::new(1);
    shard.say("rpush k a b");
    let push = pop(&mut shard, "blpop k 0", "lpush k a");
    shard.say("del k");
    for other in 0..5000 {
        shard.say(&format!("rpush {other} a b"));
        note_of(&mut shard, &format!("blpop {other} 0"));
        shard.say(&format!("del {other}"));
    }
    fail_over(&mut shard, 1);
    shard.execute(&push);
    assert_eq!(shard.say("exists k"), Reply::Int(0));
}

#[test]
fn a_loan_ends_with_its_delivery_or_after_a_day() {
    for (setup, taking) in [("rpush k a b c", "blpop k 0"), ("zadd k 1 a 2 b 3 c", "bzpopmin k 0")]
    {
        let mut shard = Shard::new(1);
        shard.say(setup);
        let (mut delivery, bytes) = (words("lpop k 0"), shard.store.memory_bytes());
        Annex::attach_delivered_note(&mut delivery, &note_of(&mut shard, taking));
        assert!(shard.store.memory_bytes() <= bytes);
        shard.say("rename k j");
        assert_eq!((loans(&shard), shard.store.len()), (2, 1));
        shard.execute(&delivery);
        assert_eq!(loans(&shard), 0);

        shard.say("rename j k");
        note_of(&mut shard, taking);
        play(&mut shard, "86399999");
        assert_eq!(loans(&shard), 1);
        play(&mut shard, "1");
        assert_eq!(loans(&shard), 0);
    }
}

/// Runs a pop whose reply waits for its commit, and returns the command that claims it.
fn withhold(shard: &mut Shard, pop: &str, worldline: u32) -> Vec<u8> {
    withhold_on(shard, pop, ClaimTerms { worldline, lost_claims: 0 })
}

fn withhold_on(shard: &mut Shard, pop: &str, terms: ClaimTerms) -> Vec<u8> {
    let (mut pop, mut replies) = (words(pop), Vec::new());
    Annex::attach_pop_note(&mut pop, &terms.encode());
    let (command, now) = (Command::parse(&pop).unwrap().0, WallTime(shard.now_ms));
    shard.store.execute(command, now, &mut shard.changes, &mut replies);
    Popped::decode(&replies).unwrap().claim(command.database()).unwrap()
}

fn return_loans(shard: &mut Shard, since: u32) {
    let is_due = |worldline: WorldLine, _, has_had_time| worldline.0 >= since && has_had_time;
    shard.store.return_loans(WallTime(shard.now_ms), &mut shard.changes, is_due);
}

#[test]
fn a_withheld_pop_is_either_claimed_or_returned_by_its_shard_even_after_a_failover() {
    for (setup, pop, read) in [
        ("rpush k a b c", "blpop k 0", "lrange k 0 -1"),
        ("rpush k a b c", "blmpop 0 1 k right count 2", "lrange k 0 -1"),
        ("zadd k 1.5 a 2 b 3 c", "bzpopmax k 0", "zrange k 0 -1 withscores"),
        ("zadd k 1.5 a 2 b 3 c", "bzmpop 0 1 k min count 2", "zrange k 0 -1 withscores"),
    ] {
        let shard = &mut Shard::new(0);
        shard.say(setup);
        let whole = shard.say(read);
        let claims = [withhold(shard, pop, 1), withhold(shard, pop, 1)];
        fail_over(shard, 2);
        return_loans(shard, 1);
        assert_eq!((shard.say(read), loans(shard)), (whole.clone(), 0), "{pop}");
        assert_eq!(claims.map(|it| shard.execute(&it)), [Reply::Int(0), Reply::Int(0)]);

        let claim = withhold(shard, pop, 1);
        let rest = shard.say(read);
        return_loans(shard, 2);
        assert_eq!(shard.execute(&claim), Reply::Int(1), "an earlier world-line's was returned");
        return_loans(shard, 1);
        assert_eq!(shard.say(read), rest, "a claimed one was returned");
    }
}

#[test]
fn a_withheld_pop_can_be_claimed_after_a_flush_or_by_any_clock_until_a_day_has_been_served() {
    let shard = &mut Shard::new(0);
    shard.say("rpush k a");
    let claim = withhold(shard, "blpop k 0", 1);
    play(shard, "del k;flushall;1000000000");
    assert_eq!(shard.execute(&claim), Reply::Int(1));
    *shard.store.uptime() = Some(std::time::Duration::from_secs(86_400));
    return_loans(shard, 1);
    assert_eq!(loans(shard), 0);
}

#[test]
fn a_pop_of_the_longest_element_can_be_withheld_and_claimed() {
    let (shard, mut replies) = (&mut Shard::new(0), Vec::new());
    shard.say(&format!("rpush k {}", "x".repeat(63 << 20)));
    let mut pop = words("blpop k 0");
    Annex::attach_pop_note(&mut pop, &ClaimTerms::default().encode());
    let (command, now) = (Command::parse(&pop).unwrap().0, WallTime(shard.now_ms));
    let limits = crate::Limits { work: crate::MAX_WORK, ..crate::Limits::NONE };
    let (hint, changes) = (&crate::Hint::NONE, &mut shard.changes);
    let ran = shard.store.execute_within((command, []), hint, now, changes, &mut replies, limits);
    assert_eq!(ran.refusal, None);
    let claim = Popped::decode(&replies).unwrap().claim(command.database()).unwrap();
    assert_eq!(shard.execute(&claim), Reply::Int(1));
}

#[test]
fn a_withheld_pop_does_not_log_its_element_on_a_full_disk() {
    let (shard, mut pop) = (&mut Shard::new(0), words("blpop k 0"));
    shard.say(&format!("rpush k {}", "x".repeat(20_000)));
    Annex::attach_pop_note(&mut pop, &ClaimTerms::default().encode());
    let (command, now) = (Command::parse(&pop).unwrap().0, WallTime(shard.now_ms));
    let limits = crate::Limits { is_disk_full: true, ..crate::Limits::NONE };
    let (hint, mut changes, mut replies) = (&crate::Hint::NONE, Changes::default(), Vec::new());
    shard.store.execute_within((command, []), hint, now, &mut changes, &mut replies, limits);
    assert!(replies.len() > 20_000 && changes.redo_len() < 1000, "{}", changes.redo_len());
}

#[test]
fn each_lost_claim_doubles_the_time_for_the_next() {
    for (lost_claims, seconds, wins) in
        [(0, 0, 0), (1, 15, 1), (1, 16, 0), (2, 31, 1), (255, 40_000, 0)]
    {
        let shard = &mut Shard::new(0);
        shard.say("rpush k a");
        let claim = withhold_on(shard, "blpop k 0", ClaimTerms { worldline: 1, lost_claims });
        *shard.store.uptime() = Some(std::time::Duration::from_secs(seconds));
        return_loans(shard, 1);
        assert_eq!(shard.execute(&claim), Reply::Int(wins), "{lost_claims} lost, {seconds} s");
        assert_eq!(shard.say("llen k"), Reply::Int(1 - wins));
    }
}
