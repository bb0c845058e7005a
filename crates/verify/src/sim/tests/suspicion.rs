//! Between suspecting a machine and giving up on it, and what an operator is told meanwhile.

use tidemark_worker::Tuning;

use super::*;

const SUSPECTS: &str = "coordinator: suspects a worker";

fn four_nodes(seed: u64) -> World {
    cluster_with(seed, 4, 2, 1, |shape| {
        (shape.settings.shards, shape.roaming) = (4, 4);
        (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 4000, 4000);
    })
}

fn cut_off(world: &mut World, hosts: &[Host]) {
    for other in (0..world.env.nodes).filter(|it| !hosts.contains(it)) {
        world
            .env
            .network
            .cuts
            .extend(hosts.iter().flat_map(|&host| [(host, other), (other, host)]));
    }
}

#[test]
fn a_lost_machines_shards_are_loaded_before_the_rollback_and_serve_right_after_it() {
    for seed in 0..10 {
        let world = &mut four_nodes(seed);
        allow_rollbacks(world);
        let ((), reached) = probe::observe(None, || {
            world.power_off(3);
            play(world, 500);
        });
        assert_eq!(reached["worker: preloads a suspect's shard"], 1, "seed {seed}");
        // Any load that began from now on would take seconds.
        let machines = world.env.machines.iter_mut();
        machines.for_each(|machine| machine.read_time_per_kib = Duration::from_secs(1));
        play(world, 500);
        assert!(status(world).shards.iter().all(|shard| shard.serves()), "seed {seed}");
        let machines = world.env.machines.iter_mut();
        machines.for_each(|machine| machine.read_time_per_kib = Duration::ZERO);
        world.boot(3);
        end(world);
    }
}

#[test]
fn a_lost_machines_shards_are_preloaded_by_the_copy_that_has_the_last_commit() {
    let ((), reached) = probe::observe(None, || {
        for (seed, lagging) in (0..10).flat_map(|seed| [(seed, 1), (seed, 2)]) {
            let world = &mut cluster_with(seed, 4, 2, 1, |shape| {
                (shape.settings.shards, shape.roaming) = (8, 8);
                (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 4000, 4000);
                shape.retune = |drawn| Tuning { checkpoint: Duration::from_millis(10), ..drawn };
            });
            allow_rollbacks(world);
            world.env.network.cuts.push((3, lagging));
            play(world, 100);
            world.power_off(3);
            play(world, 500);
            let machines = world.env.machines.iter_mut();
            machines.for_each(|machine| machine.read_time_per_kib = Duration::from_secs(1));
            play(world, 500);
            assert!(status(world).shards.iter().all(|shard| shard.serves()), "seed {seed}");
            let machines = world.env.machines.iter_mut();
            machines.for_each(|machine| machine.read_time_per_kib = Duration::ZERO);
            world.env.network.cuts.clear();
            world.boot(3);
            end(world);
        }
    });
    assert!(reached.contains_key("coordinator: a preload fails"));
}

#[test]
fn a_lost_machine_costs_a_session_under_400_ms_of_answers() {
    for seed in 0..10 {
        let world = &mut cluster_with(seed, 4, 2, 1, |shape| {
            (shape.settings.shards, shape.roaming) = (24, 24);
            (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 4000, 4000);
            shape.retune = |drawn| Tuning {
                checkpoint: Duration::from_millis(50),
                max_uncommitted_bytes: 1 << 20,
                ..drawn
            };
        });
        allow_rollbacks(world);
        world.power_off(3);
        play(world, 1500);
        world.boot(3);
        world.env.history.faults[0].ended = world.env.now;
        let longest_ms = finish(world).unwrap().tally.longest_loss_ms;
        assert!(longest_ms < 400, "seed {seed}: {longest_ms} ms");
    }
}

#[test]
fn a_false_alarm_costs_no_rollback_and_is_not_repeated_soon() {
    for seed in 0..10 {
        let world = &mut four_nodes(seed);
        let mut is_suspected = |then_ms| {
            let ((), reached) = probe::observe(None, || {
                cut_off(world, &[3]);
                play(world, 340);
                world.env.network.cuts.clear();
                play(world, then_ms);
            });
            assert_eq!(
                reached.contains_key(SUSPECTS),
                reached.contains_key("worker: drops a preload")
            );
            reached.contains_key(SUSPECTS)
        };
        assert_eq!([3000, 3000].map(&mut is_suspected), [true, false], "seed {seed}");
        end(world);
    }
}

#[test]
fn a_machine_whose_round_trip_is_300_ms_keeps_its_links_and_its_lease() {
    for seed in 0..6 {
        let world = &mut four_nodes(seed);
        // Each packet is delayed by up to this much, each way.
        world.env.network.delays.insert(3, Duration::from_millis(200));
        play(world, 8000);
        let (until, on_time) = (world.env.now, Duration::from_millis(2500));
        let events = world.env.history.sessions.iter().flat_map(|session| &session.events);
        assert!(
            events.filter(|it| it.replied <= until).all(|it| it.replied - it.sent < on_time),
            "seed {seed}"
        );
        assert!(status(world).workers.iter().all(|worker| worker.is_up), "seed {seed}");
        world.env.network.delays.clear();
        end(world);
    }
}

#[test]
fn when_half_the_machines_are_cut_off_the_status_says_so_and_blames_no_disk() {
    let mut has_met_a_lagging_copy = false;
    for seed in 0..10 {
        let world = &mut cluster_with(seed, 6, 2, 1, |shape| {
            (shape.settings.shards, shape.roaming) = (12, 12)
        });
        allow_rollbacks(world);
        // These disks lag, so that some shards have no full copy left on the leader's side.
        (1..3).for_each(|host| {
            world.env.machines[host].disk_stalled_until =
                world.env.now + Duration::from_millis(1000)
        });
        play(world, 300);
        cut_off(world, &[3, 4, 5]);
        for _ in 0..40 {
            play(world, 100);
            for problem in status(world).shards.iter().filter_map(|shard| shard.problem.as_ref()) {
                assert!(!problem.contains("restore"), "seed {seed}: {problem}");
                has_met_a_lagging_copy |= problem.contains("may only have lagged");
            }
        }
        let mut problems = status(world).shards.iter().filter_map(|shard| shard.problem.as_ref());
        assert!(problems.any(|it| it.contains("hears from only 3 of 6 nodes")), "seed {seed}");
        world.env.network.cuts.clear();
        end(world);
    }
    assert!(has_met_a_lagging_copy);
}
