//! Collections that were once much larger, and so are shaped unlike new ones with the same members.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidemark_command::Reply;

use super::{Shard, bulk, load, words};
use crate::{Limits, Refusal};

/// One page of a scan whose command has `#` for its cursor: the next cursor, and the names.
fn page(shard: &mut Shard, line: &str, cursor: u64) -> (u64, Vec<String>) {
    let Reply::Array(reply) = shard.say(&line.replace('#', &cursor.to_string())) else { panic!() };
    let [next, Reply::Array(names)] = &reply[..] else { panic!() };
    (text(next).parse().unwrap(), names.iter().map(text).collect())
}

fn text(reply: &Reply) -> String {
    let Reply::Bulk(bytes) = reply else { panic!("{reply:?}") };
    String::from_utf8_lossy(bytes).into()
}

fn say_each(shard: &mut Shard, line: &str, numbers: impl IntoIterator<Item = usize>) {
    numbers.into_iter().for_each(|n| _ = shard.say(&line.replace('#', &n.to_string())));
}

fn work(shard: &mut Shard, line: &str) -> usize {
    shard.execute_within(&words(line), Limits::NONE).0.work
}

/// The set `s`, of which only the last members in the order of a scan are left, and the first.
fn scanned_out(members: usize, left: usize) -> Shard {
    let mut shard = Shard::new(0);
    say_each(&mut shard, "sadd s #", 0..members);
    let (_, names) = page(&mut shard, "sscan s # count 100000", 0);
    names[1..=members - left].iter().for_each(|name| _ = shard.say(&format!("srem s {name}")));
    shard
}

#[test]
fn a_scan_goes_on_in_a_reloaded_table_that_has_fewer_segments() {
    for (add, remove, scan) in [
        ("set # v", "del #", "scan # count 3"),
        ("sadd s #", "srem s #", "sscan s # count 3"),
        ("zadd z 0 #", "zrem z #", "zscan z # count 3"),
    ] {
        let mut old = Shard::new(7);
        say_each(&mut old, add, 0..1500);
        say_each(&mut old, remove, 300..1500);
        let mut new = Shard::new(7);
        say_each(&mut new, add, 0..300);
        new.store = load(7, &[new.changes.redo()]);

        let (mut cursor, mut seen_in_old) = (0, BTreeSet::new());
        while let (next @ 1.., names) = page(&mut old, scan, cursor) {
            seen_in_old.extend(names);
            let (mut rest, mut seen) = (next, seen_in_old.clone());
            while rest != 0 {
                let (next, names) = page(&mut new, scan, rest);
                seen.extend(names);
                rest = next;
            }
            assert_eq!(seen.len(), 300, "{scan}, from {next}");
            cursor = next;
        }
    }
}

#[test]
fn every_member_of_a_scanned_out_set_is_as_likely_to_be_drawn() {
    for (members, left) in [(20_000, 50), (400, 50), (50, 50)] {
        let (mut shard, mut draws) = (scanned_out(members, left), BTreeMap::new());
        for _ in 0..200 * left {
            *draws.entry(text(&shard.say("srandmember s"))).or_insert(0) += 1;
        }
        assert_eq!(draws.len(), left);
        assert!(draws.values().all(|times| (140..260).contains(times)), "{draws:?}");
    }
}

#[test]
fn passing_the_empty_segments_of_a_scanned_out_set_is_paid_for() {
    let mut shard = scanned_out(40_000, 1000);
    shard.say("copy s copy");
    for line in ["sscan # 0 count 2", "sintercard 1 # limit 3"] {
        let [sparse, dense] = ["s", "copy"].map(|key| work(&mut shard, &line.replace('#', key)));
        assert!(sparse > dense + 10_000, "{line}: {sparse} and {dense}");
    }
}

#[test]
fn many_draws_from_a_scanned_out_set_cost_no_more_than_listing_it() {
    let mut shard = scanned_out(40_000, 200);
    let (draws, listing) = (work(&mut shard, "spop s 40"), work(&mut shard, "smembers s"));
    assert!(draws < 2 * listing, "{draws} and {listing}");
}

#[test]
fn a_sorted_set_gives_memory_back_as_it_is_trimmed() {
    let scattered = |n: usize| n * 7919 % 10_000;
    for removal in ["zpopmin z", "zpopmax z", "zremrangebyrank z 100 100"] {
        let mut shard = Shard::new(0);
        (0..10_000).for_each(|n| _ = shard.say(&format!("zadd z {} m{n}", scattered(n))));
        let full = shard.store.memory_bytes();
        (0..7000).for_each(|_| _ = shard.say(removal));
        let left = shard.store.memory_bytes();
        assert!(left < full / 2, "{removal}: {left} of {full} bytes");
        assert_eq!(shard.store.digest(), load(0, &[shard.changes.redo()]).digest());
    }
}

#[test]
fn a_sorted_set_keeps_its_order_while_its_nodes_are_moved_down() {
    let (mut shard, mut model, mut rng) = (Shard::new(0), Vec::new(), StdRng::seed_from_u64(1));
    for step in 0..60_000 {
        let is_growing = step / 6000 % 2 == 0;
        if model.len() < 2 || rng.random_bool(if is_growing { 0.8 } else { 0.15 }) {
            let item = (rng.random_range(0..500), format!("m{step:05}"));
            shard.say(&format!("zadd z {} {}", item.0, item.1));
            model.insert(model.binary_search(&item).unwrap_err(), item);
        } else {
            let (_, member) = model.remove(rng.random_range(0..model.len()));
            assert_eq!(shard.say(&format!("zrem z {member}")), Reply::Int(1));
        }
        let rank = rng.random_range(0..model.len());
        let member = &model[rank].1;
        assert_eq!(shard.say(&format!("zrank z {member}")), Reply::Int(rank as i64));
        assert_eq!(shard.say(&format!("zrange z {rank} {rank}")), Reply::Array(vec![bulk(member)]));
    }
}

#[test]
fn a_refused_zadd_keeps_no_more_memory_than_a_refused_sadd() {
    let kept_by = |add: &str, member: &str| {
        let mut shard = Shard::new(0);
        shard.say(&format!("{add} key {member}"));
        let members: String = (0..100_000).map(|n| format!(" {member}{n}")).collect();
        let limits = Limits { memory_bytes: 500_000, ..Limits::NONE };
        let (execution, _) = shard.execute_within(&words(&format!("{add} key{members}")), limits);
        assert_eq!(execution.refusal, Some(Refusal::Memory));
        shard.store.memory_bytes()
    };
    let (sorted, plain) = (kept_by("zadd", "1 m"), kept_by("sadd", "m"));
    assert!(sorted <= plain, "{sorted} and {plain} bytes");
}

#[test]
fn a_sorted_set_counts_the_copies_that_it_keeps_of_deleted_members() {
    let (mut shard, padding) = (Shard::new(0), "x".repeat(10_000));
    say_each(&mut shard, &format!("zadd z # {padding}#"), 0..400);
    // These keep the leaves in use, and the branches above still divide them by the long names.
    (0..400).for_each(|n| _ = shard.say(&format!("zadd z {n}.5 {n}")));
    say_each(&mut shard, &format!("zrem z {padding}#"), 0..400);
    let counted = shard.store.memory_bytes();
    assert!(counted > 10 * padding.len(), "only {counted} bytes are counted");

    say_each(&mut shard, "zrem z #", 1..400);
    let counted = shard.store.memory_bytes();
    assert!(counted < padding.len(), "{counted} bytes are still counted");
}
