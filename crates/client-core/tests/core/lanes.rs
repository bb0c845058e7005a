//! Sending, slots, and being held back.

use std::time::Duration;

use tidemark_client_core::{Call, Failure, Mode};
use tidemark_dpr::{
    Attempt, ClusterId, Edge, Position, Session, SessionId, ShardId, Stamp, Version, WorldLine,
};
use tidemark_proto::{
    Busy, ClientToWorker, Outcome, Phase, Release, ReplyLimit, TokenClaim, TrustedToWorker,
};

use crate::script::{Script, ran, worker};

#[test]
fn a_request_goes_to_its_shards_worker_after_a_hello_and_carries_one_edge() {
    let mut script = Script::new();
    let session = script.session_after(&[(0, 4), (1, 5)]);
    script.submit(session, 2);
    let sent = script.one_sent();
    assert_eq!((sent.to, sent.request.attempt), (worker(2), Attempt::First));
    assert_eq!(sent.request.after, Some(Edge { shard: ShardId(1), version: Version(5) }));
    let hello = script.messages.iter().find(|(link, _)| *link == sent.link);
    assert!(matches!(hello, Some((_, ClientToWorker::Hello { cluster: Some(ClusterId(7)), .. }))));
    let mut told = script.messages.iter().filter(|(link, _)| *link == sent.link);
    assert!(told.any(|(_, message)| matches!(message, ClientToWorker::RequestsFor(_))));

    script.answer(sent, ran(6));
    let done = script.done();
    assert_eq!((done.session.issued(), &done.result.unwrap().replies[..]), (3, &b"reply"[..]));
}

#[test]
fn requests_beyond_the_slots_wait_in_order_and_a_reused_slot_has_a_higher_serial() {
    let mut script = Script::new();
    let ids: Vec<_> = (0..1030).map(SessionId).collect();
    for &id in &ids {
        script.submit_as(
            tidemark_dpr::Session::new(id),
            0,
            Mode::Token { stamp: Stamp(9), made_in: WorldLine(1) },
            None,
        );
    }
    let first = script.sent();
    assert_eq!(first.len(), 1024);
    script.answer(first[100], ran(1));
    let mut later = vec![script.one_sent()];
    for &earlier in first[101..].iter().chain(&first[..100]) {
        script.answer(earlier, ran(1));
        later.extend(script.sent());
    }
    assert_eq!(later.len(), 6);
    for ((earlier, later), &session) in first[100..].iter().zip(later).zip(&ids[1024..]) {
        let next = later.request;
        assert_eq!(next.token, Some(TokenClaim { session, number: 1, made_in: WorldLine(1) }));
        assert_eq!((next.slot, next.stamp), (earlier.request.slot, Stamp(9)));
        assert!(next.serial > earlier.request.serial);
    }
}

#[test]
fn behind_four_unanswered_batches_requests_gather_and_hold_up_no_other_worker() {
    let mut script = Script::new();
    let mut send = |count: usize| {
        (0..count).for_each(|_| script.start(0, Mode::Native, None));
        script.sent()
    };
    let batches = [2, 1, 1, 1, 3, 4].map(&mut send);
    assert_eq!(batches.each_ref().map(Vec::len), [2, 1, 1, 1, 0, 0]);
    script.session_after(&[(1, 1)]);
    script.answer(batches[0][0], ran(1));
    assert_eq!(script.sent().len(), 0);
    script.answer(batches[0][1], ran(1));
    assert_eq!(script.sent().len(), 7);
}

#[test]
fn a_busy_shard_is_probed_by_one_request_at_growing_intervals_and_holds_up_no_other() {
    let mut script = Script::new();
    (0..5).for_each(|_| script.start(0, Mode::Native, None));
    script.sent().into_iter().for_each(|sent| script.answer(sent, Outcome::Busy(Busy::NotServing)));
    script.session_after(&[(1, 1)]);
    for pause_ms in [2, 4, 8, 16, 20, 20] {
        script.pass(pause_ms - 1);
        script.assert_quiet();
        script.pass(1);
        let probe = script.one_sent();
        assert_eq!(probe.request.attempt, Attempt::First);
        script.answer(probe, Outcome::Busy(Busy::NotServing));
    }
    script.pass(20);
    let probe = script.one_sent();
    script.answer(probe, ran(1));
    assert_eq!(script.sent().len(), 4);
}

#[test]
fn the_first_pause_is_as_long_as_the_reason_for_it_needs() {
    for (why, pause_ms) in [(Busy::TurnSpent, 1), (Busy::Uncommitted, 4), (Busy::RepliesUnsent, 8)]
    {
        let mut script = Script::new();
        script.start(0, Mode::Native, None);
        let sent = script.one_sent();
        script.answer(sent, Outcome::Busy(why));
        script.pass(pause_ms - 1);
        script.assert_quiet();
        script.pass(1);
        script.one_sent();
    }
}

#[test]
fn long_requests_that_are_deferred_take_turns_and_hold_up_no_short_one() {
    let mut script = Script::new();
    (0..1100).for_each(|_| script.start(0, Mode::Native, None));
    let mut deferred = 0;
    while deferred < 1100 {
        let sent = script.sent();
        assert!(!sent.is_empty(), "the lane has paused");
        deferred += sent.len();
        sent.into_iter().for_each(|sent| script.answer(sent, Outcome::Deferred));
    }
    script.session_after(&[(0, 1)]);
    script.pass(10);
    let offered = script.one_sent();
    script.answer(offered, Outcome::Deferred);
    script.pass(10);
    let offered = script.one_sent();
    script.answer(offered, ran(1));
    assert_eq!(script.sent().len(), 2);
}

#[test]
fn a_long_request_with_room_for_its_reply_does_not_wait_behind_a_crowd_without() {
    let mut script = Script::new();
    let (small, large) = (ReplyLimit::at_least(64 << 10), ReplyLimit::at_least(1 << 20));
    for limit in [small; 100].into_iter().chain([large]) {
        let (shard, mode, session) = (ShardId(0), Mode::Native, script.core.new_session());
        let call = Call { shard, commands: b"op", operations: 1, mode, deadline: None };
        script.core.submit_for(script.now, session, call, limit, Default::default(), 0);
    }
    script.sent().into_iter().for_each(|sent| script.answer(sent, Outcome::Deferred));
    let mut leaders = [(); 2].map(|()| {
        script.pass(10);
        let offered = script.sent();
        assert_eq!(offered.len(), 2);
        offered.iter().for_each(|&sent| script.answer(sent, Outcome::Deferred));
        offered[0].request.reply_limit
    });
    leaders.sort();
    assert_eq!(leaders, [small, large]);
}

#[test]
fn each_shards_deferred_requests_lead_in_turn() {
    let mut script = Script::new();
    (0..2).for_each(|shard| script.start(shard, Mode::Native, None));
    script.sent().into_iter().for_each(|sent| script.answer(sent, Outcome::Deferred));
    let mut leaders = [(); 2].map(|()| {
        script.pass(10);
        let offered = script.sent();
        offered.iter().for_each(|&sent| script.answer(sent, Outcome::Deferred));
        offered[0].request.shard
    });
    leaders.sort();
    assert_eq!(leaders, [ShardId(0), ShardId(1)]);
}

#[test]
fn a_deferred_request_says_how_many_versions_it_has_waited() {
    let mut script = Script::new();
    script.start(0, Mode::Native, None);
    let first = script.one_sent();
    script.answer(first, Outcome::Deferred);
    script.commit([9, 9, 9]);
    script.pass(10);
    assert_eq!(script.one_sent().request.versions_waited, 9);
}

#[test]
fn a_request_that_has_been_deferred_says_when_its_deadline_is_near() {
    let pleas = |timeout_ms: u64| {
        let mut script = Script::new();
        let deadline = script.now.time + std::time::Duration::from_millis(timeout_ms);
        script.start(0, Mode::Native, Some(deadline));
        let attempt = |_| {
            let sent = script.one_sent();
            script.answer(sent, Outcome::Deferred);
            script.pass(timeout_ms / 10);
            sent.request.is_near_deadline
        };
        (0..10).map(attempt).collect::<Vec<_>>()
    };
    assert_eq!(pleas(3000), [[false; 8].as_slice(), &[true; 2]].concat());
    assert_eq!(pleas(600), [[false].as_slice(), &[true; 9]].concat());
}

#[test]
fn a_short_max_loss_leaves_a_deferred_request_no_less_time_to_run() {
    let mut script = Script::unfed(&[crate::script::worker(0)]);
    script.view.settings.max_loss = std::time::Duration::from_millis(100);
    script.feed_whole();
    script.start(0, Mode::Native, Some(script.now.time + std::time::Duration::from_millis(500)));
    let first = script.one_sent();
    script.pass(150);
    script.answer(first, Outcome::Deferred);
    script.pass(10);
    assert!(script.one_sent().request.is_near_deadline);
}

#[test]
fn a_retry_that_waits_for_memory_holds_up_no_other_request() {
    let mut script = Script::new();
    script.start(0, Mode::Retry { stamp: Stamp(9) }, None);
    let retry = script.one_sent();
    script.answer(retry, Outcome::OutOfMemory);
    script.session_after(&[(0, 1)]);
    script.pass(10);
    assert_eq!(script.one_sent().request.attempt, Attempt::Retry);
}

#[test]
fn a_deferred_request_that_may_have_run_keeps_its_slot() {
    let mut script = Script::new();
    script.start(0, Mode::Native, None);
    let first = script.one_sent();
    script.cut_link(first.link);
    for _ in 0..2 {
        script.pass(5);
        let again = script.one_sent();
        assert_eq!(again.request.serial, first.request.serial);
        script.answer(again, Outcome::Deferred);
    }
}

#[test]
fn a_new_layout_ends_a_pause() {
    let mut script = Script::new();
    script.start(0, Mode::Native, None);
    let sent = script.one_sent();
    script.answer(sent, Outcome::Busy(Busy::NotServing));
    script.place(0, |placement| placement.owner.0 = 2);
    let again = script.one_sent();
    assert_eq!((again.to, again.request.attempt), (worker(2), Attempt::First));
}

#[test]
fn a_request_that_times_out_in_its_lane_did_not_run_and_is_never_sent() {
    let mut script = Script::new();
    script.place(0, |placement| placement.phase = Phase::Loading(Position::default()));
    for deadline_ms in [90, 10, 90] {
        script.start(0, Mode::Native, script.in_ms(deadline_ms));
    }
    script.pass(9);
    script.assert_quiet();
    script.pass(1);
    assert_eq!(script.failure(), Failure::NotRun);
    script.place(0, |placement| placement.phase = Phase::Serving);
    assert_eq!(script.sent().len(), 2);
}

#[test]
fn a_session_is_held_back_at_nine_tenths_of_the_loss_bound_and_blocks_no_other() {
    let mut script = Script::new();
    let session = script.session_after(&[(0, 3), (1, 4)]);
    script.pass(899);
    script.submit(session.clone(), 2);
    script.one_sent();
    script.pass(1);
    (0..2000).for_each(|_| script.submit(session.clone(), 2));
    script.assert_quiet();
    script.session_after(&[(2, 4)]);

    script.commit([3, 3, 3]);
    script.assert_quiet();
    script.commit([4, 4, 4]);
    assert_eq!(script.sent().len(), 1023);
}

/// The monotonic clock stands still meanwhile, and the session's first operation stays uncommitted.
#[test]
fn a_session_that_ages_while_its_machine_is_suspended_is_held_back_too() {
    let mut script = Script::new();
    let session = script.session_after(&[(0, 3)]);
    script.now.wall.0 += 3000;
    script.pass(1);
    script.submit(session, 1);
    assert!(script.sent().is_empty(), "a loss could span three seconds");
    script.commit([3, 0, 0]);
    script.one_sent();
}

#[test]
fn a_session_that_only_the_wall_clock_holds_back_asks_for_its_commit() {
    let mut script = Script::new();
    let session = script.session_after(&[(0, 3)]);
    script.now.wall.0 += 60_000;
    script.submit(session, 1);
    script.assert_quiet();
    let mut messages = script.messages.iter();
    assert!(messages.any(|(_, it)| matches!(it, ClientToWorker::Awaited(_, Version(3)))));
}

#[test]
fn short_suspensions_add_up_and_count_for_no_more_than_they_lasted() {
    let mut script = Script::new();
    let session = script.session_after(&[(0, 3)]);
    for _ in 0..2 {
        script.now.wall.0 += 300;
        script.pass(100);
    }
    script.pass(90);
    script.submit(session.clone(), 1);
    script.one_sent();
    script.pass(10);
    script.submit(session, 1);
    script.assert_quiet();
}

#[test]
fn a_step_of_the_wall_clock_holds_back_no_later_reply_and_no_plain_command() {
    for step_ms in [86_400_000, -86_400_000] {
        let mut script = Script::new();
        let span = (1, Edge { shard: ShardId(0), version: Version(3) }, Duration::ZERO);
        let plain = Session::restore(SessionId::NONE, WorldLine(1), 1, [span], script.now.time);
        script.now.wall.0 = script.now.wall.0.saturating_add_signed(step_ms);
        script.submit(plain, 1);
        script.one_sent();
        script.pass(1);
        let session = script.session_after(&[(0, 3), (1, 3)]);
        script.pass(899);
        script.submit(session, 2);
        script.one_sent();
    }
}

#[test]
fn a_token_counts_a_suspension_against_the_replies_from_before_it() {
    let mut script = Script::new();
    let mut session = script.session_after(&[(0, 3)]);
    script.now.wall.0 += 3000;
    script.pass(5);
    session.record(Edge { shard: ShardId(1), version: Version(3) }, 1, script.now.time);
    script.core.age_for_token(script.now, &mut session);
    let ages = session.spans(script.now.time).map(|(.., age)| age.as_millis());
    assert_eq!(Vec::from_iter(ages), [3005, 0]);
}

#[test]
fn a_token_from_before_the_wall_clock_was_set_back_is_no_younger_than_it_is() {
    let mut script = Script::new();
    let token = |script: &mut Script| {
        let (session, core) = (script.session_after(&[(0, 9)]), &script.core);
        let (key, made) = (&core.view().unwrap().token_key, (core.stamp(), Default::default()));
        tidemark_proto::Token::encode(&session, None, made, Default::default(), key, script.now)
    };
    let age_ms = |script: &Script, text: &str| {
        let session = script.core.read_token(script.now, text.as_bytes()).unwrap().session;
        session.spans(script.now.time).next().unwrap().2.as_millis()
    };
    script.pass(5000);
    let before = token(&mut script);
    script.pass(2500);
    script.now.wall.0 -= 2000;
    assert_eq!(age_ms(&script, &before), 2500);
    script.pass(1);
    script.commit([0, 3, 0]);
    let after = token(&mut script);
    assert_eq!((age_ms(&script, &before), age_ms(&script, &after)), (2501, 0));
    script.now.wall.0 -= 400;
    assert!(age_ms(&script, &before) >= 2501);
}

#[test]
fn a_session_that_ages_while_its_shard_is_busy_is_held_back_too() {
    let mut script = Script::new();
    let session = script.session_after(&[(0, 3)]);
    script.pass(899);
    script.submit(session, 1);
    let sent = script.one_sent();
    script.answer(sent, Outcome::Busy(Busy::NotServing));
    script.pass(50);
    script.assert_quiet();
    script.commit([3, 0, 0]);
    assert_eq!(script.one_sent().request.after, None);
}

#[test]
fn a_shard_that_does_not_exist_is_an_error() {
    let mut script = Script::new();
    script.start(3, Mode::Native, None);
    assert!(matches!(script.failure(), Failure::Invalid(_)));
}

#[test]
fn release_hints_go_together_with_a_later_request_or_soon_by_themselves() {
    let mut script = Script::new();
    let hint = |number| Release {
        worldline: WorldLine(1),
        shard: ShardId(1),
        session: SessionId(5),
        number,
    };
    let batches = |script: &mut Script| -> Vec<usize> {
        script.drain();
        let sizes = script.trusted_messages.iter().filter_map(|message| match message {
            TrustedToWorker::Release(hints) => Some(hints.len()),
            _ => None,
        });
        sizes.collect()
    };
    (1..=3).for_each(|number| script.core.release(hint(number)));
    script.pass(50);
    assert_eq!(batches(&mut script), [3]);
    (4..=5).for_each(|number| script.core.release(hint(number)));
    script.pass(1);
    assert_eq!(batches(&mut script), [3]);
    script.start(1, Mode::Native, None);
    assert_eq!(batches(&mut script), [3, 2]);
}

#[test]
fn a_refused_request_goes_again_as_soon_as_a_commit_may_have_made_room() {
    let mut script = Script::new();
    script.start(0, Mode::Native, None);
    let first = script.one_sent();
    script.answer(first, Outcome::Busy(Busy::NotServing));
    script.assert_quiet();
    script.commit([1, 1, 1]);
    assert_eq!(script.one_sent().request.serial, first.request.serial);
}

/// A shard at its bound takes two requests at each commit, and two more arrive meanwhile.
#[test]
fn a_refused_request_is_not_overtaken_by_newer_ones() {
    let mut script = Script::new();
    (0..6).for_each(|_| script.start(0, Mode::Native, None));
    let mut served = Vec::new();
    for version in 1..=20 {
        for pause_ms in [0, 2, 4, 8].into_iter().take(2 + version as usize % 3) {
            script.pass(pause_ms);
            script
                .sent()
                .into_iter()
                .for_each(|sent| script.answer(sent, Outcome::Busy(Busy::NotServing)));
        }
        (0..2).for_each(|_| script.start(0, Mode::Native, None));
        script.commit([version; 3]);
        for _ in 0..2 {
            for (place, sent) in script.sent().into_iter().enumerate() {
                served.extend((place == 0).then_some(sent.request.serial));
                script.answer(
                    sent,
                    if place == 0 { ran(version + 1) } else { Outcome::Busy(Busy::NotServing) },
                );
            }
        }
    }
    assert_eq!(served, Vec::from_iter(1..=40));
}

#[test]
fn a_request_that_is_always_refused_keeps_out_no_other_however_often_commits_come() {
    let mut script = Script::new();
    (0..3).for_each(|_| script.start(0, Mode::Native, None));
    script.sent().into_iter().for_each(|sent| script.answer(sent, Outcome::Busy(Busy::NotServing)));
    script.start(0, Mode::Native, None);
    let mut probes = std::collections::BTreeSet::new();
    for version in 1..=8 {
        script.commit([version; 3]);
        let probe = script.one_sent();
        probes.insert(probe.request.serial);
        script.answer(probe, Outcome::Busy(Busy::NotServing));
    }
    assert_eq!(Vec::from_iter(probes), [1, 2, 3, 4]);
}

#[test]
fn a_shard_is_told_to_drop_the_replies_in_slots_that_a_burst_has_left_idle() {
    let mut script = Script::new();
    let released_within = |script: &mut Script, ms| -> Vec<(u16, u64)> {
        script.messages.clear();
        script.pass(ms);
        let released = script.messages.iter().filter_map(|(_, message)| match *message {
            ClientToWorker::Received { shard: ShardId(1), slot, serial } => Some((slot, serial)),
            _ => None,
        });
        released.collect()
    };
    (0..3).for_each(|_| script.start(1, Mode::Native, None));
    script.start(1, Mode::Native, script.in_ms(5));
    let burst = script.sent();
    script.answer(burst[0], ran(1));
    script.answer_with(burst[1], ran(1), &[0; 3900]);
    script.pass(5);
    script.answer_with(burst[3], ran(1), &[0; 3900]);
    script.answer_with(burst[2], ran(1), &[0; 3900]);
    // Slot 0 kept next to nothing, slot 2 is now in use again, and slot 3 was answered too late.
    script.start(1, Mode::Native, None);
    let again = script.one_sent();
    assert_eq!(released_within(&mut script, 2100), [(1, 5), (3, 5)]);
    script.answer(again, ran(1));
    assert_eq!(released_within(&mut script, 2100), [(2, 5)]);
    assert_eq!(released_within(&mut script, 2100), []);

    script.cut_link(again.link);
    assert_eq!(released_within(&mut script, 2100), [(1, 5), (2, 5), (3, 5)]);
}
