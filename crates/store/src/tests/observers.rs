//! What a request that is taken back does to watches.

use super::*;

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
fn a_watch_that_no_gateway_has_prepared_is_refused() {
    for watch in ["watch a", "watch a b"] {
        assert!(matches!(Shard::new(1).say(watch), Reply::Error(_)));
    }
}
