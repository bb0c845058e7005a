//! Leaders of one idle node, one after another, that keep what they know of its rollbacks.

use tidemark_dpr::{Recovery, WallTime, WorldLine, probe};
use tidemark_proto::{Change, Date, Lost, LostCounts};

use super::*;
use crate::{CoordinatorStore, StoreRequest};

const YEAR_MS: u64 = 365 * 86_400_000;
const MANY: u32 = 300;

/// Its cuts are kept for a little over 11 seconds.
fn config() -> CoordinatorConfig {
    let config = Rig::config();
    let settings = Settings { shards: 1, copies: 1, ..config.settings };
    let (founders, nodes) = (vec![1], vec![NodeId(0)]);
    CoordinatorConfig { settings, founders, nodes, is_store_shared: false, ..config }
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
    go_on(&mut rig, store, seconds * 1000, progress_report);
    Record::decode(store).unwrap()
}

fn go_on(rig: &mut Rig, store: &mut Contents, ms: u32, progress_report: &ProgressReport) {
    for _ in 0..ms / 25 {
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

/// A leader, after `fault`, leads for a TTL and then for half as long again. Says at each of those
/// times whether a token has expired that was dated as the fault ended.
fn expiries(fault: impl Fn(&mut Rig)) -> [bool; 2] {
    let mut store = after_rollbacks(0, WallTime(0));
    let mut rig = Rig::leading_workers(config(), Record::decode(&store).unwrap(), 1);
    rig.now.wall = WallTime(50 * YEAR_MS);
    go_on(&mut rig, &mut store, 2000, &ProgressReport::default());
    fault(&mut rig);
    let date = rig.leader.cx.announced.uptime.now;
    [1000, 500].map(|ms| {
        go_on(&mut rig, &mut store, ms, &ProgressReport::default());
        date < rig.leader.cx.announced.uptime.horizon
    })
}

#[test]
fn a_clock_that_has_jumped_ages_no_token_even_if_no_worker_contradicts_it() {
    for jump in [Duration::from_millis(600), Duration::from_secs(2 * 86_400)] {
        let run = || expiries(|rig| rig.now.time = rig.now.time + jump);
        assert_eq!(run(), [false, true]);
    }
    for wall in [0, 51 * YEAR_MS] {
        assert_eq!(expiries(|rig| rig.now.wall = WallTime(wall)), [false, true]);
    }
}

#[test]
fn a_token_that_is_made_while_the_store_stalls_has_its_whole_life() {
    let stall = |rig: &mut Rig| {
        for _ in 0..32 {
            rig.now.time = rig.now.time + Duration::from_millis(25);
            rig.leader.tick(rig.now, &[(rig.workers[0].1, rig.now.time)].into(), &mut rig.links);
        }
    };
    assert_eq!(expiries(stall), [false, true]);
    let with_bug = probe::observe(Some("count ahead of what is announced"), || expiries(stall)).0;
    assert_eq!(with_bug, [cfg!(debug_assertions), true]);
}

#[test]
fn each_leader_goes_on_from_the_stored_uptime_whatever_its_wall_clock_says() {
    let mut store = after_rollbacks(0, WallTime(0));
    for (led_ms, wall) in (1000..).step_by(1000).zip([YEAR_MS, 0, 50 * YEAR_MS, YEAR_MS]) {
        let uptime =
            lead_hearing(&mut store, 1, WallTime(wall), &ProgressReport::default()).view.uptime;
        assert!((Date(led_ms * 9 / 10)..=Date(led_ms)).contains(&uptime.now), "{uptime:?}");
        assert_eq!(uptime.horizon > Date(0), led_ms > 1000);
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
