//! Each check can fail. Every cluster here breaks one rule, and the report must name that rule.

use std::collections::HashMap;
use std::time::Duration;

use tidemark_command::Reply::{self, Bulk, Double, Error, Int, Map, Nil, Pairs};

use super::fake::{Fake, Run};
use super::{assert_clean, play, settings};
use crate::report::Report;
use crate::run::Settings;

#[track_caller]
fn assert_blamed(report: &Report, rule: &str) {
    let is_named = report.complaints.iter().any(|complaint| complaint.contains(rule));
    assert!(is_named && report.wrong_answers > 0, "{rule}:\n{report}");
}

/// Plays `mix` against a cluster that serves the command `name` in its own way.
fn serving(
    mix: &str,
    name: &'static str,
    mut serve: impl FnMut(&[&[u8]], Run) -> Reply + Send + 'static,
) -> Report {
    let fake = Fake::new(|cluster| {
        cluster.server = Some(Box::new(move |words, run| match words[0] == name.as_bytes() {
            true => serve(words, run),
            false => run(words),
        }));
    });
    play(&fake, &settings(&format!("[mix]\n{}", mix.replace(' ', " = 1\n") + " = 1")))
}

/// The command runs as it should, but its reply is changed.
fn lying(mix: &str, name: &'static str, lie: fn(&mut Reply)) -> Report {
    serving(mix, name, move |words, run| {
        let mut reply = run(words);
        lie(&mut reply);
        reply
    })
}

/// The command answers as it should, but once, `sabotage` runs after it.
fn sabotaged(mix: &str, name: &'static str, sabotage: fn(&[&[u8]], Run)) -> Report {
    let mut sabotage = Some(sabotage);
    serving(mix, name, move |words, run| {
        let reply = run(words);
        sabotage.take().inspect(|sabotage| sabotage(words, run));
        reply
    })
}

fn add<const N: i64>(reply: &mut Reply) {
    match reply {
        Int(n) => *n += N,
        Double(x) => *x += N as f64,
        _ => {}
    }
}

fn pairs(reply: &mut Reply) -> &mut Vec<(Reply, Reply)> {
    let (Map(pairs) | Pairs(pairs)) = reply else { panic!("{reply:?} has no pairs") };
    pairs
}

#[test]
fn a_balance_that_no_order_of_trades_could_give_is_wrong() {
    assert_blamed(&lying("trade", "debit", add::<1>), "a debit must");
    assert_blamed(&lying("trade", "debit", add::<-1>), "a debit must");
    assert_blamed(&lying("trade", "incrby", add::<1>), "a balance must");
    assert_blamed(&lying("trade", "incrby", add::<-1>), "a balance must");
}

#[test]
fn a_debit_may_neither_fail_with_gold_nor_work_without() {
    assert_blamed(&serving("trade", "debit", |_, _| Error("INSUFFICIENT".into())), "a debit must");
    let overdrawn = serving("trade", "debit", |words, run| run(&[b"decrby", words[1], words[2]]));
    assert_blamed(&overdrawn, "a debit must");
}

/// Every balance as it was loaded. One player in a hundred has none.
fn loaded_gold(run: Run) -> HashMap<Vec<u8>, i64> {
    let entry = |player| {
        let key = format!("gold:{{{player}}}").into_bytes();
        let Int(gold) = run(&[b"incrby", &key, b"0"]) else { panic!() };
        (key, gold)
    };
    (0..600).map(entry).collect()
}

fn amount(words: &[&[u8]]) -> i64 {
    str::from_utf8(words[2]).unwrap().parse().unwrap()
}

/// Runs every command truly, but answers `name` from a book that only `counted` commands enter.
fn keeping_a_wrong_book(name: &'static str, counted: &'static [&str]) -> Report {
    let mut book = None;
    let fake = Fake::new(|cluster| {
        cluster.server = Some(Box::new(move |words, run| {
            let (book, reply) = (book.get_or_insert_with(|| loaded_gold(run)), run(words));
            let (Some(gold), Int(_)) = (book.get_mut(words[1]), &reply) else { return reply };
            let after = *gold + if words[0] == b"debit" { -amount(words) } else { amount(words) };
            if counted.iter().any(|name| name.as_bytes() == words[0]) {
                *gold = after;
            }
            if words[0] == name.as_bytes() && after > 1_000 { Int(after) } else { reply }
        }));
    });
    play(&fake, &settings("[mix]\ntrade = 1"))
}

#[test]
fn a_balance_must_show_every_debit_and_credit_that_was_answered_before() {
    assert_clean(&keeping_a_wrong_book("incrby", &["debit", "incrby"]));
    assert_blamed(&keeping_a_wrong_book("incrby", &[]), "a balance must");
    assert_blamed(&keeping_a_wrong_book("incrby", &["debit"]), "a balance must");
    assert_blamed(&keeping_a_wrong_book("incrby", &["incrby"]), "a balance must");
    assert_blamed(&keeping_a_wrong_book("debit", &["debit"]), "a debit must");
    assert_blamed(&keeping_a_wrong_book("debit", &["incrby"]), "a debit must");
}

#[test]
fn scores_and_inventories_are_exact() {
    assert_blamed(&lying("trade", "zincrby", add::<1>), "a score must");
    assert_blamed(&lying("purchase", "hincrby", add::<1>), "an inventory must");
    for lie in [
        |reply: &mut Reply| pairs(reply)[3].1 = Bulk(b"77".into()),
        |reply: &mut Reply| pairs(reply)[3] = pairs(reply)[4].clone(),
        |reply: &mut Reply| pairs(reply).truncate(15),
    ] {
        assert_blamed(&lying("inventory", "hgetall", lie), "an inventory must");
    }
}

#[test]
fn an_inventory_may_come_in_any_order() {
    assert_clean(&lying("inventory loot", "hgetall", |reply| pairs(reply).reverse()));
}

#[test]
fn a_state_that_is_stale_missing_or_another_players_is_wrong() {
    for mix in ["write_state read_state", "write_state peek", "write_state peek poke"] {
        let mut cache = HashMap::new();
        let stale = serving(mix, "get", move |words, run| {
            cache.entry(words[1].to_vec()).or_insert_with(|| run(words)).clone()
        });
        assert_blamed(&stale, "a state must");
        assert_blamed(&lying(mix, "get", |reply| *reply = Nil), "a state must");
        assert_blamed(&serving(mix, "get", |_, run| run(&[b"get", b"state:{5}"])), "a state must");
    }
    assert_blamed(&lying("poke", "set", |reply| *reply = Nil), "must answer OK");
}

#[test]
fn a_state_must_expire_on_time_neither_early_nor_late() {
    let at_speed = |speed, ttl_s| {
        let text = format!(
            "[world]\nstate_ttl_s = {ttl_s}\n[mix]\nread_state = 49\npeek = 49\nwrite_state = 1"
        );
        let mut settings = Settings { window: Duration::from_secs(2), ..settings(&text) };
        settings.workload.rate = 10_000.0;
        play(&Fake::new(|cluster| cluster.clock_speed = speed), &settings)
    };
    assert_clean(&at_speed(1, 1));
    assert_blamed(&at_speed(0, 1), "duly expired");
    assert_blamed(&at_speed(1_000, 100), "a state must");
}

#[test]
fn a_rank_must_be_possible_on_its_board() {
    assert_blamed(&lying("rank", "zrevrank", add::<600>), "a rank must");
    assert_blamed(&lying("rank", "zrevrank", |reply| *reply = Int(0)), "a rank must");
    let last = serving("trade rank", "zrevrank", |words, run| {
        let mut size = run(&[b"zcard", words[1]]);
        add::<-1>(&mut size);
        size
    });
    assert_blamed(&last, "a rank must");
}

#[test]
fn a_top_ten_must_be_whole_sorted_and_true() {
    for lie in [
        |reply: &mut Reply| pairs(reply).swap(1, 2),
        |reply: &mut Reply| pairs(reply).truncate(9),
        |reply: &mut Reply| add::<1>(&mut pairs(reply)[0].1),
        |reply: &mut Reply| add::<-1>(&mut pairs(reply)[9].1),
        |reply: &mut Reply| pairs(reply)[0].0 = Bulk(b"999999".into()),
    ] {
        assert_blamed(&lying("top", "zrevrange", lie), "a top ten must");
    }
    let beheaded = serving("top", "zrevrange", |words, run| {
        run(&[words[0], words[1], b"1", b"10", b"withscores"])
    });
    assert_blamed(&beheaded, "a top ten must");
}

#[test]
fn a_top_ten_must_have_those_who_have_risen_to_lead() {
    let mut first_seen = HashMap::new();
    let stale = serving("trade top", "zrevrange", move |words, run| {
        first_seen.entry(words[1].to_vec()).or_insert_with(|| run(words)).clone()
    });
    let without_second = serving("trade top", "zrevrange", |words, run| {
        let mut reply = run(&[words[0], words[1], b"0", b"10", b"withscores"]);
        pairs(&mut reply).remove(1);
        reply
    });
    for report in [stale, without_second] {
        assert_blamed(&report, "a top ten must");
        // A check of the asker's own place alone would catch one in ten at most.
        assert!(report.wrong_answers * 8 > report.answers_checked, "{report}");
    }
}

#[test]
fn the_audit_checks_every_rank_and_top_ten_exactly() {
    let audited = |name: &'static str, lie: fn(&mut Reply)| {
        let fake = Fake::new(|cluster| {
            cluster.serves_the_audit = true;
            cluster.server = Some(Box::new(move |words, run| {
                let mut reply = run(words);
                if words[0] == name.as_bytes() && words[1] == b"board:{0}" {
                    lie(&mut reply);
                }
                reply
            }));
        });
        play(&fake, &settings(""))
    };
    let one_place_off =
        |reply: &mut Reply| *reply = if *reply == Int(17) { Int(18) } else { reply.clone() };
    assert_blamed(&audited("zrevrank", one_place_off), "audit: Rank");
    assert_blamed(&audited("zrevrange", |reply| pairs(reply).swap(8, 9)), "audit: Top");
    assert_blamed(&audited("zrange", |reply| pairs(reply).swap(3, 4)), "audit: Top");
    assert_blamed(&audited("zrange", |reply| add::<1>(&mut pairs(reply)[0].1)), "audit: Page");
}

#[test]
fn the_audit_after_a_restart_finds_what_the_disks_did_not_hold() {
    let restarted = |command: &'static [&[u8]]| {
        let fake = Fake::new(|_| ());
        let restart = || {
            fake.call(command);
            Ok(())
        };
        Report::new(fake.run(&settings(""), Some(&restart)).unwrap())
    };
    assert_clean(&restarted(&[b"get", b"gold:{1}"]));
    assert_blamed(&restarted(&[b"incr", b"gold:{1}"]), "after the restart, audit: gold is not");
    assert_blamed(&restarted(&[b"del", b"inv:{1}"]), "after the restart, audit: Inventory");
}

#[test]
fn a_match_must_be_the_lowest_first_of_those_who_joined() {
    assert_blamed(&lying("matchmake", "zadd", add::<1>), "0 or 1");
    for lie in [
        |reply: &mut Reply| pairs(reply).reverse(),
        |reply: &mut Reply| pairs(reply).iter_mut().for_each(|pair| add::<1>(&mut pair.1)),
    ] {
        assert_blamed(&lying("matchmake", "zpopmin", lie), "a match must");
    }
    let greedy = serving("matchmake", "zpopmin", |words, run| run(&[words[0], words[1], b"11"]));
    assert_blamed(&greedy, "a match must");
    assert_blamed(&serving("matchmake", "zpopmin", |_, _| Pairs(Vec::new())), "a match must");
    let short = serving("matchmake", "zpopmin", |words, run| run(&[words[0], words[1], b"9"]));
    assert_blamed(&short, "a match must");
}

#[test]
fn the_audit_finds_one_coin_made_or_moved() {
    let made = sabotaged("rank", "zrevrank", |_, run| drop(run(&[b"incrby", b"gold:{1}", b"1"])));
    assert_blamed(&made, "gold is not conserved");
    let moved = sabotaged("rank", "zrevrank", |_, run| {
        run(&[b"incrby", b"gold:{1}", b"1"]);
        run(&[b"decrby", b"gold:{2}", b"1"]);
    });
    assert_blamed(&moved, "with the wrong players");
    assert_blamed(&moved, "audit: Gold");
}

#[test]
fn the_audit_finds_a_change_that_no_operation_saw() {
    let after_peek = |sabotage| sabotaged("peek", "get", sabotage);
    let looted = after_peek(|_, run| drop(run(&[b"hincrby", b"inv:{7}", b"3", b"1"])));
    assert_blamed(&looted, "audit: Inventory { player: 7 }");
    let intruded = after_peek(|_, run| drop(run(&[b"zadd", b"board:{0}", b"1", b"nobody"])));
    assert_blamed(&intruded, "audit: Size { board: 0 }");
    let raised = sabotaged("rank", "zrevrank", |w, run| drop(run(&[b"zincrby", w[1], b"1", w[2]])));
    assert_blamed(&raised, "audit: Score");
    let erased = sabotaged("rank", "zrevrank", |_, run| drop(run(&[b"del", b"state:{7}"])));
    assert_blamed(&erased, "audit: State { player: 7 }");
    let dropped =
        sabotaged("matchmake", "zadd", |words, run| drop(run(&[b"zrem", words[1], words[3]])));
    assert_blamed(&dropped, "the queues do not hold");
}

#[test]
fn a_cluster_that_keeps_what_it_said_was_lost_is_wrong() {
    let fake = Fake::new(|cluster| (cluster.rollback_every, cluster.undoes) = (Some(1_013), false));
    assert_blamed(&play(&fake, &settings("[mix]\nloot = 1")), "an inventory must");
}

#[test]
fn a_session_must_be_told_of_exactly_what_the_cut_took() {
    let understating = |mix| {
        let fake = Fake::new(|cluster| {
            (cluster.rollback_every, cluster.understates_losses) = (Some(1_013), true)
        });
        play(&fake, &settings(&format!("[skew]\nactor = 1\n[mix]\n{mix} = 1")))
    };
    assert_blamed(&understating("loot"), "does not agree with the cut");
    assert_blamed(&understating("peek"), "but sessions were told of");
}
