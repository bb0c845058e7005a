//! Attempts that say when they are too late, by a worker's clock that is nothing like the client's.

use std::time::Duration;

use tidemark_client_core::{Call, Failure, Mode};
use tidemark_command::{chain, encode_command};
use tidemark_dpr::ShardId;
use tidemark_proto::{Moment, Outcome, Request, StartBy};

use super::script::{Script, Sent};

const READING: Moment = Moment(777_000);

/// Has the first attempt refused for want of a reading, and returns the second.
fn send(script: &mut Script, commands: &[u8], is_kept: bool) -> Sent {
    let call =
        Call { shard: ShardId(1), commands, operations: 1, mode: Mode::Native, deadline: None };
    let session = script.core.new_session();
    script.core.submit(script.now, session, call, 0);
    let first = script.one_sent();
    assert_eq!(first.request.start_by, StartBy::PASSED);
    script.answer(first, Outcome::Late { now: READING, is_kept });
    let second = script.one_sent();
    let Request { start_by, commands, .. } = first.request;
    assert_eq!(Request { start_by, commands, ..second.request }, first.request);
    second
}

#[test]
fn an_attempt_has_a_lease_to_start_and_leaves_out_what_the_worker_has_kept() {
    for is_kept in [false, true] {
        let mut script = Script::new();
        let Request { start_by, commands, .. } = send(&mut script, b"op", is_kept).request;
        assert_eq!(start_by, StartBy::at(READING + script.view.settings.grace()));
        assert_eq!(commands.is_empty(), is_kept);
    }
}

#[test]
fn an_abandoned_write_is_not_renewed() {
    let mut script = Script::new();
    let (sent, since) = (send(&mut script, b"op", false), script.core.moment(script.now));
    script.core.abandon(since, |_| true);
    script.pass(script.view.settings.grace().as_millis() as u64);
    script.cut_link(sent.link);
    script.pass(10);
    let again = script.one_sent();
    assert_eq!(again.request.start_by, StartBy::PASSED);
    script.answer(again, Outcome::Late { now: READING, is_kept: false });
    assert_eq!(script.failure(), Failure::InDoubt);
}

#[test]
fn an_order_in_doubt_past_half_its_seconds_is_called_not_run_only_once_its_home_records_that() {
    let (mut script, mut order) = (Script::new(), chain::PREFIX.to_vec());
    chain::Name::encode(&mut order, Default::default(), b"order", b"8");
    encode_command(&mut order, &[b"incr", b"gold"]);
    let sent = send(&mut script, &order, false);
    script.pass(4000);
    script.cut_link(sent.link);
    script.pass(10);
    let again = script.one_sent();
    assert_eq!(again.request.start_by, StartBy::PASSED);
    script.answer(again, Outcome::Late { now: READING + Duration::from_secs(4), is_kept: false });
    let last = script.one_sent();
    assert_eq!(last.request.start_by, StartBy::CANCELLED);
    script.answer(last, Outcome::Cancelled);
    assert_eq!(script.failure(), Failure::NotRun);
}

/// Has a request answered after each silence while the first question waits, and returns what the last repeat's margin gains.
fn margin_after(silences_ms: &[u64]) -> Duration {
    let mut script = Script::new();
    silences_ms.iter().for_each(|_| script.start(1, Mode::Native, None));
    let mut reading = READING;
    for (sent, &ms) in script.sent().into_iter().zip(silences_ms) {
        script.pass(ms);
        reading = reading + Duration::from_secs(10);
        script.answer(sent, Outcome::Late { now: reading, is_kept: false });
    }
    let start_by = script.sent().last().unwrap().request.start_by;
    let mut margins = (0..5000).map(Duration::from_millis);
    let margin = margins.find(|&it| start_by == StartBy::at(reading + it)).unwrap();
    margin - script.view.settings.grace()
}

#[test]
fn a_queue_that_moves_lengthens_the_margin_at_once_and_a_pause_or_its_backlog_does_not() {
    assert_eq!(margin_after(&[90; 10]), Duration::from_millis(900));
    assert_eq!(margin_after(&[90, 200, 90]), Duration::from_millis(180));
    assert_eq!(margin_after(&[10, 300, 10]), Duration::ZERO);
    assert_eq!(margin_after(&[10, 900, 90, 90, 90]), Duration::ZERO);
}
