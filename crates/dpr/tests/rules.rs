//! The rules that each close a hole in the design, as short stories.

use std::time::Duration;

use tidemark_dpr::{ClientId, *};

const A: ShardId = ShardId(0);
const B: ShardId = ShardId(1);
const NOW: Time = Time(0);
const INTERVAL: Duration = Duration::from_millis(50);

fn shard(id: ShardId) -> Versions<()> {
    Versions::new(id, 2, Version(0), Position::default())
}

fn finder() -> CutFinder {
    CutFinder::new(Cut::zero(2), vec![Position::default(); 2])
}

fn edge(shard: ShardId, version: u64) -> Edge {
    Edge { shard, version: Version(version) }
}

fn cut(versions: [u64; 2]) -> Cut {
    versions.into_iter().map(Version).collect()
}

fn advance(shard: &mut Versions<()>, floor: u64, now: Time) {
    let position = Position { offset: shard.open().0, checksum: 0 };
    shard.advance_to(Version(floor), now, || Checkpoint { position, bytes: 1, undo: () });
}

fn deliver(id: ShardId, shard: &mut Versions<()>, finder: &mut CutFinder) {
    while let Some(report) = shard.poll_report(|_| true) {
        finder.report(id, report);
    }
    finder.advance();
}

fn roll_back(frontier: &mut Frontier) {
    let recovery = Recovery::new(frontier.cut.clone(), WallTime(0));
    frontier.recoveries.insert(frontier.worldline, recovery.into());
    frontier.worldline = frontier.worldline.next();
    frontier.fenced = frontier.worldline;
}

/// A session whose first operation is committed, and whose second is not.
fn session_at_risk() -> (Session, Frontier) {
    let mut session = Session::new(SessionId(1));
    session.record(edge(A, 1), 1, NOW);
    session.record(edge(B, 2), 1, NOW);
    (session, Frontier { cut: cut([1, 1]), ..Frontier::new(2) })
}

fn claim(number: u64, attempt: Attempt) -> Claim {
    Claim {
        caller: Caller::Session(SessionId(1)),
        number,
        fingerprint: 7,
        stamp: Stamp(5),
        attempt,
    }
}

#[test]
fn an_idle_shard_that_follows_the_highest_version_lets_its_dependants_commit() {
    let (mut a, mut b, mut finder) = (shard(A), shard(B), finder());
    a.record(None, NOW);
    advance(&mut a, 2, NOW);
    advance(&mut b, 9, NOW);
    b.record(Some(edge(A, 1)), NOW);
    advance(&mut b, 10, NOW);
    deliver(A, &mut a, &mut finder);
    deliver(B, &mut b, &mut finder);
    assert!(finder.cut()[B] < Version(9));

    advance(&mut a, 10, NOW);
    deliver(A, &mut a, &mut finder);
    assert_eq!(*finder.cut(), cut([9, 9]));
}

#[test]
fn a_jump_restarts_the_timer_and_an_idle_shard_has_none() {
    let (mut a, later) = (shard(A), NOW + INTERVAL / 2);
    a.record(None, NOW);
    advance(&mut a, 5, later);
    assert_eq!(a.seal_due(INTERVAL), None);
    a.record(None, later);
    assert_eq!(a.seal_due(INTERVAL), Some(later + INTERVAL));
}

#[test]
fn the_cut_advances_only_along_unbroken_chains() {
    let (mut a, mut finder) = (shard(A), finder());
    a.record(None, NOW);
    advance(&mut a, 2, NOW);
    let _lost = a.poll_report(|_| true).unwrap();
    a.record(None, NOW);
    advance(&mut a, 7, NOW);
    deliver(A, &mut a, &mut finder);
    assert_eq!(*finder.cut(), cut([0, 0]));

    a.report_again();
    deliver(A, &mut a, &mut finder);
    assert_eq!(*finder.cut(), cut([6, 0]));
}

#[test]
fn a_version_is_not_reported_until_it_is_persisted() {
    let mut a = shard(A);
    a.record(None, NOW);
    advance(&mut a, 5, NOW);
    assert_eq!(a.poll_report(|_| false), None);
}

#[test]
fn a_report_from_before_a_rollback_does_not_stand_for_a_reused_number() {
    let (mut a, mut b, mut finder) = (shard(A), shard(B), finder());
    a.record(Some(edge(B, 1)), NOW);
    advance(&mut a, 2, NOW);
    deliver(A, &mut a, &mut finder);
    finder.roll_back();
    a.roll_back(drop);
    assert_eq!(a.open(), Version(1));

    advance(&mut b, 2, NOW);
    deliver(B, &mut b, &mut finder);
    assert_eq!(*finder.cut(), cut([0, 1]));
}

/// The scenario of the proof in `journal/bug-E3-one-stalled-disk.md`. A's disk is the stalled one.
#[test]
fn a_write_that_builds_on_a_stalled_shard_waits_for_a_disk_or_a_rollback() {
    let stalled = || {
        let (mut a, mut b, mut finder) = (shard(A), shard(B), finder());
        // A trade debits and credits before A has sent its disk anything, so nothing is late yet.
        a.record(None, NOW);
        b.record(Some(edge(A, 1)), NOW);
        assert_eq!(a.oldest_unpersisted(), None);
        // No session goes near A again. One that never did spends the credit.
        advance(&mut a, 3, NOW);
        advance(&mut b, 2, NOW);
        b.record(None, NOW);
        advance(&mut b, 3, NOW);
        assert_eq!(a.poll_report(|_| false), None);
        deliver(B, &mut b, &mut finder);
        assert_eq!((finder.persisted(B), finder.cut()), (Version(2), &cut([0, 0])));
        (a, b, finder)
    };

    let (mut a, _, mut finder) = stalled();
    deliver(A, &mut a, &mut finder);
    assert_eq!(*finder.cut(), cut([2, 2]), "some disk has taken the debit");

    let (_, mut b, mut finder) = stalled();
    let mut undone = 0;
    b.roll_back(|()| undone += 1);
    finder.roll_back();
    finder.set_in_service(A, false);
    b.record(None, NOW);
    advance(&mut b, 2, NOW);
    deliver(B, &mut b, &mut finder);
    assert_eq!((undone, finder.cut()), (2, &cut([0, 1])), "both writes are lost, and B goes on");
}

#[test]
fn a_shard_out_of_service_is_frozen_and_holds_nobody_back() {
    let (mut a, mut b, mut finder) = (shard(A), shard(B), finder());
    finder.set_in_service(A, false);
    advance(&mut a, 3, NOW);
    deliver(A, &mut a, &mut finder);
    b.record(Some(edge(A, 1)), NOW);
    advance(&mut b, 2, NOW);
    deliver(B, &mut b, &mut finder);
    assert_eq!(*finder.cut(), cut([0, 1]));
}

#[test]
fn a_session_is_judged_by_the_cut_that_ended_its_world_line() {
    let (mut session, mut frontier) = session_at_risk();
    for reused in [5, 9] {
        roll_back(&mut frontier);
        frontier.cut = cut([reused, reused]);
    }
    let loss = Rollback { worldline: WorldLine(2), kept: 1, issued: 2 };
    assert_eq!(session.catch_up(&frontier), Standing::Lost(loss));
}

#[test]
fn a_session_that_lost_nothing_moves_on_silently() {
    let (mut session, mut frontier) = session_at_risk();
    frontier.cut = cut([1, 2]);
    roll_back(&mut frontier);
    assert_eq!(session.catch_up(&frontier), Standing::Current);
    assert_eq!((session.worldline(), session.committed()), (WorldLine(2), 2));
}

#[test]
fn a_loss_is_told_only_once_the_old_world_line_is_fenced() {
    let (mut session, mut frontier) = session_at_risk();
    roll_back(&mut frontier);
    frontier.fenced = WorldLine(1);
    assert_eq!(session.catch_up(&frontier), Standing::Undecided);
    assert_eq!(session.acknowledge(WorldLine(2), &frontier), Err(AckError::Undecided));
}

#[test]
fn a_renewed_token_tells_of_its_loss_after_the_cut_is_forgotten() {
    let (mut session, mut frontier) = session_at_risk();
    let mut idle = session.clone();
    roll_back(&mut frontier);
    session.acknowledge(WorldLine(1), &frontier).unwrap();
    let mut renewed = Session::restore(
        session.id(),
        session.worldline(),
        session.issued(),
        session.spans(NOW),
        NOW,
    );
    renewed.restore_last_part(session.last_part());
    frontier.recoveries.clear();
    let loss = Rollback { worldline: WorldLine(2), kept: 1, issued: 2 };
    assert_eq!(renewed.catch_up(&frontier), Standing::Lost(loss));
    assert_eq!(renewed.acknowledge(WorldLine(2), &frontier), Ok(()));
    assert_eq!((renewed.catch_up(&frontier), renewed.issued()), (Standing::Current, 1));
    assert_eq!(idle.acknowledge(WorldLine(1), &frontier), Err(AckError::Expired));
}

#[test]
fn a_repeated_acknowledgement_never_accepts_a_later_loss() {
    let (mut session, mut frontier) = session_at_risk();
    roll_back(&mut frontier);
    session.acknowledge(WorldLine(2), &frontier).unwrap();
    session.record(edge(A, 2), 1, NOW);
    roll_back(&mut frontier);
    session.acknowledge(WorldLine(2), &frontier).unwrap();
    let loss = Rollback { worldline: WorldLine(3), kept: 1, issued: 2 };
    assert_eq!(session.catch_up(&frontier), Standing::Lost(loss));
}

#[test]
fn a_session_is_held_back_by_its_oldest_uncommitted_reply_on_any_shard() {
    let (max_loss, mut session) = (Duration::from_secs(1), Session::new(SessionId(1)));
    session.record(edge(A, 1), 1, NOW);
    session.record(edge(B, 1), 1, NOW + max_loss / 2);
    assert!(!session.may_send(NOW + max_loss, max_loss));
    session.catch_up(&Frontier { cut: cut([1, 0]), ..Frontier::new(2) });
    assert!(session.may_send(NOW + max_loss, max_loss));
}

#[test]
fn a_failed_write_is_repeated_as_the_same_failure() {
    let mut receipts = Receipts::default();
    receipts.record(&claim(1, Attempt::First), Version(1), b"-INSUFFICIENT");
    assert_eq!(
        receipts.check(&claim(1, Attempt::Again), Version(4)),
        Verdict::Repeat { version: Version(1), replies: b"-INSUFFICIENT" }
    );
}

#[test]
fn a_hint_releases_only_the_receipt_with_its_number() {
    let (mut receipts, second) = (Receipts::default(), claim(2, Attempt::First));
    receipts.record(&second, Version(1), b"ok");
    receipts.release(second.caller, 1, Version(1));
    assert_eq!(receipts.len(), 1);
    receipts.release(second.caller, 2, Version(1));
    assert!(receipts.is_empty());
}

#[test]
fn a_later_retry_waits_for_no_newer_version_than_the_pins() {
    let (mut receipts, retry) = (Receipts::default(), claim(1, Attempt::Retry));
    let names = |version| Verdict::Repeat { version: Version(version), replies: b"ok" };
    let mut log = Vec::new();
    receipts.record(&claim(1, Attempt::First), Version(1), b"ok");
    receipts.seal(&mut log);
    assert_eq!(receipts.check(&retry, Version(4)), names(4));
    let pin = receipts.seal(&mut Vec::new());
    assert_eq!(receipts.check(&retry, Version(5)), names(4));

    // A pin that is undone is made again, and so is waited for again.
    receipts.undo(pin);
    assert_eq!(receipts.check(&claim(1, Attempt::Again), Version(2)), names(1));
    receipts.seal(&mut log);
    assert_eq!(receipts.check(&retry, Version(3)), names(2));

    let mut loaded = Receipts::default();
    loaded.apply(&log).unwrap();
    assert_eq!(loaded.check(&retry, Version(9)), names(1));
}

#[test]
fn a_retry_pins_the_receipt_and_is_answered_in_the_pins_own_version() {
    let (mut receipts, first) = (Receipts::default(), claim(1, Attempt::First));
    receipts.record(&first, Version(1), b"ok");
    receipts.seal(&mut Vec::new());
    assert_eq!(
        receipts.check(&claim(1, Attempt::Retry), Version(4)),
        Verdict::Repeat { version: Version(4), replies: b"ok" }
    );
    assert!(receipts.is_changed(), "the pin must be logged");

    receipts.record(&claim(2, Attempt::First), Version(4), b"ok");
    receipts.release(first.caller, 2, Version(4));
    assert_eq!(receipts.check(&first, Version(4)), Verdict::Stale);
}

fn in_slot(slot: u16, serial: u64) -> Claim {
    Claim { caller: Caller::Slot(ClientId(5), slot), ..claim(serial, Attempt::Again) }
}

#[test]
fn a_slot_drops_its_replies_when_that_request_or_a_later_one_is_over() {
    let (mut receipts, write) = (Receipts::default(), in_slot(0, 5));
    receipts.record(&write, Version(1), &[0; 1000]);
    let full = receipts.memory_bytes();
    receipts.release(write.caller, 4, Version(1));
    assert_eq!(receipts.memory_bytes(), full);
    receipts.release(write.caller, 9, Version(1));
    assert!(receipts.memory_bytes() <= full - 1000);
    assert_eq!(receipts.check(&write, Version(1)), Verdict::Stale);
}

#[test]
fn a_slot_is_logged_once_a_version_with_its_last_reply() {
    let log_of = |serials: std::ops::RangeInclusive<u64>| {
        let (mut receipts, mut log) = (Receipts::default(), Vec::new());
        serials
            .for_each(|serial| receipts.record(&in_slot(3, serial), Version(1), &[serial as u8]));
        receipts.seal(&mut log);
        log
    };
    assert_eq!(log_of(1..=100), log_of(100..=100));

    let mut replayed = Receipts::default();
    replayed.apply(&log_of(1..=100)).unwrap();
    let repeat = Verdict::Repeat { version: Version(1), replies: &[100] };
    assert_eq!(replayed.check(&in_slot(3, 100), Version(9)), repeat);
    assert_eq!(replayed.check(&in_slot(3, 99), Version(9)), Verdict::Stale);
    assert_eq!(replayed.check(&in_slot(2, 99), Version(9)), Verdict::New);
}

#[test]
fn undoing_a_version_empties_its_slots_and_no_others() {
    let mut receipts = Receipts::default();
    receipts.record(&in_slot(0, 1), Version(1), b"kept");
    receipts.seal(&mut Vec::new());
    receipts.record(&in_slot(1, 2), Version(2), b"lost");
    let undo = receipts.seal(&mut Vec::new());
    receipts.undo(undo);

    let mut snapshot = Vec::new();
    assert!(receipts.snapshot_step(&mut Default::default(), &mut snapshot, 1000));
    let mut loaded = Receipts::default();
    loaded.apply(&snapshot).unwrap();
    for mut receipts in [receipts, loaded] {
        let kept = Verdict::Repeat { version: Version(1), replies: b"kept" };
        assert_eq!(receipts.check(&in_slot(0, 1), Version(2)), kept);
        assert_eq!(receipts.check(&in_slot(1, 2), Version(2)), Verdict::New);
    }
}

#[test]
fn reports_are_level_once_every_shard_in_service_has_reached_the_same_version() {
    let (mut a, mut b, mut finder) = (shard(A), shard(B), finder());
    advance(&mut a, 3, NOW);
    deliver(A, &mut a, &mut finder);
    assert!(!finder.is_level());
    advance(&mut b, 3, NOW);
    deliver(B, &mut b, &mut finder);
    assert!(finder.is_level());

    finder.set_in_service(B, false);
    advance(&mut a, 4, NOW);
    deliver(A, &mut a, &mut finder);
    assert!(finder.is_level());
}

#[test]
fn a_version_that_opens_late_ends_on_time_unless_the_shard_has_been_idle() {
    let (at, interval) = (|ms| Time(0) + Duration::from_millis(ms), Duration::from_millis(50));
    let mut versions = Versions::new(ShardId(0), 1, Version(0), Position::default());
    let openings =
        [(2, 1000, 1050), (3, 1080, 1100), (5, 1170, 1200), (6, 1190, 1240), (7, 1400, 1450)];
    for (version, opened_ms, due_ms) in openings {
        let seal = || Checkpoint { position: Position::default(), bytes: 0, undo: () };
        versions.advance_to(Version(version), at(opened_ms), seal);
        versions.keep_schedule(interval);
        versions.record(None, at(opened_ms));
        assert_eq!(versions.seal_due(interval), Some(at(due_ms)), "version {version}");
    }
}
