//! Leaders of one idle node, one after another, that keep what they know of its rollbacks.

use tidemark_dpr::{Recovery, Session, SessionId, Stamp, WallTime, WorldLine};
use tidemark_proto::{
    Basis, Change, Clocks, ClusterClock, ClusterTime, Lost, LostCounts, RenewalRequest, Token,
    TokenKey,
};

use super::*;
use crate::{CoordinatorStore, StoreRequest};

const YEAR_MS: u64 = 365 * 86_400_000;
const MANY: u32 = 300;

/// Its cuts are kept for 11 seconds.
fn config() -> CoordinatorConfig {
    let config = Rig::config();
    let settings = Settings { shards: 1, copies: 1, ..config.settings };
    CoordinatorConfig { settings, founders: vec![1], is_store_shared: false, ..config }
}

fn after_rollbacks(count: u32, at: WallTime) -> Contents {
    let (mut record, mut store) = (Record::found(&config()), Contents::default());
    for ended in 1..=count {
        let recovery = Recovery::new(Cut::zero(1), at);
        record.view.apply(&Change::RolledBack(WorldLine(ended), recovery.into()));
    }
    store.call(StoreRequest::Swap(record.replace(&store)));
    store
}

/// A new leader leads for this long. Returns how many cuts the store then has.
fn lead(store: &mut Contents, seconds: u32, wall: WallTime) -> usize {
    lead_hearing(store, seconds, wall, &ProgressReport::default()).view.frontier.recoveries.len()
}

fn lead_hearing(
    store: &mut Contents,
    seconds: u32,
    wall: WallTime,
    progress_report: &ProgressReport,
) -> Record {
    let mut rig = Rig::leading_workers(config(), Record::decode(store).unwrap(), 1);
    rig.now.wall = wall;
    for _ in 0..seconds * 40 {
        rig.now.time = rig.now.time + Duration::from_millis(25);
        let (link, worker) = rig.workers[0];
        rig.leader.handle_progress_report(
            rig.now.time,
            link,
            worker,
            progress_report.clone(),
            &mut rig.links,
        );
        rig.leader.tick(rig.now, &[(worker, rig.now.time)].into(), &mut rig.links);
        if let Some(swap) = rig.leader.poll_swap(rig.now.time) {
            store.call(StoreRequest::Swap(swap));
            rig.leader.handle_swapped(rig.now.time, &mut rig.links);
        }
        rig.sent();
    }
    Record::decode(store).unwrap()
}

#[test]
fn a_wrong_clock_neither_forgets_a_cut_early_nor_keeps_it_for_long() {
    for (count, recorded, wall) in
        [(2, 0, YEAR_MS), (2, YEAR_MS, 0), (MANY, 0, YEAR_MS), (MANY, YEAR_MS, 0)]
    {
        let left_after = |seconds| {
            lead(&mut after_rollbacks(count, WallTime(recorded)), seconds, WallTime(wall))
        };
        assert_eq!([11, 20].map(left_after), [count as usize, 0]);
    }
}

#[test]
fn cuts_do_not_pile_up_though_no_leader_lasts() {
    let mut store = after_rollbacks(MANY, WallTime(0));
    let left = [(); 8].map(|()| lead(&mut store, 3, WallTime(0)));
    assert!(left[2] == MANY as usize && left[7] == 0, "{left:?}");
}

/// The clocks of a virtual machine stand still while it is suspended.
#[test]
fn a_leader_that_was_suspended_takes_the_clusters_time_from_a_worker_that_was_not() {
    let mut rig = Rig::leading_workers(config(), Record::found(&config()), 1);
    let (now, own) = (rig.now.time, rig.leader.clock.read(rig.now.time));
    for elapsed_ms in [3_600_000, 5000] {
        rig.leader.handle_clock(now, ClusterTime { elapsed_ms, ..own }, &mut rig.links);
        let taken = rig.leader.clock.read(now);
        assert_eq!(taken.elapsed_ms, 3_660_000, "a replacement starts a minute ahead");
        assert_ne!(taken.began, own.began);
    }
}

#[test]
fn a_leader_that_was_suspended_briefly_catches_up_and_keeps_its_clock() {
    let mut rig = Rig::leading_workers(config(), Record::found(&config()), 1);
    let (now, own) = (rig.now.time, rig.leader.clock.read(rig.now.time));
    let later = ClusterTime { elapsed_ms: own.elapsed_ms + 4000, ..own };
    for theirs in [later, own] {
        rig.leader.handle_clock(now, theirs, &mut rig.links);
        assert_eq!(rig.leader.clock.read(now), later);
    }
}

#[test]
fn a_worker_is_told_the_time_with_its_next_grant_if_either_clock_may_have_jumped() {
    let mut rig = Rig::leading_workers(config(), Record::found(&config()), 1);
    (0..3).for_each(|_| _ = rig.turn());
    let ((link, worker), mut sent) = (rig.workers[0], rig.now.time);
    let told = [(50, 50), (15_000, 50), (50, 50), (50, 15_000)].map(|(theirs_ms, own_ms)| {
        sent = sent + Duration::from_millis(theirs_ms);
        rig.now.time = rig.now.time + Duration::from_millis(own_ms);
        let renewal = Some(RenewalRequest { number: 1, sent, is_urgent: false });
        let progress_report = ProgressReport { renewal, ..ProgressReport::default() };
        rig.leader.handle_progress_report(
            rig.now.time,
            link,
            worker,
            progress_report,
            &mut rig.links,
        );
        rig.leader.untold_time.remove(&link)
    });
    assert_eq!(told, [false, true, false, true]);
}

/// A worker says that its wall clock is this far ahead, and a lease is granted a moment later.
/// Returns how far ahead the leader then takes the middle one to be, and its doubt of that.
fn hear_wall(rig: &mut Rig, node: usize, ahead_ms: u64) -> Option<(i64, u64)> {
    let ((link, worker), now) = (rig.workers[node], rig.now.time);
    let time = rig.leader.clock.read(now);
    let wall = Some(time.compare(WallTime(time.began.0 + time.elapsed_ms + ahead_ms)));
    rig.leader.handle_progress_report(
        now,
        link,
        worker,
        ProgressReport { wall, ..ProgressReport::default() },
        &mut rig.links,
    );
    rig.now.time = now + TURN;
    rig.leader.reviewed_at = rig.now.time;
    rig.leader.review_wall_clocks(rig.now.time);
    let time = rig.leader.clock.read(rig.now.time);
    time.spread_ms.map(|spread_ms| (time.ahead_ms, spread_ms))
}

#[test]
fn a_leader_goes_by_the_middle_wall_clock_and_hears_the_nodes_anew_for_a_new_clock() {
    let mut rig = Rig::leading_workers(config(), Record::found(&config()), 3);
    let heard = [(0, 90_000), (1, 7000), (2, 7000)].map(|(it, ms)| hear_wall(&mut rig, it, ms));
    assert_eq!(heard, [None, Some((90_000, 83_000)), Some((7000, 0))]);

    let (now, own) = (rig.now.time, rig.leader.clock.read(rig.now.time));
    rig.leader.handle_clock(now, ClusterTime { elapsed_ms: 3_600_000, ..own }, &mut rig.links);
    assert_eq!([0, 1].map(|node| hear_wall(&mut rig, node, 0)), [None, Some((0, 0))]);
}

#[test]
fn a_leader_waits_only_a_lease_for_the_wall_clock_of_a_node_that_has_fallen_silent() {
    let mut rig = Rig::leading_workers(config(), Record::found(&config()), 2);
    assert_eq!(hear_wall(&mut rig, 0, 0), None);
    rig.now.time = rig.now.time + config().settings.lease;
    assert_eq!(hear_wall(&mut rig, 0, 0), Some((0, 0)));
}

#[test]
fn a_new_leader_keeps_what_an_old_clock_knows_of_wall_clocks_unless_its_own_disagrees() {
    let kept = [0, 60_000].map(|ahead_ms: i64| {
        let mut rig = Rig::leading_workers(config(), Record::found(&config()), 1);
        rig.leader.clock = ClusterClock::start(Now { wall: WallTime(9000), ..rig.now });
        let old =
            ClusterTime { began: WallTime(0), elapsed_ms: 9000, ahead_ms, spread_ms: Some(0) };
        rig.leader.handle_clock(rig.now.time, old, &mut rig.links);
        rig.leader.clock.read(rig.now.time).spread_ms
    });
    assert_eq!(kept, [Some(0), None]);
}

/// No other worker has a copy of the clock, as when they have all restarted.
#[test]
#[should_panic(expected = "open bug B30:")]
fn a_clock_that_has_jumped_ages_no_token_even_if_no_worker_contradicts_it() {
    const DAY: Duration = Duration::from_secs(86_400);
    let key = TokenKey([1; 32]);
    for is_the_leaders_jump in [false, true] {
        let mut rig = Rig::leading_workers(config(), Record::found(&config()), 1);
        rig.now.wall = WallTime(50 * YEAR_MS);
        let clock = ClusterClock::start(rig.now);
        let (session, own) = (Session::new(SessionId(1)), rig.now);
        let made = Clocks { own, cluster: Some(clock.read(own.time)) };
        let text = Token::encode(&session, None, Stamp(1), Basis::default(), &key, made);

        rig.now.wall.0 += 1;
        let (signs, jumped) = (Default::default(), own.time + 2 * DAY);
        if is_the_leaders_jump {
            (rig.leader.clock, rig.now.time) = (clock, jumped);
            rig.leader.tick(rig.now, &signs, &mut rig.links);
        } else {
            rig.leader.clock = ClusterClock::start(rig.now);
            rig.leader.handle_clock(rig.now.time, clock.read(jumped), &mut rig.links);
        }
        let taken = rig.leader.clock.read(rig.now.time);
        for (idle, is_good) in [(DAY / 2, true), (DAY * 3 / 2, false)] {
            let wall = WallTime(rig.now.wall.0 + idle.as_millis() as u64);
            let own = Now { time: rig.now.time + idle, wall };
            rig.leader.tick(own, &signs, &mut rig.links);
            let time = rig.leader.clock.read(own.time);
            let used = Clocks { own, cluster: Some(time) };
            let is_taken = Token::decode(text.as_bytes(), &key, DAY, used).is_ok();
            assert!(is_taken || !is_good, "open bug B30: a live token is refused");
            assert_eq!(is_taken, is_good);
            assert_eq!(time.began, taken.began, "one replacement is enough");
        }
        assert!(!clock.read(jumped).outranks(taken), "the worker that jumped would not follow");
    }
}

#[test]
fn the_count_of_lost_operations_outlives_the_leader_and_the_workers_that_told_it() {
    let mut store = after_rollbacks(1, WallTime(0));
    let by_shards = Lost { on_sound: 3, on_failed: 4 };
    let lost = vec![(WorldLine(1), LostCounts { by_shards, ..LostCounts::default() })];
    for progress_report in
        [ProgressReport { lost, ..ProgressReport::default() }, ProgressReport::default()]
    {
        for _ in 0..2 {
            assert_eq!(lead_hearing(&mut store, 2, WallTime(0), &progress_report).lost.total(), 7);
        }
    }
}

#[test]
fn a_stored_rollback_names_its_failed_shards_unless_an_earlier_release_wrote_it() {
    let mut store = after_rollbacks(1, WallTime(7));
    let older = Recovery::new(Cut::zero(1), WallTime(7));
    let newer = older.clone().with_failed(&[ShardId(0)].into());
    let entries = [postcard::to_stdvec(&(&older.cut, older.at)), postcard::to_stdvec(&newer)];
    for (entry, recovery) in entries.into_iter().zip([older, newer]) {
        *store.entries.get_mut("recovery/1").unwrap() = entry.unwrap();
        let frontier = Record::decode(&store).unwrap().view.frontier;
        assert_eq!(*frontier.recoveries[&WorldLine(1)], recovery);
    }
}
