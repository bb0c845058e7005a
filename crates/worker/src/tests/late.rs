//! Attempts that come after their last moment.

use tidemark_dpr::WallTime;
use tidemark_proto::{Moment, ONE_CHAIN_CLAIM, RequestFrame, StartBy, WorkerToClient};

use super::*;

const ORDER: &str = "chain once order;incr gold";

fn at(monotonic_ms: u64, wall_ms: u64) -> Now {
    Now { time: Time(0) + Duration::from_millis(monotonic_ms), wall: WallTime(wall_ms) }
}

fn read_clock(rig: &mut Rig) -> Moment {
    rig.tell(rig.visitor, ClientToWorker::ReadClock);
    match Frames(&rig.heard()).next_message() {
        Some(WorkerToClient::Clock(reading)) => reading,
        other => panic!("{other:?}"),
    }
}

fn edited(frame: &[u8], edit: impl FnOnce(&mut Request)) -> Vec<u8> {
    let (mut request, mut out) = (RequestFrame::split(frame).unwrap().0.decode(), Vec::new());
    edit(&mut request);
    request.encode(&mut out);
    out
}

fn send(rig: &mut Rig, now: Now, frame: &[u8], start_by: StartBy) -> (Outcome, Vec<u8>) {
    let frame = edited(frame, |it| it.start_by = start_by);
    rig.worker.handle_event(now, Event::Received(rig.visitor, frame.into()));
    let heard = rig.heard();
    let reply = Frames(&heard).next_reply().unwrap();
    (reply.outcome, reply.body.to_vec())
}

#[test]
fn a_late_write_is_refused_by_either_clock_unless_it_has_run() {
    let kinds = [(false, 1, "incr a"), (true, 1, "incr a"), (true, 1, ORDER)];
    for (has_token, number, line) in kinds.into_iter().chain([(true, ONE_CHAIN_CLAIM, ORDER)]) {
        for attempt in [Attempt::First, Attempt::Again, Attempt::Retry] {
            for now in [at(301, 301), at(1, 301)] {
                let mut rig = Rig::serving(usize::MAX);
                rig.has_token = has_token;
                let reading = read_clock(&mut rig);
                let by = |ms| StartBy::at(reading + Duration::from_millis(ms));
                let frame = rig.attempt(attempt, number, line);
                let outcomes = [300, 301, 300].map(|ms| send(&mut rig, now, &frame, by(ms)).0);
                let is_right =
                    matches!(outcomes, [Outcome::Late { .. }, Outcome::Ran(_), Outcome::Ran(_)]);
                assert!(is_right, "{line}, {attempt:?}: {outcomes:?}");
            }
        }
    }
}

#[test]
fn a_read_is_never_late() {
    let mut rig = Rig::serving(usize::MAX);
    let frame = rig.request(1, "get a");
    assert!(matches!(send(&mut rig, at(0, 0), &frame, StartBy::PASSED).0, Outcome::Ran(_)));
}

#[test]
fn a_cancelled_order_never_begins_though_an_earlier_attempt_is_still_in_time() {
    let mut rig = Rig::serving(usize::MAX);
    for (attempt, start_by) in
        [(Attempt::Again, StartBy::CANCELLED), (Attempt::First, StartBy::JUDGED)]
    {
        let frame = rig.attempt(attempt, ONE_CHAIN_CLAIM, ORDER);
        assert_eq!(send(&mut rig, at(0, 0), &frame, start_by).0, Outcome::Cancelled);
    }
}

#[test]
fn a_write_that_was_late_need_not_cross_the_link_again() {
    [200, 20_000].into_iter().for_each(repeat_only_the_head);
}

fn repeat_only_the_head(bytes: usize) {
    let mut rig = Rig::serving(usize::MAX);
    let whole = rig.request(1, &format!("append a {}", "x".repeat(bytes)));
    let head = edited(&whole, |it| it.commands = &[]);
    let mut send = |frame, start_by| send(&mut rig, at(0, 0), frame, start_by);
    assert!(matches!(send(&head, StartBy::JUDGED).0, Outcome::Late { is_kept: false, .. }));
    for frame in [&whole, &head] {
        assert!(matches!(send(frame, StartBy::PASSED).0, Outcome::Late { is_kept: true, .. }));
    }
    assert_eq!(Reply::decode(&send(&head, StartBy::JUDGED).1).unwrap().0, Reply::Int(bytes as i64));
}
