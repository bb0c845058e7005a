//! Where the view comes from, and when it is believed.

use std::net::SocketAddr;
use std::time::Duration;

use tidemark_client_core::{Failure, Mode};
use tidemark_dpr::{
    ClusterId, Epoch, Incarnation, MirrorStream, NodeId, Session, SessionId, ShardId, WorldLine,
};
use tidemark_proto::{ClientToWorker, EraId, View, WorkerToClient, Zone};

use crate::script::{Script, worker};

fn source(script: &Script) -> SocketAddr {
    script.addresses[&script.feed.unwrap()]
}

fn confirm(script: &mut Script, session: Session) -> u64 {
    script.core.confirm(script.now, session, None, 0);
    last_asked(script)
}

fn last_asked(script: &mut Script) -> u64 {
    script.drain();
    match script.messages.last() {
        Some(&(link, ClientToWorker::Confirm(number))) if Some(link) == script.feed => number,
        other => panic!("it last sent {other:?}"),
    }
}

#[test]
fn a_request_waits_for_the_first_view() {
    let mut script = Script::unfed(&[worker(0)]);
    script.start(1, Mode::Native, None);
    script.assert_quiet();
    script.feed_whole();
    assert_eq!(script.one_sent().to, worker(1));
}

#[test]
fn a_closed_feed_moves_through_the_seeds_and_then_the_members() {
    let mut script = Script::unfed(&[worker(9), worker(1)]);
    script.feed_whole();
    for next in [1, 0, 2, 9] {
        script.cut_link(script.feed.unwrap());
        script.pass_silently(10);
        assert_eq!(source(&script), worker(next));
    }
}

#[test]
fn a_silent_feed_moves_to_another_machine_and_puts_no_request_in_doubt() {
    let neighbour = SocketAddr::new(worker(0).ip(), 7001);
    let mut script = Script::unfed(&[worker(0), neighbour, worker(2)]);
    script.feed_whole();
    script.start(0, Mode::Native, None);
    let sent = script.one_sent();
    script.pass(1000);
    script.pass_silently(398);
    assert_eq!(source(&script), worker(0));
    script.pass_silently(2);
    assert_eq!(source(&script), worker(2));
    script.assert_quiet();
    assert!(script.core.links().is_open(sent.link));
}

#[test]
fn a_distant_client_gives_a_new_feed_eight_round_trips() {
    let mut script = Script::unfed(&Vec::from_iter((0..30).map(worker)));
    script.core.set_round_trip(Duration::from_millis(140));
    script.pass_silently(400);
    let second = script.feed;
    script.pass_silently(1118);
    assert_eq!(script.feed, second);
    script.pass_silently(2);
    assert_ne!(script.feed, second);
}

/// Worker 0 feeds the core, and shares a zone with this one.
fn in_zones(beside: u16, has_mirrors: bool) -> Script {
    let mut script = Script::unfed(&[worker(0)]);
    script.view.zones =
        [0, beside].map(|node| (NodeId(node), Zone("a".into()))).into_iter().collect();
    let stream = MirrorStream {
        worldline: WorldLine(1),
        epoch: Epoch(1),
        number: 1,
        mirror: Incarnation(1),
    };
    script.view.streams.extend(has_mirrors.then_some((ShardId(0), stream)));
    script.feed_whole();
    script.pass(1000);
    script
}

#[test]
fn a_silent_feed_moves_to_another_zone() {
    let mut script = in_zones(1, false);
    script.pass_silently(398);
    assert_eq!(source(&script), worker(0));
    script.pass_silently(2);
    assert_eq!(source(&script), worker(2));
}

#[test]
fn with_mirrors_a_standby_in_another_zone_takes_over_after_one_missed_confirmation() {
    let mut script = in_zones(2, true);
    let (old, number) = (script.feed.unwrap(), confirm(&mut script, Session::new(SessionId(1))));
    script.pass_silently(148);
    assert_eq!(source(&script), worker(0));
    script.pass_silently(2);
    assert_eq!(source(&script), worker(1));
    script.feed_whole();
    assert!(!script.core.links().is_open(old));
    assert_eq!(last_asked(&mut script), number);
    script.tell_feed(&WorkerToClient::Confirmed(number));
    assert!(script.done().result.is_ok());
}

#[test]
fn a_source_that_speaks_before_its_standby_is_kept() {
    let mut script = in_zones(2, true);
    let old = script.feed.unwrap();
    script.pass_silently(300);
    let standby = script.feed.unwrap();
    script.tell(old, &WorkerToClient::Confirmed(0));
    script.feed_whole();
    assert!(script.core.links().is_open(old) && !script.core.links().is_open(standby));
}

#[test]
fn a_confirmation_counts_only_from_the_feed_and_only_for_what_was_asked_before() {
    let mut script = Script::new();
    script.start(0, Mode::Native, None);
    let other_link = script.one_sent().link;
    let [first, second] = [1, 2].map(|id| confirm(&mut script, Session::new(SessionId(id))));
    script.tell(other_link, &WorkerToClient::Confirmed(second));
    script.tell_feed(&WorkerToClient::Confirmed(0));
    script.assert_quiet();
    script.tell_feed(&WorkerToClient::Confirmed(first));
    assert_eq!(script.done().session.id(), SessionId(1));
    script.assert_quiet();
}

#[test]
fn a_confirmation_is_asked_again_of_a_new_feed_and_needs_its_whole_view_first() {
    let mut script = Script::new();
    let number = confirm(&mut script, Session::new(SessionId(1)));
    let old = script.feed.unwrap();
    script.pass_silently(400);
    assert_eq!(last_asked(&mut script), number);
    script.tell(old, &WorkerToClient::Confirmed(number));
    script.tell_feed(&WorkerToClient::Confirmed(number));
    script.assert_quiet();
    script.feed_whole();
    script.tell_feed(&WorkerToClient::Confirmed(number));
    assert!(script.done().result.is_ok());
}

#[test]
fn a_session_from_a_newer_world_line_waits_for_the_view_to_catch_up() {
    let mut script = Script::new();
    let ahead = Session::restore(SessionId(1), WorldLine(2), 5, [], script.now.time);
    script.submit(ahead.clone(), 0);
    let number = confirm(&mut script, ahead);
    script.tell_feed(&WorkerToClient::Confirmed(number));
    script.assert_quiet();
    script.roll_back([0, 0, 0]);
    assert_eq!(script.one_sent().request.worldline, WorldLine(2));
    assert!(script.done().result.is_ok());
}

#[test]
fn the_view_of_another_cluster_is_never_taken() {
    let mut script = Script::new();
    let (ours, link) = (script.view.clone(), script.feed.unwrap());
    (script.view.cluster, script.view.revision.0) = (ClusterId(8), 99);
    script.feed_whole();
    assert_eq!(script.core.view(), Some(&ours));
    assert!(!script.core.links().is_open(link));
    assert!(script.core.refusal().unwrap().contains("different cluster"));
}

#[test]
fn the_view_of_a_cluster_that_has_gone_back_to_a_snapshot_is_never_taken() {
    let mut script = Script::new();
    let snapshot = script.view.clone();
    script.roll_back([0, 0, 0]);
    let ours = script.core.view().cloned();
    script.view = snapshot;
    script.view.eras.begin(tidemark_proto::EraId(1), &script.view.frontier);
    script.view.revision.0 = 99;
    script.feed_whole();
    assert_eq!(script.core.view(), ours.as_ref());
    assert!(script.core.refusal().unwrap().contains("has gone back"));
}

#[test]
fn a_view_from_a_later_era_is_taken_whatever_its_revision_and_is_never_left_for_the_old_one() {
    let mut script = Script::new();
    let snapshot = script.view.clone();
    // These raise the revision, and commit nothing.
    (0..3).for_each(|_| script.fence());
    let session = script.session_after(&[(0, 1)]);
    script.core.wait_committed(script.now, session, None, 0);

    let original = std::mem::replace(&mut script.view, snapshot);
    script.view.eras.begin(tidemark_proto::EraId(1), &script.view.frontier);
    script.feed_whole();
    script.roll_back([0, 0, 0]);
    script.fence();
    let (copy, link) = (script.view.clone(), script.feed.unwrap());
    assert_eq!(script.core.view(), Some(&copy));
    assert!(matches!(script.failure(), Failure::Lost(_)));

    script.view = original;
    script.feed_whole();
    assert_eq!(script.core.view(), Some(&copy));
    assert!(!script.core.links().is_open(link));
}

/// The core has joined a copy that was started from a snapshot. Returns the original's view.
fn join_a_copy(script: &mut Script) -> View {
    let original = script.view.clone();
    script.view.eras.begin(EraId(1), &script.view.frontier);
    script.view.revision.0 += 1;
    script.feed_whole();
    original
}

#[test]
fn an_original_that_runs_on_beside_its_copy_commits_nothing_for_the_copys_client() {
    let mut script = Script::new();
    let original = join_a_copy(&mut script);
    let session = script.session_after(&[(0, 1)]);
    script.core.wait_committed(script.now, session, None, 0);
    script.pass_silently(400);

    // It has committed nothing since the snapshot, so it looks as if it were only behind.
    let copy = std::mem::replace(&mut script.view, original);
    script.feed_whole();
    script.fence();
    script.commit([1, 1, 1]);
    script.assert_quiet();
    assert_eq!(script.core.view(), Some(&copy));

    script.pass_silently(10);
    script.view = copy;
    script.feed_whole();
    script.commit([1, 1, 1]);
    assert!(script.done().result.is_ok());
}

#[test]
fn a_worker_of_an_earlier_era_neither_confirms_the_view_nor_sets_the_uptime() {
    let mut script = Script::new();
    script.view = join_a_copy(&mut script);
    let number = confirm(&mut script, Session::new(SessionId(1)));
    script.pass_silently(400);
    script.view.uptime.now.0 += 1;
    script.feed_whole();
    script.tell_feed(&WorkerToClient::Confirmed(number));
    assert_eq!(script.core.view().unwrap().uptime.now.0, 0);
    script.assert_quiet();
}

#[test]
fn a_view_is_never_taken_from_a_cluster_that_has_forgotten_the_clients_era() {
    let mut script = Script::new();
    let ours = script.view.clone();
    script.view.revision.0 += 1;
    for era in 1..2000 {
        script.view.eras.begin(EraId(era), &script.view.frontier);
    }
    script.view.eras.forget_before(EraId(1998));
    script.feed_whole();
    assert_eq!(script.core.view(), Some(&ours));
}
