//! Requests that went unanswered.

use tidemark_client_core::{Call, Completion, Failure, Mode};
use tidemark_dpr::{
    Attempt, Edge, Incarnation, NodeId, Recovery, Session, ShardId, Stamp, Version, WorldLine,
};
use tidemark_proto::{Busy, Change, Outcome, Request};

use crate::script::{Script, Sent, ran};

const RETRY: Mode = Mode::Retry { stamp: Stamp(9) };

/// Starts a request, breaks its link, and returns its first and second attempts.
fn doubtful(script: &mut Script, deadline_ms: u64) -> (Sent, Sent) {
    script.start(1, Mode::Native, script.in_ms(deadline_ms));
    let first = script.one_sent();
    script.cut_link(first.link);
    script.pass(1);
    (first, script.one_sent())
}

#[test]
fn after_a_broken_link_the_very_same_request_is_sent_again() {
    let mut script = Script::new();
    script.start(1, Mode::Native, None);
    let first = script.one_sent();
    script.pass(2000);
    script.cut_link(first.link);
    script.pass(1);
    let second = script.one_sent();
    assert_eq!(second.request, Request { attempt: Attempt::Again, ..first.request });
    script.answer(first, ran(1));
    script.assert_quiet();
    script.answer(second, ran(1));
    assert_eq!(script.done().session.issued(), 1);
}

#[test]
fn a_request_takes_a_newer_stamp_only_while_no_attempt_at_it_can_have_run() {
    let mut script = Script::new();
    script.start(1, Mode::Native, None);
    let first = script.one_sent();
    script.answer(first, Outcome::Stale);
    script.commit([5; 3]);
    let second = script.one_sent();
    assert!(second.request.stamp > first.request.stamp);
    script.cut_link(second.link);
    script.commit([9; 3]);
    script.pass(1);
    assert_eq!(script.one_sent().request.stamp, second.request.stamp);
}

/// Starts a request to one worker on each kind of link: first the client's own, then a carried one.
fn on_both_links(script: &mut Script) -> [Sent; 2] {
    [false, true].map(|is_carried| {
        script.core.carry_requests(is_carried);
        script.start(1, Mode::Native, None);
        let sent = script.one_sent();
        assert_eq!(script.core.links().is_carried(sent.link), is_carried);
        sent
    })
}

#[test]
fn changing_to_the_other_kind_of_link_puts_nothing_in_doubt() {
    let mut script = Script::new();
    let (first, second) = (on_both_links(&mut script), on_both_links(&mut script));
    assert_eq!(first.map(|sent| sent.link), second.map(|sent| sent.link));
    for sent in first.into_iter().chain(second) {
        script.answer(sent, ran(1));
        assert_eq!(script.done().session.issued(), 1);
    }
    script.assert_quiet();
}

#[test]
fn when_either_link_to_a_worker_breaks_the_requests_on_both_are_sent_again() {
    for broken in 0..2 {
        let mut script = Script::new();
        let first = on_both_links(&mut script);
        script.cut_link(first[broken].link);
        assert!(!script.core.links().is_open(first[1 - broken].link));
        script.pass(1);
        for sent in first {
            let again = script.one_sent();
            assert_eq!(again.request, Request { attempt: Attempt::Again, ..sent.request });
            script.answer(sent, ran(1));
            script.assert_quiet();
            script.answer(again, ran(1));
            assert_eq!(script.done().session.issued(), 1);
        }
    }
}

#[test]
fn reconnecting_backs_off_to_a_tenth_of_a_second() {
    let mut script = Script::new();
    script.start(1, Mode::Native, None);
    for delay_ms in [1, 2, 4, 8, 16, 32, 64, 100, 100] {
        let link = script.one_sent().link;
        script.cut_link(link);
        script.pass(delay_ms - 1);
        script.assert_quiet();
        script.pass(1);
    }
}

#[test]
fn a_new_epoch_or_a_new_process_puts_requests_in_doubt() {
    let mut script = Script::new();
    script.start(1, Mode::Native, None);
    let first = script.one_sent();
    script.place(0, |placement| placement.epoch.0 += 1);
    script.assert_quiet();
    script.place(1, |placement| placement.epoch.0 += 1);
    assert_eq!(script.one_sent().request.attempt, Attempt::Again);

    let mut node = script.view.layout.nodes[&NodeId(1)].clone();
    node.workers[0].as_mut().unwrap().incarnation = Incarnation(2);
    script.change(Change::Node(NodeId(1), node));
    let third = script.one_sent();
    assert_eq!((third.to, third.request.serial), (first.to, first.request.serial));
    assert!(third.link != first.link && !script.core.links().is_open(first.link));
}

#[test]
fn a_doubtful_request_is_never_reported_as_not_run() {
    for refusal in [Outcome::Busy(Busy::NotServing), Outcome::OutOfMemory] {
        let mut script = Script::new();
        let (_, second) = doubtful(&mut script, 2);
        script.answer(second, refusal);
        script.assert_quiet();
        script.pass(1);
        assert_eq!(script.failure(), Failure::InDoubt);
    }
    let mut script = Script::new();
    let (_, second) = doubtful(&mut script, 100);
    script.answer(second, Outcome::Stale);
    assert_eq!(script.failure(), Failure::InDoubt);

    let mut unfed = Script::unfed(&[]);
    unfed.start(0, RETRY, unfed.in_ms(1));
    unfed.pass_silently(1);
    assert_eq!(unfed.failure(), Failure::InDoubt);
}

#[test]
fn a_refusal_that_the_shard_has_recorded_ends_a_doubtful_request() {
    let mut script = Script::new();
    let (_, second) = doubtful(&mut script, 100);
    script.answer(second, Outcome::Refused);
    assert_eq!(script.failure(), Failure::OutOfMemory);
}

#[test]
fn a_refusal_says_nothing_of_an_attempt_that_a_rollback_may_have_undone() {
    for loses_another_reply in [false, true] {
        let mut script = Script::new();
        script.start(1, Mode::Native, None);
        script.one_sent();
        script.roll_back([4, 4, 4]);
        let mut latest = script.one_sent();
        if loses_another_reply {
            script.cut_link(latest.link);
            script.pass(1);
            latest = script.one_sent();
        }
        script.answer(latest, Outcome::Refused);
        assert_eq!(script.failure(), Failure::InDoubt);
    }
}

#[test]
fn a_request_whose_every_attempt_was_refused_did_not_run() {
    let mut script = Script::new();
    script.start(0, Mode::Native, script.in_ms(1));
    script.start(1, Mode::Native, None);
    let sent = script.sent();
    script.answer(sent[0], Outcome::Busy(Busy::NotServing));
    script.answer(sent[1], Outcome::OutOfMemory);
    script.pass(1);
    assert_eq!([script.failure(), script.failure()], [Failure::OutOfMemory, Failure::NotRun]);
}

#[test]
fn a_late_reply_is_not_taken_for_the_next_request_in_its_slot() {
    let mut script = Script::new();
    script.start(0, Mode::Native, script.in_ms(5));
    let late = script.one_sent();
    script.pass(5);
    assert_eq!(script.failure(), Failure::InDoubt);
    script.start(0, Mode::Native, None);
    assert_eq!(script.one_sent().request.slot, late.request.slot);
    script.answer(late, ran(1));
    script.assert_quiet();
}

/// Starts a request of a megabyte, which is given up after a millisecond.
fn start_large_and_hasty(script: &mut Script) {
    let commands = &vec![0; 1 << 20];
    let (session, deadline) = (script.core.new_session(), script.in_ms(1));
    let call = Call { shard: ShardId(0), commands, operations: 1, mode: RETRY, deadline };
    script.core.submit(script.now, session, call, 0);
}

#[test]
fn requests_that_were_given_up_do_not_pile_up_on_a_silent_link() {
    let mut script = Script::new();
    script.start(0, Mode::Native, None);
    let patient = script.one_sent();
    for _ in 0..32 {
        start_large_and_hasty(&mut script);
        script.pass(1);
        assert_eq!(script.failure(), Failure::InDoubt);
    }
    assert!(script.core.links().out(patient.link).len() < 8 << 20);
    let again = script.sent().pop().unwrap();
    assert_eq!(again.request, Request { attempt: Attempt::Again, ..patient.request });
}

#[test]
fn a_link_that_answers_late_is_kept() {
    let mut script = Script::new();
    for _ in 0..8 {
        start_large_and_hasty(&mut script);
        let late = script.one_sent();
        script.pass(1);
        script.answer(late, ran(1));
        assert!(script.core.links().is_open(late.link));
    }
}

#[test]
fn a_doubtful_write_that_finds_no_memory_does_not_keep_out_other_requests() {
    let mut script = Script::new();
    let (write, second) = doubtful(&mut script, 1000);
    script.answer(second, Outcome::OutOfMemory);
    script.start(1, Mode::Native, None);
    for _ in 0..30 {
        script.pass(1);
        for sent in script.sent() {
            let is_write = sent.request.serial == write.request.serial;
            script.answer(sent, if is_write { Outcome::OutOfMemory } else { ran(1) });
        }
    }
    assert!(script.done().result.is_ok());
}

#[test]
fn the_loss_bound_does_not_hold_back_a_request_that_may_have_run() {
    let mut script = Script::new();
    let session = script.session_after(&[(0, 3)]);
    script.submit(session, 1);
    let first = script.one_sent();
    script.pass(950);
    script.cut_link(first.link);
    script.pass(1);
    assert_eq!(script.one_sent().request.attempt, Attempt::Again);
}

#[test]
fn a_retry_is_answered_only_once_it_is_committed() {
    let mut script = Script::new();
    script.start(1, RETRY, None);
    let sent = script.one_sent();
    assert_eq!(sent.request.attempt, Attempt::Retry);
    script.answer(sent, ran(5));
    script.commit([5, 4, 5]);
    script.assert_quiet();
    script.roll_back([5, 5, 5]);
    let done = script.done();
    assert_eq!((done.session.committed(), &done.result.unwrap().replies[..]), (1, &b"reply"[..]));
    script.assert_quiet();
}

#[test]
fn a_retry_that_is_rolled_back_is_tried_again_as_the_same_operation() {
    let mut script = Script::new();
    script.start(1, RETRY, None);
    let first = script.one_sent();
    script.answer(first, ran(5));
    script.roll_back([4, 4, 4]);
    let second = script.one_sent();
    assert_eq!((second.request.token, second.request.worldline.0), (first.request.token, 2));
    script.answer(second, ran(6));
    script.commit([5, 5, 5]);
    script.assert_quiet();
    script.commit([6, 6, 6]);
    assert_eq!(script.done().session.issued(), 1);
}

#[test]
fn a_retry_is_judged_by_the_cut_that_ended_its_world_line() {
    let mut script = Script::new();
    script.start(1, RETRY, None);
    let first = script.one_sent();
    script.answer(first, ran(5));
    // The client misses the rollback, and next hears of a cut that has used version 5 again.
    let recovery = Recovery::new([Version(4); 3].into_iter().collect(), script.now.wall);
    script.view.apply(&Change::RolledBack(WorldLine(1), recovery.into()));
    script.view.apply(&Change::Cut([Version(9); 3].into_iter().collect()));
    script.view.revision.0 += 2;
    script.feed_whole();
    assert_eq!(script.one_sent().request.worldline, WorldLine(2));
    script.assert_quiet();
}

/// Retries the session's next operation, which runs in `version`, and lets that time out.
fn retry_in(
    script: &mut Script,
    session: &Session,
    commands: &[u8],
    version: u64,
) -> Completion<u32> {
    let (shard, deadline) = (ShardId(1), script.in_ms(50));
    let call = Call { shard, commands, operations: 1, mode: RETRY, deadline };
    script.core.submit(script.now, session.clone(), call, 0);
    let sent = script.one_sent();
    script.answer_with(sent, ran(version), &version.to_le_bytes());
    script.pass(50);
    script.done()
}

#[test]
fn a_retry_that_times_out_gives_an_earlier_retrys_answer_once_that_is_committed() {
    let mut script = Script::new();
    let session = script.session_after(&[(0, 4)]);
    assert_eq!(retry_in(&mut script, &session, b"get", 5).result, Err(Failure::InDoubt));
    script.commit([4, 4, 4]);
    assert_eq!(retry_in(&mut script, &session, b"get", 6).result, Err(Failure::InDoubt));
    script.commit([5, 5, 5]);
    let done = retry_in(&mut script, &session, b"get", 7);
    assert_eq!(done.result.unwrap().replies[..], 5_u64.to_le_bytes());
    assert_eq!((done.session.issued(), done.session.committed()), (2, 2));
}

#[test]
fn a_retry_is_given_no_answer_to_another_operation() {
    for (commands, later) in [(&b"other"[..], 0), (b"get", 1)] {
        let mut script = Script::new();
        let mut session = script.core.new_session();
        retry_in(&mut script, &session, b"get", 5);
        script.commit([5, 5, 5]);
        session.record(Edge { shard: ShardId(1), version: Version(5) }, later, script.now.time);
        assert_eq!(retry_in(&mut script, &session, commands, 6).result, Err(Failure::InDoubt));
    }
}

#[test]
fn a_retry_is_given_no_earlier_answer_that_was_rolled_back() {
    let mut script = Script::new();
    let session = script.core.new_session();
    retry_in(&mut script, &session, b"get", 5);
    script.roll_back([4, 4, 4]);
    script.commit([5, 5, 5]);
    assert_eq!(retry_in(&mut script, &session, b"get", 6).result, Err(Failure::InDoubt));
}

#[test]
fn an_answer_that_no_retry_comes_back_for_is_dropped() {
    let mut script = Script::new();
    let session = script.core.new_session();
    retry_in(&mut script, &session, b"get", 5);
    for version in [5, 6] {
        script.pass(60_000);
        script.commit([version; 3]);
    }
    assert_eq!(retry_in(&mut script, &session, b"get", 7).result, Err(Failure::InDoubt));
}

#[test]
fn a_sessions_id_is_no_fixed_distance_from_its_clients() {
    let distance = |client: u128| {
        let mut core =
            tidemark_client_core::Core::<()>::new(tidemark_dpr::ClientId(client), Vec::new());
        core.new_session().id().0.wrapping_sub(client)
    };
    assert_ne!(distance(1), distance(2));
}

#[test]
fn a_chain_that_a_forgetful_shard_doubts_is_tried_until_its_timeout() {
    let mut script = Script::new();
    let (session, commands) = (script.core.new_session(), &tidemark_command::chain::PREFIX);
    let (mode, deadline) = (Mode::Native, script.in_ms(100));
    let call = Call { shard: ShardId(1), commands, operations: 1, mode, deadline };
    script.core.submit(script.now, session, call, 0);
    let first = script.one_sent();
    script.cut_link(first.link);
    script.pass(1);
    let second = script.one_sent();
    script.answer(second, Outcome::Doubted);
    assert_eq!(script.one_sent().request, Request { attempt: Attempt::Retry, ..first.request });
    script.pass(90);
    script.assert_quiet();
    script.pass(20);
    assert_eq!(script.failure(), Failure::InDoubt);
}
