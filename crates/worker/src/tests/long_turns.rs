//! Which turns a worker announces as long, so that its supervisor does not take them for a spin.

use std::cell::Cell;

use tidemark_command::Command;
use tidemark_dpr::{Epoch, Receipts, Versions, WallTime, long_turn};
use tidemark_log::{Footprint, Writer};
use tidemark_store::{Changes, Store};

use super::super::shard::Duty;
use super::*;

fn is_announced(turn: impl FnOnce()) -> bool {
    thread_local!(static IS_ANNOUNCED: Cell<bool> = const { Cell::new(false) });
    long_turn::begin_turn();
    long_turn::announce_next(|| IS_ANNOUNCED.set(true));
    turn();
    IS_ANNOUNCED.take()
}

fn with_a_set() -> Rig {
    let mut rig = Rig::serving(usize::MAX);
    rig.has_token = false;
    assert!(!is_announced(|| assert!(rig.ask(1, "sadd guild a b c").is_some())));
    rig
}

#[test]
fn a_long_command_is_announced_and_the_next_short_one_is_not() {
    let mut rig = with_a_set();
    assert!(is_announced(|| assert!(rig.ask(2, "srandmember guild -200000").is_some())));
    assert!(!is_announced(|| assert!(rig.ask(3, "scard guild").is_some())));
}

#[test]
fn many_short_commands_add_up_to_a_long_turn() {
    let mut rig = with_a_set();
    let frames: Vec<_> = (2..1000).map(|it| rig.request(it, "srandmember guild -200")).collect();
    assert!(is_announced(|| _ = rig.turn(Time(0), &frames)));
}

#[test]
fn a_hosted_gateways_rounds_share_one_turns_bound_on_work() {
    let (mut rig, mut serials) = (with_a_set(), 2..);
    let mut does_round_run = |time| {
        let requests =
            serials.by_ref().take(16).map(|it| rig.request(it, "srandmember guild -200"));
        let (requests, mut replies) = (requests.collect::<Vec<_>>().concat(), Vec::new());
        let now = Now { time, ..Now::default() };
        rig.worker.run_in_order(now, ClientId(2), &requests, &mut replies);
        let mut frames = Frames(&replies);
        (0..16).all(|_| frames.next_reply().is_some_and(|it| matches!(it.outcome, Outcome::Ran(_))))
    };
    assert!(does_round_run(Time(0)));
    assert!(!(0..1000).all(|_| does_round_run(Time(0))));
    assert!(does_round_run(Time(1)));
}

#[test]
fn sealing_a_large_version_and_undoing_it_are_announced() {
    let mut rig = with_a_set();
    rig.ask(2, &format!("set parcel {}", "x".repeat(20 << 20)));
    let shard = rig.worker.cx.shards.get_mut(SHARD).unwrap();
    assert!(is_announced(|| shard.seal(Time(0))));
    assert!(is_announced(|| shard.roll_back(Version(0), WorldLine(2), Time(0), &mut Vec::new())));
}

#[test]
fn keys_that_expire_on_many_shards_at_once_are_deleted_over_many_turns_and_fairly() {
    const SHARDS: usize = 600;
    const KEYS: usize = 200;
    let (mut worker, start) = (Rig::serving(usize::MAX).worker, Position::default());
    for id in ShardId::all(SHARDS).skip(1) {
        let (mut store, mut changes) = (Store::new(0), Changes::default());
        for key in (0..KEYS).map(|key| key.to_string()) {
            let mut line = Vec::new();
            encode_command(&mut line, &[b"psetex", key.as_bytes(), b"1", b"v"]);
            store.execute(Command::parse(&line).unwrap().0, WallTime(0), &mut changes, &mut vec![]);
        }
        let versions = Versions::new(id, SHARDS, Version(0), start);
        let writer = Writer::new(Epoch::default(), start, Footprint::default(), 1);
        let data = (store, Receipts::default());
        let mut shard = Shard::new(id, Epoch::default(), data, versions, writer);
        shard.duty = Duty::Serving;
        worker.cx.shards.insert(shard);
    }
    let keys = |worker: &Worker| worker.cx.shards.iter().skip(1).map(|it| it.store.len()).collect();
    let (mut before, mut has_more): (Vec<_>, _) = (keys(&worker), true);
    while has_more {
        has_more =
            worker.requests.expire(&mut worker.cx, Now { wall: WallTime(1), ..Now::default() });
        let after: Vec<usize> = keys(&worker);
        let deleted = before.iter().sum::<usize>() - after.iter().sum::<usize>();
        assert!(deleted <= 20_000, "one turn deleted {deleted} keys");
        assert!(!(after.contains(&0) && after.contains(&KEYS)), "a shard was passed over");
        before = after;
    }
    assert_eq!(before, [0; SHARDS - 1]);
}

#[test]
fn closing_thousands_of_links_that_await_a_confirmation_is_announced() {
    let mut rig = Rig::serving(usize::MAX);
    let links: Vec<_> = (0..3000).map(|_| rig.worker.links().accept()).collect();
    for &link in &links {
        rig.worker.handle_event(Now::default(), Event::Accepted(link, Trust::Client));
        rig.tell(link, ClientToWorker::Subscribe);
        rig.tell(link, ClientToWorker::Confirm(1));
    }
    let closings: Vec<_> = links.into_iter().map(Event::Closed).collect();
    assert!(is_announced(|| rig.worker.handle_events(Now::default(), &closings)));
}
