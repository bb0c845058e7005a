//! A lease of one second, on a machine whose two clocks move apart.

use tidemark_dpr::WallTime;
use tidemark_proto::Busy;

use super::*;

const HOUR_MS: u64 = 3_600_000;

fn at(monotonic_ms: u64, wall_ms: u64) -> Now {
    Now { time: Time(0) + Duration::from_millis(monotonic_ms), wall: WallTime(wall_ms) }
}

fn serving() -> Rig {
    let mut rig = Rig::serving(usize::MAX);
    rig.has_token = false;
    rig
}

fn answers(rig: &mut Rig, now: Now) -> bool {
    let request = rig.request(rig.worker.requests() + 1, "get coins");
    rig.worker.handle_event(now, Event::Received(rig.visitor, request.into()));
    let heard = rig.heard();
    let Some(Ok(Frame::Reply(reply))) = Frames(&heard).next() else { panic!("no reply") };
    matches!(reply.outcome, Outcome::Ran(_))
}

fn next_renewal(rig: &mut Rig, now: Now) -> Option<RenewalRequest> {
    rig.worker.links().out(rig.coordinator).clear();
    rig.worker.tick(now);
    Frames(rig.worker.links().out(rig.coordinator)).find_map(|frame| match frame {
        Ok(Frame::Message(message)) => match message.decode().unwrap() {
            NodeToCoordinator::ProgressReport(progress_report) => progress_report.renewal,
            _ => None,
        },
        _ => None,
    })
}

fn grant(rig: &mut Rig, now: Now, renewal: RenewalRequest) {
    rig.worker.handle_event(
        now,
        Event::Received(rig.coordinator, CoordinatorToNode::Grant(renewal).to_frame()),
    );
}

fn renew(rig: &mut Rig, now: Now) {
    let renewal = next_renewal(rig, now).expect("a renewal is due");
    grant(rig, now, renewal);
}

/// Its clients give up a feed that no grant has confirmed for twice as long.
#[test]
fn even_a_long_lease_is_renewed_every_200_ms() {
    let mut rig = serving();
    rig.view.settings.lease = Duration::from_secs(60);
    rig.announce();
    (1..10).for_each(|turn| renew(&mut rig, at(200 * turn, 200 * turn)));
}

#[test]
fn a_lease_ends_while_its_machine_is_suspended() {
    let mut rig = serving();
    renew(&mut rig, at(200, 200));
    assert!(answers(&mut rig, at(201, 1199)));
    assert!(!answers(&mut rig, at(202, 1201)));
}

#[test]
fn a_grant_that_waited_through_a_suspension_gives_no_lease() {
    let mut rig = serving();
    let before = next_renewal(&mut rig, at(200, 200)).unwrap();
    next_renewal(&mut rig, at(400, 4400)).unwrap();
    grant(&mut rig, at(400, 4400), before);
    assert!(!answers(&mut rig, at(400, 4400)));
}

#[test]
fn a_wall_clock_that_is_set_forward_costs_one_round_trip() {
    let mut rig = serving();
    renew(&mut rig, at(200, 200));
    assert!(!answers(&mut rig, at(201, HOUR_MS)));
    let renewal = next_renewal(&mut rig, at(201, HOUR_MS)).expect("it asks at once");
    assert!(renewal.is_urgent);
    assert!(!answers(&mut rig, at(202, HOUR_MS + 1)));
    assert_eq!(next_renewal(&mut rig, at(202, HOUR_MS + 1)), None, "one is enough");
    grant(&mut rig, at(203, HOUR_MS + 2), renewal);
    assert!(answers(&mut rig, at(1200, HOUR_MS + 999)));
}

#[test]
fn a_wall_clock_that_is_set_back_costs_nothing_and_hides_no_later_suspension() {
    let mut rig = serving();
    renew(&mut rig, at(200, HOUR_MS));
    assert!(answers(&mut rig, at(201, 0)));
    renew(&mut rig, at(400, 199));
    assert!(!answers(&mut rig, at(401, 4000)));
    assert!(!answers(&mut rig, at(1400, 0)), "nor does it make a lease longer");
}

fn read_durably(rig: &mut Rig, now: Now) {
    let plain = rig.request(rig.worker.requests() + 1, "get coins");
    let plain = tidemark_proto::RequestFrame::split(&plain).unwrap().0.decode();
    let mut request = Vec::new();
    Request { asks_last_change: true, ..plain }.encode(&mut request);
    rig.worker.handle_event(now, Event::Received(rig.visitor, request.into()));
}

fn outcomes(rig: &mut Rig) -> Vec<Outcome> {
    let heard = rig.heard();
    let outcome = |frame| if let Ok(Frame::Reply(it)) = frame { Some(it.outcome) } else { None };
    Frames(&heard).filter_map(outcome).collect()
}

#[test]
fn a_durable_read_waits_for_a_grant_that_was_asked_for_after_it() {
    let (mut rig, now) = (serving(), at(200, 200));
    let earlier = next_renewal(&mut rig, now).unwrap();
    (0..2).for_each(|_| read_durably(&mut rig, now));
    grant(&mut rig, now, earlier);
    assert_eq!(outcomes(&mut rig), [Outcome::Held; 2], "the link is free for other requests");
    renew(&mut rig, now);
    assert_eq!(outcomes(&mut rig), [Outcome::Ran(Version(0)); 2]);
}

#[test]
fn a_durable_read_that_gets_no_grant_is_refused_when_the_lease_ends() {
    let mut rig = serving();
    read_durably(&mut rig, at(200, 200));
    rig.worker.tick(at(5000, 5000));
    assert_eq!(outcomes(&mut rig), [Outcome::Held, Outcome::Busy(Busy::NotServing)]);
}
