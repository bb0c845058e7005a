//! Random campaigns, planted bugs that they must catch, and stories of one fault each.

use std::time::Duration;

use tidemark_dpr::{NodeId, Time, WorldLine, probe};
use tidemark_node::OnCrash;
use tidemark_proto::{ClusterStatus, Settings};

use super::dice::Dice;
use super::env::{COORDINATOR_PORT, Env};
use super::network::{Host, Pid};
use super::run::{add_players, await_health, finish, found};
use super::shape::{Shape, Weather};
use super::world::{Process, Role, World};
use super::{Campaign, cores};
use crate::history::{Event, Fault, Outcome};

/// A test for each planted bug, which random runs must catch. The rarest shows in about one seed of
/// 1,100. A run stops at the first that shows it.
#[cfg(debug_assertions)]
macro_rules! are_caught {
    ($on_crash:expr; $($rest:tt)*) => {
        are_caught!(Campaign { on_crash: $on_crash, ..Campaign::default() } => $($rest)*);
    };
    ($sound:expr => $($test:ident: $bug:literal,)*) => {$(
        #[test]
        fn $test() {
            const MAX_SEEDS: u64 = 10_000;
            let sound = $sound;
            let results = Campaign { bug: Some($bug), ..sound }.run(0..MAX_SEEDS);
            let (&seed, _) = results.failures.first_key_value().expect("it goes unnoticed");
            sound.run_one(seed).0.expect("the seed fails without the bug too");
        }
    )*};
}

mod bad_disks;
mod bad_links;
mod broken_store;
mod busy_disks;
mod chains;
mod cluster_clients;
mod cold_starts;
mod commit_times;
mod compaction;
mod demand;
mod disputes;
mod dying_workers;
mod followers;
mod former_witnesses;
mod full_shard;
mod full_workers;
mod half_broken;
mod idle_gateways;
mod lagging_store;
mod late_starts;
mod long_jobs;
mod lost_shards;
mod mirrors;
mod named_disks;
mod old_store;
mod overload;
mod ports;
mod queues;
mod relays;
mod repairs;
mod saved_reports;
mod scripts;
mod sick_machines;
mod stalled_disks;
mod stops;
mod takeovers;
mod token_ages;
mod two_hops;
mod wrong_disks;
mod zones;

const SEEDS_PER_CORE: u64 = 334;

#[test]
fn a_seed_replays_its_run_exactly() {
    let campaign = Campaign { may_draw_mirrors: true, ..Campaign::default() };
    let [first, second] = [(); 2].map(|()| campaign.run(0..30));
    assert_eq!(first.clean.len(), 30, "{first}");
    assert_eq!((first.clean, first.reached), (second.clean, second.reached));
}

#[test]
fn every_promise_holds_through_random_faults() {
    let campaign = Campaign { may_draw_mirrors: true, ..Campaign::default() };
    let results = campaign.run(0..SEEDS_PER_CORE * cores() as u64);
    assert!(results.failures.is_empty(), "{results}");
    assert!(results.reached.contains_key("coordinator: does without its store"), "{results}");
    assert!(results.reached.len() >= 30, "the runs have become too tame\n{results}");
}

/// Each name is that of a call to `probe::planted` in the production code.
#[cfg(debug_assertions)]
mod planted {
    use super::*;

    are_caught! {
        OnCrash::Rollback;
        a_dropped_dependency_is_caught: "drop a dependency",
        a_skipped_fsync_is_caught: "skip an fsync",
        a_skipped_directory_fsync_is_caught: "skip a directory's fsync",
        a_skipped_fsync_of_the_shared_log_is_caught: "skip the shared log's fsync",
        a_shared_log_dropped_before_it_is_filed_is_caught: "drop the shared log before it is filed",
        a_cut_announced_before_it_is_durable_is_caught: "announce before it is durable",
        a_session_judged_by_the_current_cut_is_caught: "judge a session by the current cut",
        an_old_world_line_accepted_is_caught: "accept another world-line",
        a_retry_applied_twice_is_caught: "apply a retry twice",
        a_retry_answered_before_it_commits_is_caught: "answer a retry before it commits",
        a_pinned_receipt_released_is_caught: "release a pinned receipt",
        a_receipt_released_without_a_tombstone_is_caught: "leave no tombstone",
        a_tombstone_that_outlives_a_rollback_is_caught: "keep a tombstone through a rollback",
        a_repeated_do_called_not_run_is_caught: "call a repeated DO not run",
        a_failure_without_a_receipt_is_caught: "keep no receipt of a failure",
        a_receipt_that_outlives_a_rollback_is_caught: "keep receipts through a rollback",
        a_shard_that_does_not_follow_the_highest_version_is_caught: "ignore the highest version",
        reports_not_resent_to_a_new_leader_are_caught: "never resend reports",
        a_report_from_before_a_rollback_is_caught: "take old reports",
        a_restart_without_a_rollback_is_caught: "rejoin with no rollback",
        a_session_never_held_back_is_caught: "never hold a session back",
        a_loss_told_before_the_fence_is_caught: "tell before the fence",
        an_answer_without_a_lease_is_caught: "answer without a lease",
        work_during_a_flush_is_caught: "work through a flush",
        one_copy_counted_as_two_is_caught: "count one copy as enough",
        a_snapshot_that_ends_before_its_writes_is_caught: "end a snapshot before its writes",
        a_live_worker_given_up_on_is_caught: "ignore the heartbeat",
        an_expiry_that_is_not_logged_is_caught: "expire a key without logging it",
        a_key_read_past_its_deadline_is_caught: "read a key past its deadline",
        a_field_read_past_its_deadline_is_caught: "read a field past its deadline",
        a_fields_deadline_lost_in_a_rollback_is_caught: "record no inverse of a field's deadline",
        a_snapshot_that_misses_a_renamed_key_is_caught: "snapshot no renamed key",
        a_transaction_counted_twice_is_caught: "count a transaction twice",
        a_doubtful_request_called_not_run_is_caught: "keep no receipt of a refused repeat",
        a_late_attempt_after_a_load_is_caught: "trust a token from before a load",
        a_late_attempt_after_an_undo_is_caught: "trust a token from before an undo",
        a_late_attempt_after_its_tombstone_is_caught: "trust a token from before a dropped tombstone",
        a_late_attempt_after_oom_is_caught: "keep no receipt of a token's OOM",
        a_late_attempt_after_oom_with_no_receipt_is_caught: "run a write whose stamp is closed",
        a_halted_session_that_goes_on_is_caught: "go on after a halt",
        an_uncommitted_answer_to_a_stock_client_is_caught: "answer from memory before SESSION BEGIN",
        a_repeated_write_called_not_run_is_caught: "call a repeated write not run",
        deltas_that_outlive_their_base_are_caught: "deltas outlive their base",
        an_old_store_claimed_unchecked_is_caught: "trust any store",
        a_durable_reply_before_its_commit_is_caught: "answer before the commit",
        a_durable_read_of_an_uncommitted_change_is_caught: "overlook a sealed change",
        a_batch_resent_ahead_of_its_turn_is_caught: "resend a batch ahead of its turn",
        a_durable_read_of_an_uncommitted_deletion_is_caught: "overlook a deletion",
        a_lost_plain_command_that_is_answered_is_caught: "never rerun a plain command",
        a_plain_command_that_runs_twice_is_caught: "rerun a plain command that survived",
        plain_commands_out_of_order_are_caught: "put a plain command ahead of others",
        a_held_reply_called_not_run_is_caught: "call a held reply not run",
        a_write_that_ran_in_part_called_not_run_is_caught: "refuse a write that ran in part",
        a_stuck_connection_is_caught: "hold a reply past its time",
        info_from_a_stale_view_is_caught: "answer INFO from a stale view",
    }
}

// The rest are the bugs that random runs have found, each told as a story that needs no luck.

/// A healthy cluster under load, with the default settings. Any rollback fails its `finish`.
fn cluster(seed: u64, nodes: usize, copies: usize, coordinators: usize) -> World {
    cluster_with(seed, nodes, copies, coordinators, |_| {})
}

fn cluster_with(
    seed: u64,
    nodes: usize,
    copies: usize,
    coordinators: usize,
    adjust: impl FnOnce(&mut Shape),
) -> World {
    let mut dice = Dice::new(seed);
    let settings = Settings {
        shards: 2,
        copies,
        max_loss: Duration::from_secs(1),
        session_ttl: Duration::from_secs(86_400),
        lease: Duration::from_millis(600),
    };
    let mut shape = Shape {
        weather: Weather::Gentle,
        founders: vec![1; nodes],
        settings,
        coordinators,
        evict_stalled_after: None,
        balance_above: None,
        has_wild_clocks: false,
        has_night: false,
        op_timeout: Duration::from_secs(5),
        roaming: 2,
        max_think_us: 50_000,
        ..Shape::draw(&mut dice)
    };
    adjust(&mut shape);
    let mut world = World::new(Env::new(shape, dice));
    found(&mut world);
    await_health(&mut world).unwrap();
    add_players(&mut world);
    let (what, ended) = ("the story".into(), world.env.now);
    world.env.history.faults.push(Fault { what, began: Time(0), ended, may_roll_back: false });
    play(&mut world, 300);
    world
}

fn play(world: &mut World, millis: u64) {
    world.run_for(Duration::from_millis(millis));
}

/// Returns when the servers have taken that path, which must be within two seconds.
#[track_caller]
fn play_until(world: &mut World, path: &str) -> Time {
    assert!((0..2000).any(|_| probe::observe(None, || play(world, 1)).1.contains_key(path)));
    world.env.now
}

fn allow_rollbacks(world: &mut World) {
    world.env.shape.weather = Weather::Storm;
    world.env.history.faults[0].may_roll_back = true;
}

#[test]
fn a_link_to_the_leader_that_dies_in_silence_costs_no_rollback() {
    let world = &mut cluster(0, 2, 1, 1);
    world.env.network.black_hole(1, world.env.now + Duration::from_secs(3));
    play(world, 3000);
    finish(world).unwrap();
}

fn worker_on(world: &World, host: Host) -> Pid {
    let worker = world.processes().find(|it| (it.me.host, it.role) == (host, Role::Worker(0)));
    worker.unwrap().me.pid
}

fn status(world: &World) -> &ClusterStatus {
    &world.env.status.as_ref().unwrap().1
}

/// How long it takes, to within 10 ms, for the operator to hear of a rollback.
fn time_to_rollback(world: &mut World) -> Duration {
    let (since, before) = (world.env.now, status(world).worldline);
    while status(world).worldline == before {
        assert!(world.env.now - since < Duration::from_secs(60), "there is no rollback");
        play(world, 10);
    }
    world.env.history.faults[0].ended = world.env.now;
    world.env.now - since
}

#[test]
fn a_link_to_the_leader_that_stalls_one_way_is_replaced_before_the_lease_lapses() {
    let is_replaced = |nth: &usize| {
        let world = &mut cluster(0, 2, 1, 1);
        let socket = world.env.network.dialled(COORDINATOR_PORT).nth(*nth).unwrap();
        world.env.network.hold(socket, world.env.now + Duration::from_millis(1900));
        let (_, reached) = probe::observe(None, || play(world, 450));
        play(world, 550);
        let committed = status(world).shards[0].committed;
        play(world, 800);
        assert!(status(world).shards[0].committed > committed, "link {nth}");
        play(world, 150);
        finish(world).unwrap();
        reached.contains_key("worker: replaces a silent link to the leader")
    };
    // The other two are heartbeats.
    assert_eq!((0..4).filter(is_replaced).count(), 2);
}

#[test]
fn a_stalled_path_between_a_worker_and_the_leader_stops_no_commit_and_costs_no_rollback() {
    for seed in 0..10 {
        let world = &mut cluster_with(seed, 5, 2, 3, |shape| shape.settings.shards = 5);
        let leader = usize::from(status(world).leader.0);
        let committed = |world: &World| status(world).shards[4].committed;
        world.env.network.cuts.extend([(4, leader), (leader, 4)]);
        play(world, 200);
        let before = committed(world);
        play(world, 500);
        assert!(committed(world) > before, "seed {seed}");
        play(world, 400);
        world.env.network.cuts.clear();
        play(world, 2000);
        world.env.history.faults[0].ended = world.env.now;
        finish(world).unwrap();
    }
}

#[test]
fn an_event_loop_held_up_for_seconds_is_taken_for_neither_a_death_nor_a_stalled_disk() {
    let shapes = |seed| [(seed, 2, 1, None), (seed, 3, 2, None), (seed, 3, 2, Some(30_000))];
    for (seed, nodes, copies, slow_disk_us) in (0..10).flat_map(shapes) {
        let world = &mut cluster_with(seed, nodes, copies, 1, |shape| {
            shape.evict_stalled_after = Some(Duration::from_secs(4));
            shape.max_disk_us = slow_disk_us.unwrap_or(shape.max_disk_us);
        });
        // It is held while a version waits for the disk.
        world.env.machines[1].disk_stalled_until = world.env.now + Duration::from_millis(310);
        play(world, 300);
        world.hold(worker_on(world, 1), world.env.now + Duration::from_secs(8));
        play(world, 8000);
        world.env.history.faults[0].ended = world.env.now;
        finish(world).unwrap();
    }
}

#[test]
fn a_wedged_worker_is_given_up_on_in_the_end_and_a_stopped_one_at_once() {
    let is_given_up_within = |stop: fn(&mut World, Pid, Time), limit: Duration| {
        let world = &mut cluster(0, 3, 2, 1);
        allow_rollbacks(world);
        stop(world, worker_on(world, 1), world.env.now + limit * 2);
        let took = time_to_rollback(world);
        assert!(took < limit, "{took:?}");
        world.run_for(limit * 2 - took);
        finish(world).unwrap();
    };
    is_given_up_within(World::hold, Duration::from_secs(11));
    is_given_up_within(World::pause, Duration::from_millis(1100));
}

#[test]
fn losing_the_leaders_machine_costs_one_wait_and_not_two() {
    let late = lose_the_leaders_machine();
    assert!(late.is_zero(), "the fence came {late:?} later than one wait allows");
}

/// Returns the most by which a fence was later than if the lease had run beside the standby's timeout.
fn lose_the_leaders_machine() -> Duration {
    let mut late = Duration::ZERO;
    for (seed, may_write_land) in (0..20).flat_map(|seed| [(seed, false), (seed, true)]) {
        let world = &mut cluster_with(seed, 3, 2, 3, |shape| {
            (shape.settings.shards, shape.roaming) = if seed % 2 == 0 { (3, 3) } else { (24, 1) };
            (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 4000, 4000);
        });
        allow_rollbacks(world);
        play(world, 1000);
        let host = usize::from(status(world).leader.0);
        world.power_off(host);
        world.env.store.late.retain(|_| may_write_land);
        // A write that was on its way may land until a standby leads. Nobody can tell it from a
        // live leader's, so the standby's timeout then begins again.
        let (died, landing) = (world.env.now, world.env.store.late.last().map(|&(at, _)| at));
        let led = play_until(world, "coordinator: takes the lead");
        let quiet = landing.filter(|&at| at < led).unwrap_or(died);
        // 50 ms to see that write, 570 of timeout at the most, and 30 to claim.
        assert!(led <= quiet + Duration::from_millis(650), "seed {seed}");
        // The old leader may have granted leases until then. 675 ms for those, and 50 to act.
        let due = led + Duration::from_millis(725);
        let fenced = play_until(world, "coordinator: fences a world-line");
        assert!(fenced <= due, "seed {seed}");
        // 50 ms to see that write, 675 for the lease, and 50 to act.
        let after_one_wait =
            (died + Duration::from_millis(900)).max(quiet + Duration::from_millis(775));
        late = late.max(fenced.max(after_one_wait) - after_one_wait);
        world.run_for(due - fenced);
        // No shard may have been stopped in order to move it to the dead machine.
        let (_, reached) = probe::observe(None, || play(world, 1000));
        assert!(!reached.contains_key("coordinator: calls off a move"), "seed {seed}");
        world.boot(host);
        finish(world).unwrap();
    }
    late
}

#[test]
fn a_new_leader_waits_out_the_lease_of_a_worker_that_only_the_old_one_could_hear() {
    let world = &mut cluster_with(0, 5, 2, 3, |shape| {
        (shape.settings.shards, shape.settings.lease) = (5, Duration::from_secs(3));
    });
    allow_rollbacks(world);
    let leader = usize::from(status(world).leader.0);
    let standbys = (0..3).filter(|&host| host != leader);
    world.env.network.cuts.extend(standbys.map(|host| (4, host)));
    play(world, 4000);
    let old = world.processes().find(|it| (it.me.host, it.role) == (leader, Role::Coordinator));
    world.kill(old.unwrap().me.pid, true, Duration::from_secs(3));
    // The worker on node 4 asked for its lease at most half a second ago.
    let (_, reached) = probe::observe(None, || play(world, 2400));
    assert_eq!(status(world).worldline, WorldLine(2));
    assert!(!reached.contains_key("coordinator: fences a world-line"));
    world.env.network.cuts.clear();
    world.env.history.faults[0].ended = world.env.now;
    finish(world).unwrap();
}

/// The same scene, and every worker's clock jumps ahead while the standbys wait.
fn jump_while_no_coordinator_leads(seed: u64) -> Result<(), String> {
    let world = &mut cluster_with(seed, 5, 2, 3, |shape| {
        (shape.settings.shards, shape.settings.lease) = (5, Duration::from_secs(3));
    });
    allow_rollbacks(world);
    let leader = usize::from(status(world).leader.0);
    world.env.network.cuts.extend((0..3).filter(|&host| host != leader).map(|host| (4, host)));
    play(world, 4000);
    let old = world.processes().find(|it| (it.me.host, it.role) == (leader, Role::Coordinator));
    world.kill(old.unwrap().me.pid, true, Duration::from_secs(3));
    play(world, 200);
    (0..4).for_each(|host| world.jump_clock(worker_on(world, host), Duration::from_secs(5)));
    play(world, 2200);
    if probe::times_reached("coordinator: fences a world-line") > 0 {
        return Err("there is a fence while a lease runs".into());
    }
    world.env.network.cuts.clear();
    world.env.history.faults[0].ended = world.env.now;
    finish(world).map(drop)
}

#[test]
fn an_old_leaders_leases_run_from_its_last_question_though_the_witnesses_clocks_jump() {
    long_jobs::guards_against(
        "a witness forgets that it was asked",
        jump_while_no_coordinator_leads,
    );
}

/// The leader dies, and its successor gives up on a worker whose lease has seconds left to run.
fn depose_an_owner_that_holds_a_lease(seed: u64) -> Result<(), String> {
    let world = &mut cluster_with(seed, 5, 2, 3, |shape| {
        (shape.settings.shards, shape.settings.lease) = (5, Duration::from_secs(3));
    });
    allow_rollbacks(world);
    let leader = usize::from(status(world).leader.0);
    let standbys = (0..3).filter(|&host| host != leader);
    world.env.network.cuts.extend(standbys.map(|host| (4, host)));
    play(world, 4000);
    let old = world.processes().find(|it| (it.me.host, it.role) == (leader, Role::Coordinator));
    world.kill(old.unwrap().me.pid, true, Duration::from_secs(3));
    let died = world.env.now;
    while probe::times_reached("coordinator: fences a world-line") == 0 {
        assert!(world.env.now - died < Duration::from_secs(10), "there is no fence");
        let shard = &status(world).shards[4];
        if shard.serves() && shard.placement.owner != NodeId(4) {
            return Err("a shard has a new owner while the old one's lease runs".into());
        }
        play(world, 10);
    }
    world.env.network.cuts.clear();
    world.env.history.faults[0].ended = world.env.now;
    finish(world).map(drop)
}

#[test]
fn a_shard_is_not_served_again_while_its_deposed_owner_may_hold_a_lease() {
    long_jobs::guards_against("serve before the fence", depose_an_owner_that_holds_a_lease);
}

#[test]
fn one_stalled_disk_costs_one_rollback_however_many_workers_share_it() {
    for seed in 0..10 {
        let world = &mut cluster_with(seed, 2, 1, 1, |shape| {
            (shape.founders, shape.settings.shards) = (vec![2, 2], 4);
            shape.evict_stalled_after = Some(Duration::from_secs(2));
        });
        let worldline = |world: &World| world.env.status.as_ref().unwrap().1.worldline;
        let before = worldline(world);
        allow_rollbacks(world);
        // Pauses of different lengths put the workers' reports out of step.
        let on_node = world.processes().filter(|it| it.me.host == 1).map(|it| it.me.pid);
        for (pid, ms) in on_node.collect::<Vec<_>>().into_iter().zip([210, 290].into_iter().cycle())
        {
            world.pause(pid, world.env.now + Duration::from_millis(ms));
        }
        play(world, 400 + 20 * seed);
        world.env.machines[1].disk_stalled_until = world.env.now + Duration::from_secs(6);
        play(world, 6000);
        await_health(world).unwrap();
        assert_eq!(worldline(world), before.next(), "seed {seed}");
        finish(world).unwrap();
    }
}

#[test]
fn a_heartbeat_that_has_died_in_silence_is_replaced_before_it_is_needed() {
    for seed in 0..8 {
        let world = &mut cluster(seed, 3, 1, 1);
        world.env.network.black_hole(1, world.env.now + Duration::from_secs(5));
        play(world, 100 * seed);
        world.hold(worker_on(world, 1), world.env.now + Duration::from_secs(2));
        play(world, 5000);
        world.env.history.faults[0].ended = world.env.now;
        finish(world).unwrap();
    }
}

#[test]
fn a_lost_machine_costs_one_rollback_however_many_workers_it_had() {
    for seed in 0..12 {
        let world = &mut cluster_with(seed, 4, 2, 1, |shape| {
            (shape.founders, shape.settings.shards) = (vec![3; 4], 12);
        });
        allow_rollbacks(world);
        // Its workers' last words do not all come at the same moment.
        world.pause(worker_on(world, 3), world.env.now + Duration::from_secs(1));
        play(world, 10 * seed);
        world.power_off(3);
        world.env.lost = Some(3);
        play(world, 3000);
        assert_eq!(status(world).worldline, WorldLine(2), "seed {seed}");
        finish(world).unwrap();
    }
}

#[test]
fn a_worker_that_was_lost_earlier_does_not_shorten_the_wait_for_its_machine() {
    for seed in 0..6 {
        let world = &mut cluster_with(seed, 4, 1, 1, |shape| {
            (shape.founders, shape.settings.shards) = (vec![2; 4], 8);
        });
        allow_rollbacks(world);
        let is_its_worker = |it: &&Process| it.me.host == 3 && matches!(it.role, Role::Worker(_));
        let workers: Vec<_> = world.processes().filter(is_its_worker).map(|it| it.me.pid).collect();
        world.pause(workers[0], world.env.now + Duration::from_secs(5));
        play(world, 3000);
        assert_eq!(status(world).worldline, WorldLine(2), "seed {seed}");
        // The whole machine is now silent, for over half a lease but under one.
        world.pause(workers[1], world.env.now + Duration::from_millis(450));
        play(world, 3000);
        assert_eq!(status(world).worldline, WorldLine(2), "seed {seed}");
        finish(world).unwrap();
    }
}

#[test]
fn a_retiring_copy_is_kept_after_all_if_another_is_lost() {
    let is_called_off = |delay_ms: u64| {
        let world = &mut cluster(delay_ms, 4, 2, 1);
        allow_rollbacks(world);
        world.env.draining = Some(NodeId(1));
        play(world, delay_ms);
        world.power_off(3);
        (world.env.draining, world.env.lost) = (None, Some(3));
        let (result, reached) = probe::observe(None, || finish(world));
        result.unwrap();
        reached.contains_key("coordinator: calls off a copy's retirement")
    };
    assert!((100..1000).step_by(10).any(is_called_off));
}

#[test]
fn clocks_that_jump_ahead_and_back_expire_no_receipts() {
    let world = &mut cluster(0, 1, 1, 1);
    (world.env.history.may_expire, world.env.history.max_loss) = (true, Duration::MAX);
    world.env.history.clock_error = Duration::MAX;
    for offset_days in [1, 3, 0] {
        let machines = world.env.machines.iter_mut();
        machines.for_each(|machine| machine.wall_offset_ms = offset_days * 86_400_000);
        play(world, 500);
    }
    finish(world).unwrap();
}

#[test]
fn every_session_writes_again_once_clocks_that_were_long_ahead_are_put_right() {
    for (seed, machines) in [(0, 0..3), (1, 0..1), (2, 1..2)] {
        let ttl = Duration::from_secs(5);
        let world = &mut cluster_with(seed, 3, 1, 1, |shape| shape.settings.session_ttl = ttl);
        (world.env.history.may_expire, world.env.history.max_loss) = (true, Duration::MAX);
        world.env.history.clock_error = Duration::MAX;
        let mut play_with_clocks_ahead_by = |days: i64, span| {
            let machines = world.env.machines[machines.clone()].iter_mut();
            machines.for_each(|machine| machine.wall_offset_ms = days * 86_400_000);
            probe::observe(None, || world.run_for(span)).1
        };
        let reached = play_with_clocks_ahead_by(365, 5 * ttl);
        assert!(reached.contains_key("receipts: one expires"));
        play_with_clocks_ahead_by(0, ttl);
        let corrected = world.env.now;
        play(world, 1000);
        let events = world.env.history.sessions.iter().flat_map(|session| &session.events);
        let is_refusal = |it: &&Event| matches!(it.outcome, Outcome::Expired | Outcome::Unknown);
        assert_eq!(events.filter(is_refusal).filter(|it| it.sent > corrected).count(), 0);
        finish(world).unwrap();
    }
}

#[test]
fn a_shard_is_not_healthy_while_one_disk_alone_holds_what_is_committed() {
    for seed in 0..20 {
        let world = &mut cluster(seed, 3, 2, 1);
        allow_rollbacks(world);
        world.env.machines[1].disk_stalled_until = world.env.now + Duration::from_secs(3);
        play(world, 300);
        let old_disk = world.env.machines[2].disk.image();
        play(world, 500);
        world.power_off(2);
        world.env.machines[2].disk.restore(old_disk);
        world.boot(2);
        for _ in 0..8 {
            world.env.machines[2].disk_stalled_until = world.env.now + Duration::from_millis(130);
            play(world, 130);
        }
        finish(world).unwrap();
    }
}

#[test]
fn a_deposed_leader_that_wakes_gives_no_status() {
    for seed in 0..10 {
        let world = &mut cluster(seed, 3, 1, 3);
        let leader = usize::from(world.env.status.as_ref().unwrap().1.leader.0);
        allow_rollbacks(world);
        world.env.draining = Some(NodeId(2));
        // Cut off, it hears of its successor from no worker, but only from the store.
        world
            .env
            .network
            .cuts
            .extend((0..3).filter(|&host| host != leader).map(|host| (host, leader)));
        let on_node = world.processes().filter(|it| it.me.host == leader).map(|it| it.me.pid);
        for pid in on_node.collect::<Vec<_>>() {
            world.pause(pid, world.env.now + Duration::from_secs(2));
        }
        play(world, 2100);
        world.env.network.cuts.clear();
        finish(world).unwrap();
    }
}

#[test]
fn a_dead_workers_late_join_does_not_unseat_its_successor() {
    let world = &mut cluster(0, 2, 1, 1);
    allow_rollbacks(world);
    for _ in 0..2 {
        world.env.network.black_hole(1, world.env.now + Duration::from_millis(1500));
        let worker = world.processes().find(|it| (it.me.host, it.role) == (1, Role::Worker(0)));
        world.kill(worker.unwrap().me.pid, false, Duration::from_millis(1));
        play(world, 1);
    }
    play(world, 2500);
    assert_eq!(finish(world).unwrap().rollbacks, 1);
}

#[test]
fn a_drain_does_not_wait_long_for_a_node_that_used_to_fail() {
    let world = &mut cluster(0, 2, 1, 1);
    allow_rollbacks(world);
    for _ in 0..7 {
        await_health(world).unwrap();
        let worker = world.processes().find(|it| (it.me.host, it.role) == (1, Role::Worker(0)));
        world.kill(worker.unwrap().me.pid, true, Duration::from_millis(1));
    }
    world.env.history.faults[0].ended = world.env.now;
    world.env.draining = Some(NodeId(0));
    finish(world).unwrap();
}

#[test]
fn a_campaign_goes_on_past_seeds_whose_panics_would_abort_it() {
    let campaign = Campaign { threads: 1, max_failures: 10, ..Campaign::default() };
    let results = campaign.run_each(0..3, |_, seed| {
        super::SEED.set(Some(seed));
        super::abandon_thread(&"it broke");
        unreachable!("the thread is abandoned");
    });
    assert_eq!(Vec::from_iter(results.failures.into_values()), ["Panic: it broke"; 3]);
}
