//! Mirrors: every promise through random faults, what they gain, and the bugs that would break either.

use tidemark_proto::Mirroring;
use tidemark_worker::Tuning;

use super::*;
use crate::history::Ask;
use crate::sim::env::FIRST_WORKER_PORT;

const SEEDS_PER_CORE: u64 = 2;
const NODES: usize = 5;
/// It is neither a coordinator's nor a gateway's.
const VICTIM: Host = 4;

fn with_mirrors(has_chains: bool) -> Campaign {
    Campaign { has_mirrors: true, has_chains, ..Campaign::default() }
}

#[test]
fn every_promise_holds_with_mirrors_through_random_faults() {
    for (on_crash, has_chains) in [(OnCrash::Rollback, true), (OnCrash::Recover, false)] {
        let campaign = Campaign { on_crash, ..with_mirrors(has_chains) };
        let results = campaign.run(0..40.max(SEEDS_PER_CORE * cores() as u64));
        assert!(results.failures.is_empty(), "{results}");
        let paths = results.reached.keys().filter(|path| path.starts_with("mirrors: "));
        assert!(paths.count() >= 8, "the runs have become too tame\n{results}");
    }
}

/// Every session roams over every shard, so all that is uncommitted soon depends on all the rest.
fn busy_cluster(seed: u64, has_mirrors: bool) -> World {
    let mut world = cluster_with(seed, NODES, 2, 3, |shape| {
        (shape.settings.shards, shape.roaming, shape.has_mirrors) =
            (2 * NODES, 2 * NODES, has_mirrors);
        (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (300, 2000, 2000);
        (shape.max_think_us, shape.impatience) = (10_000, 0.0);
        shape.retune = |drawn| Tuning { mirrors: drawn.mirrors, ..Tuning::default() };
    });
    allow_rollbacks(&mut world);
    play(&mut world, 300);
    // Such quick players soon take a long rest, so fresh ones join.
    (0..3).for_each(|_| add_players(&mut world));
    play(&mut world, 50);
    world
}

/// The most requests that one rollback took from any session.
fn most_requests_lost(world: &World) -> usize {
    let mut most = 0;
    for session in &world.env.history.sessions {
        let mut answered: Vec<Time> = Vec::new();
        for Event { sent, ask, outcome, .. } in &session.events {
            match (ask, outcome) {
                (Ask::Do(_) | Ask::Retry(_), Outcome::Value(_)) => answered.push(*sent),
                (_, Outcome::Rollback(loss)) => {
                    let lost = answered.split_off(answered.len().min(loss.kept as usize));
                    most = most.max(lost.chunk_by(Time::eq).count());
                }
                _ => {}
            }
        }
    }
    most
}

fn lose_a_machine(seed: u64, has_mirrors: bool, lose: fn(&mut World)) -> usize {
    let world = &mut busy_cluster(seed, has_mirrors);
    lose(world);
    time_to_rollback(world);
    play(world, 300);
    world.env.network.cuts.clear();
    if world.env.network.powered_off.contains(&VICTIM) {
        world.boot(VICTIM);
    }
    world.env.history.faults[0].ended = world.env.now;
    finish(world).unwrap();
    most_requests_lost(world)
}

fn power_off(world: &mut World) {
    world.power_off(VICTIM);
}

/// Its clients still reach it, so it goes on answering for a lease.
fn cut_off(world: &mut World) {
    world.env.network.cuts.extend((0..VICTIM).flat_map(|other| [(other, VICTIM), (VICTIM, other)]));
}

#[test]
fn a_machine_that_is_lost_or_cut_off_costs_a_session_its_last_request_at_most() {
    assert!(lose_a_machine(0, false, cut_off) > 1);
    for seed in 0..3 {
        assert!(lose_a_machine(seed, true, power_off) <= 1, "seed {seed}");
        assert_eq!(lose_a_machine(seed, true, cut_off), 1, "seed {seed}");
    }
}

#[test]
fn a_machine_that_is_lost_together_with_its_mirror_costs_what_it_would_with_none() {
    let world = &mut busy_cluster(0, true);
    let Mirroring::By(NodeId(mirror)) = status(world).shards[7].mirroring() else { panic!() };
    let hosts = [usize::from(status(world).shards[7].worker.node.0), mirror.into()];
    hosts.into_iter().for_each(|host| world.power_off(host));
    time_to_rollback(world);
    hosts.into_iter().for_each(|host| world.boot(host));
    world.env.history.faults[0].ended = world.env.now;
    assert!(finish(world).unwrap().tally.lost > 0);
}

/// Whether every other shard commits versions that began after these machines were paused.
fn do_commits_pass(paused: &[Host]) -> bool {
    let world = &mut busy_cluster(0, true);
    let (until, worldline) = (world.env.now + Duration::from_millis(450), status(world).worldline);
    let pids = paused.iter().map(|&host| worker_on(world, host));
    pids.collect::<Vec<_>>().into_iter().for_each(|pid| world.hold(pid, until));
    play(world, 150);
    let open = status(world).shards.iter().map(|shard| shard.version).max();
    play(world, 290);
    let others =
        status(world).shards.iter().filter(|it| !paused.contains(&it.worker.node.0.into()));
    let has_passed = others.map(|shard| shard.committed).min() >= open;
    play(world, 1000);
    assert!(status(world).unmirrored_workers().is_empty());
    assert_eq!(status(world).worldline, worldline);
    world.env.history.faults[0].ended = world.env.now;
    finish(world).unwrap();
    has_passed
}

#[test]
fn commits_go_on_past_a_machine_that_is_paused() {
    assert!(do_commits_pass(&[VICTIM]));
}

#[test]
fn a_worker_that_is_cut_off_only_from_its_mirror_takes_another() {
    let world = &mut busy_cluster(0, true);
    let mirror_of_last = |world: &World| status(world).shards[2 * NODES - 1].mirroring();
    let Mirroring::By(first) = mirror_of_last(world) else { panic!("it has no mirror") };
    world.env.network.firewalls.push((VICTIM, first.0.into(), FIRST_WORKER_PORT));
    play(world, 800);
    assert!(matches!(mirror_of_last(world), Mirroring::By(node) if node != first));
    world.env.network.firewalls.clear();
    world.env.history.faults[0].ended = world.env.now;
    assert_eq!(finish(world).unwrap().rollbacks, 0);
}

#[cfg(debug_assertions)]
mod planted {
    use super::*;

    #[test]
    fn an_offer_that_lets_no_commit_pass_is_caught() {
        let bug = Some("an offer meets only its own version");
        assert!(!probe::observe(bug, || do_commits_pass(&[VICTIM])).0);
    }
}
