//! Mirrors: every promise through random faults, what they gain, and the bugs that would break either.

use tidemark_proto::Mirroring;
use tidemark_worker::Tuning;

use super::zones::within;
use super::*;
use crate::history::Ask;
use crate::sim::Summary;
use crate::sim::env::FIRST_WORKER_PORT;
use crate::sim::nemesis::cut_off_zone;

mod locality;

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
    busy_cluster_with(seed, has_mirrors, |_| {})
}

fn busy_cluster_with(seed: u64, has_mirrors: bool, adjust: impl FnOnce(&mut Shape)) -> World {
    let mut world = cluster_with(seed, NODES, 2, 3, |shape| {
        (shape.settings.shards, shape.roaming, shape.has_mirrors) =
            (2 * NODES, 2 * NODES, has_mirrors);
        (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (300, 2000, 2000);
        (shape.max_think_us, shape.impatience) = (10_000, 0.0);
        shape.retune = |drawn| Tuning { mirrors: drawn.mirrors, ..Tuning::default() };
        adjust(shape);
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
    losses(world).iter().map(|lost| lost.chunk_by(Time::eq).count()).max().unwrap_or(0)
}

/// For each time that a session was told of a rollback, when the operations that it lost were sent.
fn losses(world: &World) -> Vec<Vec<Time>> {
    let mut losses = Vec::new();
    for session in &world.env.history.sessions {
        let mut answered: Vec<Time> = Vec::new();
        for Event { sent, ask, outcome, .. } in &session.events {
            match (ask, outcome) {
                (Ask::Do(_) | Ask::Retry(_), Outcome::Value(_)) => answered.push(*sent),
                (_, Outcome::Rollback(loss)) => {
                    losses.push(answered.split_off(answered.len().min(loss.kept as usize)));
                }
                _ => {}
            }
        }
    }
    losses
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
    let costs_a_request = |&seed: &u64| {
        let lost = [power_off, cut_off].map(|lose| lose_a_machine(seed, true, lose));
        assert!(lost.iter().all(|&it| it <= 1), "seed {seed}: {lost:?}");
        lost[1] == 1
    };
    // A cut costs nothing if no request reaches the machine before it stops answering.
    assert_eq!((0..8).filter(costs_a_request).take(3).count(), 3);
}

/// Has the victim answer requests that the leader does not know to be persisted. A fault that comes just
/// after a commit would need no offer.
fn leave_work_unreported(world: &mut World) {
    let (victim, network) = (worker_on(world, VICTIM), &mut world.env.network);
    let its = network.dialled(COORDINATOR_PORT).filter(|&it| network.owner(it) == Some(victim));
    let until = world.env.now + Duration::from_millis(450);
    its.collect::<Vec<_>>().into_iter().for_each(|it| network.hold(it, until));
    play(world, 20);
}

#[test]
fn a_mirror_replaces_a_link_to_a_copy_whose_first_packet_is_lost() {
    let lose = |world: &mut World| {
        let Mirroring::By(mirror) = status(world).shards[2 * NODES - 1].mirroring() else {
            panic!()
        };
        leave_work_unreported(world);
        let earlier: Vec<_> = world.env.network.dialled(FIRST_WORKER_PORT).collect();
        let lag = |other| ((mirror.0.into(), other), Duration::from_millis(3));
        world.env.network.lags.extend((0..NODES).map(lag));
        world.power_off(VICTIM);
        play_until(world, "mirrors: a stream is stopped");
        let (mirror, network) = (worker_on(world, mirror.0.into()), &mut world.env.network);
        let is_new = |it: &_| !earlier.contains(it) && network.owner(*it) == Some(mirror);
        let new: Vec<_> = network.dialled(FIRST_WORKER_PORT).filter(is_new).collect();
        assert!(!new.is_empty());
        new.into_iter().for_each(|it| network.hold(it, world.env.now + Duration::from_secs(2)));
        play_until(world, "mirrors: a link to a copy is replaced");
    };
    assert!(lose_a_machine(0, true, lose) <= 1);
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
fn do_commits_pass(seed: u64, paused: &[Host]) -> bool {
    let world = &mut busy_cluster(seed, true);
    leave_work_unreported(world);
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
    assert!(do_commits_pass(0, &[VICTIM]));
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

#[test]
fn mirrors_are_in_other_zones_so_a_whole_zone_costs_a_session_its_last_request_at_most() {
    let are_all_apart = |world: &World| {
        let zone_of = |node: NodeId| world.env.zone_of(node.0.into());
        status(world).shards.iter().all(|it| {
            matches!(it.mirroring(), Mirroring::By(node) if zone_of(node) != zone_of(it.worker.node))
        })
    };
    let world = &mut busy_cluster_with(0, true, |shape| shape.zones = &[0, 1, 2, 2, 0]);
    assert!(are_all_apart(world));
    let lost = if status(world).leader == NodeId(2) { 4 } else { 3 };
    cut_off_zone(&mut world.env, lost);
    play(world, 200);
    let open = status(world).shards[2].version;
    play(world, 250);
    assert_eq!(status(world).worldline, WorldLine(1));
    assert!(status(world).shards[2].committed >= open, "commits wait for the rollback");
    time_to_rollback(world);
    play(world, 300);
    world.env.network.cuts.clear();
    world.env.history.faults[0].ended = world.env.now;
    // Meanwhile the two that were cut off had only each other.
    within(world, 10_000, "the mirrors are apart again", are_all_apart).unwrap();
    finish(world).unwrap();
    assert_eq!(most_requests_lost(world), 1);
}

/// A machine answers what its mirror never hears of.
fn outrun(seed: u64, has_chains: bool) -> World {
    outrun_with(seed, |shape| shape.extras.has_chains = has_chains)
}

fn outrun_with(seed: u64, adjust: impl FnOnce(&mut Shape)) -> World {
    muffle(seldom_sealing_cluster(seed, adjust))
}

fn seldom_sealing_cluster(seed: u64, adjust: impl FnOnce(&mut Shape)) -> World {
    busy_cluster_with(seed, true, |shape| {
        shape.min_checkpoint = Duration::from_secs(1);
        adjust(shape);
    })
}

fn muffle(mut world: World) -> World {
    let Env { network, now, dice, .. } = &mut world.env;
    network.muffle(VICTIM, FIRST_WORKER_PORT..FIRST_WORKER_PORT + 1, *now, dice);
    play(&mut world, 25);
    world
}

fn lose(mut world: World) -> Result<Summary, String> {
    world.power_off(VICTIM);
    time_to_rollback(&mut world);
    world.boot(VICTIM);
    finish(&mut world)
}

fn outrun_and_lose(seed: u64) -> Result<Summary, String> {
    lose(outrun(seed, false))
}

/// The mirror's answers are slow, so some are on their way when it stops hearing.
fn outrun_slow_answers_and_lose(seed: u64) -> Result<Summary, String> {
    let mut world = seldom_sealing_cluster(seed, |_| {});
    world.env.network.lags.extend((0..VICTIM).map(|it| ((it, VICTIM), Duration::from_millis(5))));
    (0..4).for_each(|_| add_players(&mut world));
    play(&mut world, 40);
    lose(muffle(world))
}

fn outrun_at_cluster_ports_and_lose(seed: u64) -> Result<Summary, String> {
    lose(outrun_with(seed, |shape| shape.has_cluster_clients = true))
}

fn outrun_with_chains_and_lose(seed: u64) -> Result<Summary, String> {
    lose(outrun(seed, true))
}

/// The machine is also at its memory limit, so it refuses some of the chains.
fn outrun_when_full_and_lose(seed: u64) -> Result<Summary, String> {
    let mut world = outrun(seed, true);
    world.env.shape.has_memory_limits = true;
    world.env.machines[VICTIM].memory_full_until = world.env.now + Duration::from_millis(50);
    (0..8).for_each(|_| add_players(&mut world));
    play(&mut world, 60);
    lose(world)
}

/// It stands still and is held, and then another worker's death brings a rollback. It outlasts the flush.
fn outrun_and_stand_still(seed: u64) -> Result<Summary, String> {
    let world = &mut outrun(seed, false);
    world.hold(worker_on(world, VICTIM), world.env.now + Duration::from_millis(2650));
    play(world, 250);
    world.kill(worker_on(world, 2), true, Duration::from_millis(10));
    time_to_rollback(world);
    finish(world)
}

/// Most pieces end their stream, and chains' steps run between a worker's turns.
fn end_streams_and_lose(seed: u64) -> Result<Summary, String> {
    let mut world = busy_cluster_with(seed, true, |shape| {
        shape.extras.has_chains = true;
        shape.retune =
            |_| Tuning { mirrors: true, max_mirrored_piece_bytes: 60, ..Tuning::default() };
    });
    play(&mut world, 500);
    lose(world)
}

/// The machine's mirror makes an offer, which commits. It then wakes, and runs what was sent to it meanwhile.
fn stand_still_and_wake(seed: u64) -> Result<Summary, String> {
    let mut world = outrun_with(seed, |_| {});
    world.hold(worker_on(&world, VICTIM), world.env.now + Duration::from_millis(400));
    add_players(&mut world);
    play(&mut world, 500);
    finish(&mut world)
}

#[test]
fn every_promise_holds_when_a_mirror_is_outrun() {
    for story in [
        outrun_and_lose,
        outrun_at_cluster_ports_and_lose,
        outrun_with_chains_and_lose,
        outrun_when_full_and_lose,
        outrun_and_stand_still,
    ] {
        story(0).unwrap();
    }
}

/// Each bug is sought in the story that shows it soonest. `sim --mirrors --plant` finds them too, and
/// those of `dpr`'s model check, but takes up to some hundreds of seeds.
#[cfg(debug_assertions)]
mod planted {
    use std::panic::catch_unwind;

    use super::*;

    fn is_caught(bug: &'static str, story: fn(u64) -> Result<Summary, String>) {
        let fails = |&seed: &u64| {
            probe::observe(Some(bug), || !matches!(catch_unwind(|| story(seed)), Ok(Ok(_)))).0
        };
        let seed = (0..200).find(fails).expect("it goes unnoticed");
        story(seed).expect("the seed fails without the bug too");
    }

    macro_rules! are_caught_in_a_story {
        ($($test:ident: $bug:literal, $story:ident;)*) => {$(
            #[test]
            fn $test() {
                is_caught($bug, $story);
            }
        )*};
    }

    are_caught_in_a_story! {
        a_session_that_does_not_wait_is_caught: "a session does not wait", outrun_and_lose;
        a_chain_that_does_not_wait_is_caught: "chains: a step does not wait for the mirror", outrun_with_chains_and_lose;
        a_refused_chain_whose_text_is_read_as_parts_is_caught: "chains: a refusal claims to have parts", outrun_when_full_and_lose;
        an_acknowledgement_of_what_was_only_sent_is_caught: "pass on what was only sent", outrun_and_lose;
        a_reply_marked_when_its_time_is_up_is_caught: "mark a reply when its time is up", outrun_and_lose;
        replies_marked_by_an_earlier_one_are_caught: "mark every reply by the first", outrun_slow_answers_and_lose;
        a_token_marked_too_soon_is_caught: "mark a token that is not mirrored", outrun_at_cluster_ports_and_lose;
        a_stream_that_begins_inside_a_version_is_caught: "begin a stream with no seal", end_streams_and_lose;
        a_read_that_is_committed_before_it_runs_is_caught: "a read takes no new part", stand_still_and_wake;
        a_repeat_that_does_not_wait_is_caught: "answer a repeat before it is mirrored", outrun_and_lose;
        a_last_request_without_its_part_is_caught: "the last request keeps no part", outrun_and_lose;
        a_span_that_needs_its_whole_version_is_caught: "a span needs its whole version", outrun_and_lose;
        a_partial_block_that_is_not_kept_is_caught: "keep no partial block", outrun_and_lose;
        a_partial_block_without_receipts_is_caught: "offer half a record", outrun_and_lose;
        a_partial_block_called_whole_is_caught: "the mirror seals as a successor does", outrun_and_lose;
        an_old_cut_that_forgets_the_part_is_caught: "the old cut forgets the part", outrun_and_lose;
        a_held_shard_that_is_not_loaded_again_is_caught: "a held shard keeps its version", outrun_and_stand_still;
    }

    #[test]
    fn an_offer_that_lets_no_commit_pass_is_caught() {
        let bug = Some("an offer meets only its own version");
        let shows = |&seed: &u64| !probe::observe(bug, || do_commits_pass(seed, &[VICTIM])).0;
        let seed = (0..200).find(shows).expect("it goes unnoticed");
        assert!(do_commits_pass(seed, &[VICTIM]), "the seed fails without the bug too");
    }
}
