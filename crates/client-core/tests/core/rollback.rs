//! Commits, and what sessions are told when a world-line ends.

use tidemark_client_core::{Failure, Mode};
use tidemark_dpr::{Attempt, Position, Rollback, WorldLine};
use tidemark_proto::{Change, Phase, Request};

use crate::script::{Script, ran};

fn lost(kept: u64, issued: u64) -> Failure {
    Failure::Lost(Rollback { worldline: WorldLine(2), kept, issued })
}

#[test]
fn a_wait_ends_when_the_newest_operation_is_committed_or_its_time_is_up() {
    let mut script = Script::new();
    let session = script.session_after(&[(0, 3), (1, 4)]);
    script.core.wait_committed(script.now, session.clone(), script.in_ms(10), 0);
    script.core.wait_committed(script.now, session, None, 0);
    script.commit([3, 3, 9]);
    script.assert_quiet();
    script.pass(10);
    let timed_out = script.done();
    assert_eq!((timed_out.result, timed_out.session.committed()), (Err(Failure::NotRun), 1));
    script.commit([4, 4, 9]);
    assert_eq!(script.done().session.committed(), 2);
    assert_eq!(script.core.pending(), 0);
}

#[test]
fn a_request_in_flight_is_sent_again_in_the_new_world_line_and_old_replies_are_ignored() {
    let mut script = Script::new();
    let session = script.session_after(&[(0, 3)]);
    script.submit(session, 1);
    let old = script.one_sent();
    script.roll_back([3, 3, 3]);
    let new = script.one_sent();
    let (worldline, attempt) = (WorldLine(2), Attempt::Again);
    assert_eq!(new.request, Request { worldline, attempt, after: None, ..old.request });
    script.answer(old, ran(4));
    script.assert_quiet();
    script.answer(new, ran(4));
    assert_eq!(script.done().session.issued(), 2);
}

#[test]
fn a_loss_is_told_only_once_fenced_wherever_the_session_waits() {
    let mut script = Script::new();
    let session = script.session_after(&[(0, 3), (1, 4)]);
    script.place(2, |placement| placement.phase = Phase::Loading(Position::default()));
    script.submit(session.clone(), 0);
    script.one_sent();
    script.submit(session.clone(), 2);
    script.core.wait_committed(script.now, session.clone(), None, 0);
    script.pass(900);
    script.submit(session, 1);

    script.roll_back([3, 3, 3]);
    script.commit([9, 9, 3]);
    script.assert_quiet();
    script.fence();
    (0..4).for_each(|_| assert_eq!(script.failure(), lost(1, 2)));
    script.assert_quiet();
}

#[test]
fn sessions_that_wait_to_hear_of_their_loss_leave_the_slots_to_others() {
    let mut script = Script::new();
    let doomed = script.session_after(&[(0, 4)]);
    (0..1024).for_each(|_| script.submit(doomed.clone(), 1));
    script.start(1, Mode::Native, None);
    assert_eq!(script.sent().len(), 1024);
    script.roll_back([3, 3, 3]);
    assert_eq!(script.one_sent().request.attempt, Attempt::First);
}

#[test]
fn a_session_goes_on_only_after_it_acknowledges() {
    let mut script = Script::new();
    let mut session = script.session_after(&[(0, 3), (1, 4)]);
    script.roll_back([3, 3, 3]);
    script.fence();
    for _ in 0..2 {
        script.submit(session, 0);
        let done = script.done();
        assert_eq!(done.result, Err(lost(1, 2)));
        session = done.session;
    }
    session.acknowledge(WorldLine(2), &script.view.frontier).unwrap();
    script.submit(session, 0);
    let sent = script.one_sent();
    script.answer(sent, ran(4));
    assert_eq!(script.done().session.issued(), 2);
}

#[test]
fn a_session_that_slept_through_a_forgotten_rollback_has_expired() {
    let mut script = Script::new();
    let session = script.session_after(&[(0, 3)]);
    script.roll_back([3, 3, 3]);
    script.fence();
    script.change(Change::Forget(WorldLine(1)));
    script.submit(session, 0);
    assert_eq!(script.failure(), Failure::Expired);
}

#[test]
fn a_request_in_flight_through_a_forgotten_rollback_is_in_doubt() {
    let mut script = Script::new();
    let session = script.session_after(&[(0, 3)]);
    script.submit(session, 0);
    script.one_sent();
    script.roll_back([2, 2, 2]);
    script.change(Change::Forget(WorldLine(1)));
    script.fence();
    assert_eq!(script.failure(), Failure::InDoubt);
}
