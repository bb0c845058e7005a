//! Watches, and the elements that are promised to blocked commands.

use super::*;
use crate::{Hint, Refusal, Takers, Want};

const WATCH: &str = "watch k \0id:1";
const SHORT: Limits = Limits { work: 10_000, ..Limits::NONE };

fn long_push() -> Vec<u8> {
    words(&format!("rpush k{}", " x".repeat(100)))
}

fn transaction() -> Vec<u8> {
    let condition = words(&format!("un{WATCH}"));
    encode(&[b"exec".to_vec(), condition, words("rpush k first"), long_push()])
}

fn runs(shard: &mut Shard) -> bool {
    matches!(shard.execute(&transaction()), Reply::Array(_))
}

#[test]
fn a_change_that_is_taken_back_ends_no_watch() {
    let anothers = encode(&[b"exec".to_vec(), words("rpush k first"), long_push()]);
    for refused in [transaction(), anothers] {
        let mut shard = Shard::new(1);
        shard.say(WATCH);
        assert!(shard.execute_within(&refused, SHORT).0.refusal.is_some());
        assert!(runs(&mut shard));
        assert!(!runs(&mut shard), "a watch serves one transaction");
    }
}

#[test]
fn a_transaction_that_is_turned_down_after_it_has_run_keeps_its_watches() {
    let (mut shard, encoded) = (Shard::new(1), transaction());
    shard.say(WATCH);
    let (request, changes) = ((Command::parse(&encoded).unwrap().0, []), &mut shard.changes);
    shard.store.execute_if(request, WallTime(1), changes, &mut Vec::new(), Limits::NONE, |_| false);
    assert!(runs(&mut shard));
}

#[test]
fn a_refusal_brings_back_no_watch_that_an_earlier_request_ended() {
    let mut shard = Shard::new(1);
    shard.say(WATCH);
    shard.say("rpush k changed");
    assert!(shard.execute_within(&long_push(), SHORT).0.refusal.is_some());
    assert!(!runs(&mut shard));
}

#[test]
fn a_used_watch_serves_a_second_attempt_and_crowds_out_no_other() {
    let mut shard = Shard::new(1);
    shard.say(WATCH);
    for n in 2..30 {
        let watch = format!("watch {{k}}price \0id:{n}");
        let sale = encode(&[b"exec".to_vec(), words(&format!("un{watch}")), words("incr {k}sold")]);
        shard.say(&watch);
        (0..2).for_each(|_| assert!(matches!(shard.execute(&sale), Reply::Array(_))));
    }
    assert!(runs(&mut shard));
}

#[test]
fn a_watch_that_no_gateway_has_prepared_is_refused() {
    for watch in ["watch a", "watch a b"] {
        assert!(matches!(Shard::new(1).say(watch), Reply::Error(_)));
    }
}

/// Has so many blocked commands wait for the list `q`.
fn set_takers(shard: &mut Shard, of_list: usize) {
    let pop = words("blpop q 0");
    let key = shard.store.key_id(&Want::all_of(Command::parse(&pop).unwrap().0)[0]);
    shard.store.set_awaited(key, Some(Takers { of_list, of_zset: 0 }));
}

/// Whether one request with these commands may run.
fn is_allowed(shard: &mut Shard, lines: &str) -> bool {
    let encoded: Vec<_> = lines.split("; ").map(words).collect();
    let mut commands = encoded.iter().map(|it| Command::parse(it).unwrap().0);
    let (request, hint) = ((commands.next().unwrap(), commands), &Hint::NONE);
    let (limits, out) = (Limits { keeps_promises: true, ..Limits::NONE }, &mut Vec::new());
    let done =
        shard.store.execute_within(request, hint, WallTime(1), &mut shard.changes, out, limits);
    done.refusal.inspect(|&refusal| assert_eq!(refusal, Refusal::Promised)).is_none()
}

#[test]
fn no_command_removes_an_element_that_a_blocked_command_would_have_had_in_redis() {
    let shard = &mut Shard::new(1);
    set_takers(shard, 2);
    assert!(!is_allowed(shard, "lpush q a; ltrim q 0 0; lpush q b; ltrim q 0 0"));
    assert_eq!(shard.say("llen q"), Reply::Int(0));
    assert!(is_allowed(shard, "zadd q 1 other-type; del q; lpush q a b c; lpop q"));
    for removal in ["lpop q", "ltrim q 0 0", "del q", "set q text", "rename q r", "flushall"] {
        assert!(!is_allowed(shard, removal), "{removal}");
    }
    set_takers(shard, 1);
    assert!(is_allowed(shard, "lpop q") && !is_allowed(shard, "lpop q"));
}

#[test]
fn a_rollback_that_takes_a_promised_element_is_not_blamed_on_the_next_command() {
    let shard = &mut Shard::new(1);
    set_takers(shard, 1);
    assert!(is_allowed(shard, "lpush q a"));
    shard.store.undo(shard.changes.seal().1);
    assert!(is_allowed(shard, "set other 1"));
}
