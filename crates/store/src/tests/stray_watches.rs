//! Transactions whose client may have left a watch on another connection.

use tidemark_command::{Watcher, slot_of};

use super::*;
use crate::Refusal;

/// A connection of one client's, at a gateway of its own.
fn on(connection: u64, round: u64) -> Watcher {
    Watcher { slot: slot_of(b"k"), client: 7, group: connection, connection, round }
}

fn with_watcher(line: &str, watcher: Watcher) -> Vec<u8> {
    encode(&line.split(' ').map(Vec::from).chain(watcher.to_pair()).collect::<Vec<_>>())
}

fn watch(shard: &mut Shard, id: u8, watcher: Watcher) {
    shard.execute(&with_watcher(&format!("watch k \0id:{id}"), watcher));
}

fn sale(own_watches: &str, watcher: Watcher) -> Vec<u8> {
    let condition = with_watcher(&format!("unwatch{own_watches}"), watcher);
    encode(&[b"exec".to_vec(), condition, words("incr {k}sold")])
}

fn runs(shard: &mut Shard, watcher: Watcher) -> bool {
    matches!(shard.execute(&sale("", watcher)), Reply::Array(_))
}

fn waits(shard: &mut Shard, watcher: Watcher) -> bool {
    shard.execute_within(&sale("", watcher), Limits::NONE).0.refusal == Some(Refusal::Held)
}

/// Connection 1 has had a watch for a while, and its key has changed.
fn with_broken_watch() -> Shard {
    let mut shard = Shard::new(1);
    watch(&mut shard, 1, on(1, 0));
    shard.say("set k 0");
    shard.now_ms += 5000;
    shard
}

#[test]
fn a_stray_fails_a_transaction_once_its_shard_has_been_loaded_again() {
    let mut shard = Shard::new(1);
    watch(&mut shard, 1, on(1, 0));
    shard.now_ms += 5000;
    assert!(runs(&mut shard, on(2, 0)));
    let (mut cursor, mut snapshot) = (shard.begin_snapshot(), Vec::new());
    while !shard.store.snapshot_step(&mut cursor, &mut snapshot, usize::MAX) {}
    shard.store = load(1, &[&snapshot]);
    shard.say("flushall");
    assert!(shard.store.is_empty());
    assert!(!runs(&mut shard, on(2, 1)));
}

#[test]
fn a_stray_fails_one_transaction_of_each_connection_however_often_that_runs() {
    let mut shard = with_broken_watch();
    for connection in 2..5 {
        let outcomes = [0, 0, 1, 0].map(|round| runs(&mut shard, on(connection, round)));
        assert_eq!(outcomes, [false, false, true, false]);
    }
    watch(&mut shard, 2, on(1, 0));
    shard.say("set k 1");
    shard.now_ms += 5000;
    assert!(!runs(&mut shard, on(2, 2)), "a later watch in the same record counts anew");
}

#[test]
fn a_watch_of_its_own_hides_no_stray() {
    let mut shard = with_broken_watch();
    shard.execute(&with_watcher("watch {k}price \0id:2", on(2, 0)));
    assert!(!matches!(shard.execute(&sale(" {k}price \0id:2", on(2, 0))), Reply::Array(_)));
}

#[test]
fn another_clients_watch_is_no_stray_and_nor_is_one_that_is_over() {
    let mut shard = with_broken_watch();
    assert!(runs(&mut shard, Watcher { client: 8, ..on(2, 0) }));
    assert!(runs(&mut shard, Watcher { group: 1, ..on(3, 0) }));
    shard.execute(&with_watcher("watch", on(1, 0)));
    assert!(runs(&mut shard, on(4, 0)));
}

#[test]
fn a_transaction_waits_a_second_for_the_strays_that_it_found_and_for_no_later_one() {
    let mut shard = Shard::new(1);
    watch(&mut shard, 1, on(1, 0));
    shard.say("set k 0");
    assert!(waits(&mut shard, on(2, 0)) && waits(&mut shard, on(3, 0)));
    shard.now_ms += 1000;
    assert!(!runs(&mut shard, on(3, 0)));
    shard.execute(&with_watcher("watch", on(1, 0)));
    watch(&mut shard, 2, on(1, 1));
    shard.say("set k 1");
    assert!(runs(&mut shard, on(2, 0)));
}

#[test]
fn an_old_record_goes_with_the_transaction_that_it_fails() {
    let mut shard = with_broken_watch();
    shard.now_ms += 3_600_000;
    assert_eq!([2, 3].map(|connection| runs(&mut shard, on(connection, 0))), [false, true]);
}

#[test]
fn a_record_of_very_many_watches_still_guards() {
    let mut shard = with_broken_watch();
    (2..200).for_each(|id| watch(&mut shard, id, on(1, 0)));
    shard.now_ms += 5000;
    assert!(!runs(&mut shard, on(2, 0)));
}
