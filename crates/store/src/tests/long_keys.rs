//! A command that touches little of a long key does little work, and logs little.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidemark_command::Reply;

use super::{Shard, bulk, load, words};
use crate::Limits;

const LEN: usize = 3000;

fn filled() -> Shard {
    let mut shard = Shard::new(0);
    for n in 0..LEN {
        for line in ["rpush l m#", "zadd z # m#", "zadd y # m#", "sadd s m#", "hset h m# v"] {
            shard.say(&line.replace('#', &n.to_string()));
        }
    }
    shard.changes.seal();
    shard
}

/// Its reply, its work, and the bytes that it logs.
fn measure(shard: &mut Shard, line: &str) -> (Reply, usize, usize) {
    let (execution, reply) = shard.execute_within(&words(line), Limits::NONE);
    (Reply::decode(&reply).unwrap().0, execution.work, shard.changes.seal().0.len())
}

#[test]
fn a_change_deep_in_a_list_pays_only_for_the_search_and_logs_one_element() {
    let mut shard = filled();
    let (_, search_work, _) = measure(&mut shard, "lpos l m1500");
    for line in ["linsert l before m1500 new", "linsert l after m1499 new", "lrem l 1 m1500"] {
        let (_, work, logged) = measure(&mut shard, line);
        assert!(work < search_work + 1000 && logged < 20, "{line}: {work}, {logged}");
    }
    let around = Reply::Array(["m1499", "new", "new", "m1501"].map(bulk).into());
    assert_eq!(shard.say("lrange l 1499 1502"), around);
    assert_eq!(shard.say("lpos l m1501 rank -1"), Reply::Int(1502));
}

#[test]
fn insertions_move_few_elements_however_they_are_aimed() {
    let aims: [fn(usize) -> String; 4] = [
        |_| "before m1500".into(),
        |_| "after m0".into(),
        |n| format!("before {}", n.checked_sub(1).map_or("m9".into(), |it| it.to_string())),
        |n| {
            format!(
                "{} {}",
                ["before", "after"][n % 2],
                n.checked_sub(1).map_or("m9".into(), |it| it.to_string())
            )
        },
    ];
    for aim in aims {
        let (mut shard, mut model) = (filled(), Vec::from_iter((0..LEN).map(|n| format!("m{n}"))));
        for n in 0..4000 {
            let aim = aim(n);
            shard.say(&format!("linsert l {aim} {n}"));
            let (side, pivot) = aim.split_once(' ').unwrap();
            let at = model.iter().position(|it| it == pivot).unwrap();
            model.insert(at + usize::from(side == "after"), n.to_string());
        }
        assert!(shard.changes.effects() < 4000 * 50, "{}: {}", aim(1), shard.changes.effects());
        assert_eq!(shard.say("lrange l 0 -1"), Reply::Array(model.iter().map(bulk).collect()));
    }
}

#[test]
fn a_page_or_a_limited_count_is_little_work() {
    let mut shard = filled();
    let page = |names: [&str; 2]| Reply::Array(names.map(bulk).into());
    for (line, expected) in [
        ("zintercard 2 z y limit 5", Reply::Int(5)),
        ("zintercard 2 s z limit 5", Reply::Int(5)),
        ("sintercard 2 s s limit 5", Reply::Int(5)),
        ("sort z by nosort desc limit 1 2", page(["m2998", "m2997"])),
        ("sort_ro z by nosort limit 1500 2 get #", page(["m1500", "m1501"])),
        ("sort l by nosort desc limit 1500 2", page(["m1499", "m1498"])),
    ] {
        let (reply, work, _) = measure(&mut shard, line);
        assert!(reply == expected && work < 5000, "{line}: {reply:?}, {work}");
    }
}

#[test]
fn a_rename_neither_reads_nor_logs_the_value() {
    let mut shard = filled();
    shard.say("setrange text 100000 x");
    shard.changes.seal();
    assert!(measure(&mut shard, "rename text other").2 < 20);
    for key in ["l", "z", "s", "h"] {
        let (_, work, logged) = measure(&mut shard, &format!("rename {key} new"));
        assert!(work < 2000 && logged < 20, "{key}: {work}, {logged}");
    }
}

#[test]
fn bits_are_counted_and_found_in_long_strings_as_one_by_one() {
    let (mut rng, mut shard) = (StdRng::seed_from_u64(0), Shard::new(0));
    for round in 0..600 {
        let mut bytes = vec![[0, 0xff][round % 2]; rng.random_range(1..2000)];
        for _ in 0..[1, 3, 3000][round % 3] {
            let at = rng.random_range(0..bytes.len());
            bytes[at] = rng.random();
        }
        shard.execute(&super::encode(&[&b"set"[..], b"k", &bytes]));
        let first = rng.random_range(0..8 * bytes.len());
        let last = rng.random_range(first..8 * bytes.len());
        let is_set = |bit: &usize| bytes[bit / 8] << (bit % 8) >= 0x80;
        let count = (first..=last).filter(is_set).count();
        assert_eq!(shard.say(&format!("bitcount k {first} {last} bit")), Reply::Int(count as i64));
        for wanted in [false, true] {
            let found = (first..=last).find(|bit| is_set(bit) == wanted).map_or(-1, |it| it as i64);
            let line = format!("bitpos k {} {first} {last} bit", u8::from(wanted));
            assert_eq!(shard.say(&line), Reply::Int(found));
        }
    }
}

#[test]
fn a_union_pays_less_than_half_of_what_adding_its_members_would() {
    let mut shard = filled();
    let members: String = (0..LEN).map(|n| format!(" {n} m{n}")).collect();
    let (_, adding, _) = measure(&mut shard, &format!("zadd x{members}"));
    let (reply, uniting, _) = measure(&mut shard, "zunionstore all 1 z");
    assert!(reply == Reply::Int(LEN as i64) && uniting < adding / 2, "{uniting}, {adding}");
}

/// Few names, so that each is often a rename's old name and another's new one, in either database.
#[test]
fn a_snapshot_is_exact_through_renames_and_their_undoing() {
    const LINES: &[&str] = &[
        "rename K K",
        "rename K K",
        "rename K K",
        "renamenx K K",
        "del K",
        "set K N",
        "append K N",
        "pexpire K 9999N",
        "persist K",
        "rpush K N N N",
        "lpop K",
        "zadd K N N N N",
        "zpopmin K",
        "hset K N N",
        "hdel K N",
        "hpexpire K 9999N fields 1 N",
        "sadd K N N N N N N N N N N",
        "spop K 8",
        "xadd K * f N",
    ];
    for seed in 0..3000 {
        let (mut rng, mut shard) = (StdRng::seed_from_u64(seed), Shard::new(seed));
        let (keys, mut redo) = (rng.random_range(2..12), Vec::new());
        let mut play = |shard: &mut Shard, most| {
            for _ in 0..rng.random_range(0..most) {
                let mut fill = |it| match it {
                    'K' => format!("k{}", rng.random_range(0..keys)),
                    'N' => rng.random_range(0..30).to_string(),
                    _ => it.to_string(),
                };
                let line =
                    *LINES.choose(&mut StdRng::seed_from_u64(shard.now_ms ^ seed << 20)).unwrap();
                let command = words(&line.chars().map(&mut fill).collect::<String>());
                shard.execute(&super::in_database(rng.random_range(0..2), &command));
                shard.now_ms += 1;
            }
        };
        play(&mut shard, 200);
        shard.changes.seal();
        play(&mut shard, 6);
        let (mut cursor, mut snapshot) = (shard.begin_snapshot(), Vec::new());
        if seed % 3 == 0 {
            let undo = shard.changes.seal().1;
            shard.store.undo(undo);
        }
        while !shard.store.snapshot_step(&mut cursor, &mut snapshot, 1) {
            play(&mut shard, 4);
            redo.extend(shard.changes.seal().0);
            play(&mut shard, 3);
            let undo = shard.changes.seal().1;
            shard.store.undo(undo);
        }
        play(&mut shard, 4);
        redo.extend(shard.changes.seal().0);
        assert_eq!(load(seed, &[&snapshot, &redo]).digest(), shard.store.digest(), "seed {seed}");
    }
}
